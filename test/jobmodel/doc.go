// Package jobmodel checks the guards and the exit codes of jobs under seeded faults, on virtual time.
package jobmodel
