// Package photos tests the example examples/photos on real processes: its invariants under kills and node faults, live and in each restored backup.
package photos
