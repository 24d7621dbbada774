// Package version identifies the running build.
package version

import "runtime/debug"

// release is set by the release script through the linker.
var release string

// Get returns the release name, or else the module version that the Go toolchain recorded.
func Get() string {
	if release != "" {
		return release
	}
	if info, ok := debug.ReadBuildInfo(); ok && info.Main.Version != "" {
		return info.Main.Version
	}
	return "(devel)"
}
