// Package api tests the public interfaces (HTTP, gRPC and the command line) on real processes.
package api
