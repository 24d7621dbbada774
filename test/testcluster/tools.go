package testcluster

import (
	"os/exec"
	"testing"

	"github.com/telwick/telwick/test/prerequisite"
)

// RequireTools skips the test if one of the programs is not installed, or fails it if TELWICK_REQUIRE_TOOLS is set.
func RequireTools(t testing.TB, names ...string) {
	t.Helper()
	for _, name := range names {
		if _, err := exec.LookPath(name); err != nil {
			prerequisite.Skipf(t, "%v", err)
		}
	}
}
