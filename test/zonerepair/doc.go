// Package zonerepair tests the availability of partitions while a lost zone is repaired, on virtual time.
package zonerepair
