// Package client is the Go client of a Telwick cluster.
//
// A Client sends each request directly to a node that holds the key, follows splits, moves and
// elections by itself, and combines concurrent calls into one request per partition. It retries
// until Config.Timeout passes without progress, and a retried write takes effect at most once, so
// callers need no retry loop of their own.
//
// A scan returns every key that is present throughout the scan exactly once, and any other key at
// most once. ReadPage reads one page, Scan and ScanPages read in order, and ScanParallel reads
// with many workers and resumes from a Checkpoint.
package client
