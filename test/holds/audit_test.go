package holds

import (
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/test/jobtest"
)

func TestAuditAndListReadACutOfOneTag(t *testing.T) {
	t.Parallel()
	c, baseline := startCluster(t, newRecords()), filepath.Join(t.TempDir(), "baseline")
	c.addSampleHolds(t)
	c.Run(t, 0, "export", "--output", baseline)
	cutID := strings.TrimSpace(c.Run(t, 0, "cut", "create", "--prefix", "{u}").Stdout)
	runAudit := func(expectedCode int, holds string) jobtest.CommandResult {
		return c.Run(t, expectedCode, "audit", "--cut", cutID, "--baseline", baseline, "--holds", jobtest.WriteTemporaryFile(t, "holds.csv", holds))
	}
	runAudit(0, "prefix\n{u}/photo/\n")
	require.Contains(t, runAudit(1, "prefix\n{u}/\n").Stdout, "not_enforced")
	require.Contains(t, runAudit(2, "key,prefix\n,{u}/photo/\ninvoice,\n").Stderr, `line 3: "invoice" is outside the range of cut`)
	require.JSONEq(t, "["+sampleHolds[0]+"]", c.Run(t, 0, "hold", "list", "--json", "--cut", cutID).Stdout)
}
