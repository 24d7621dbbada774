// Package jobrecovery tests, on virtual time, what exports, imports and copies do after takeovers, restored disks and recoveries.
package jobrecovery
