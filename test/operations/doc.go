// Package operations tests what ships beside the server: the examples, the reference pages, the
// status page in a browser, the alert rules, the systemd unit and the documented limits.
//
// A test whose tool is not installed is skipped, unless TELWICK_REQUIRE_TOOLS is set, as in .ci/run.
package operations
