// Package jobs tests export, import, verify, diff, audit and copy as real processes against real
// clusters. The object storage tests run under .ci/with-s3.
package jobs
