// Package scan tests the promises of scans on real server processes. Each test names the failure
// of other stores that it rules out.
package scan
