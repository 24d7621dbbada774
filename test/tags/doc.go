// Package tags tests on virtual time that no split divides a small tag, and that a deletion by prefix survives faults.
package tags
