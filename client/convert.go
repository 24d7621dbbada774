package client

import (
	"unsafe"

	"github.com/telwick/telwick/internal/kvclient"
)

// Go converts between pointers to struct types with identical fields, but not between slices of
// them. These functions convert the pointer to the first element, which the compiler checks, and so
// copy nothing.

func convertRecords(records []kvclient.Record) []Record {
	return unsafe.Slice((*Record)(unsafe.SliceData(records)), len(records))
}

func convertMutations(mutations []Mutation) []kvclient.Mutation {
	return unsafe.Slice((*kvclient.Mutation)(unsafe.SliceData(mutations)), len(mutations))
}

func convertFailures(failures []kvclient.Failure) []Failure {
	return unsafe.Slice((*Failure)(unsafe.SliceData(failures)), len(failures))
}

func convertWriteOptions(options []WriteOption) []kvclient.WriteOption {
	// A constant capacity keeps the slice on the caller's stack.
	converted := make([]kvclient.WriteOption, 0, 1)
	for _, option := range options {
		converted = append(converted, option.inner)
	}
	return converted
}
