// Package upgrade runs this build with the last release, on real processes: a rolling upgrade under
// load, each command line against the other's servers, and the files that the release leaves.
//
// Without the git history the tests are skipped, and the fixtures of test/formats remain.
package upgrade
