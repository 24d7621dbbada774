// Package holds tests legal holds: their enforcement on virtual time, and the commands and jobs on real processes.
package holds
