// Package placement tests racks, the maintenance of a zone and the placement of leaders, on virtual time.
package placement
