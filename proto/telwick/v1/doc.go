// Package telwickv1 holds the generated messages and stubs of the public gRPC service. Go programs
// should prefer the client package, which sends each request directly to an owner.
package telwickv1
