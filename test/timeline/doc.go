// Package timeline tests, on virtual time, the protocol of `cluster recover` under faults, and the leases that stop replaced nodes.
package timeline
