package quarantine

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/encoding/jsonl"
	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/test/knownissue"
)

func TestLostDeletionIsKeptWithoutASharedVersion(t *testing.T) {
	for name, test := range map[string]struct{ quarantined, live []*pb.Branch }{
		"the shared branch precedes the first jump": {
			quarantined: []*pb.Branch{{Id: 1, EndVersion: 110}}, live: []*pb.Branch{{Id: 1, EndVersion: 100}, newJumpedBranch(3, 5000, 5100)},
		},
		"the live history has dropped the shared branch": {
			quarantined: []*pb.Branch{newJumpedBranch(2, 1, 110)}, live: []*pb.Branch{newJumpedBranch(3, 5000, 5100)},
		},
	} {
		t.Run(name, func(t *testing.T) {
			e := startEraserTest(t, recordMap{"kept": {"v", 6}}, &pb.SpanHistory{Branches: test.quarantined})
			e.live, e.branches, e.recoveryEpoch = recordMap{"kept": {"v", 6}, "revived": {"v", 7}, "later": {"v", 5000}}, test.live, 1
			e.passDeadline()
			require.Len(t, e.reports, 1)
			require.True(t, e.reports[0].IsUnproven)
			require.Equal(t, string(jsonl.AppendKey(nil, []byte("revived"), 7)), e.readFiles()[deletionsSuffix])
		})
	}
}

func TestLostDeletionIsKeptWithoutAReadableHistory(t *testing.T) {
	e := startEraserTest(t, recordMap{"kept": {"v", 1001}}, nil)
	e.live, e.recoveryEpoch = recordMap{"kept": {"v", 1001}, "revived": {"v", 1000}}, 1
	e.branches = []*pb.Branch{newJumpedBranch(2, 1000, 1010), newJumpedBranch(3, 5000, 5100)}
	e.passDeadline()
	var violation error
	if len(e.reports) == 0 {
		violation = errors.New("the lost deletion is not reported")
	}
	knownissue.ExpectFailure(t, violation)
}

func TestWriteThatIsLostAfterTheVerdictIsReportedBeforeTheErasure(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		e := startEraserTest(t, recordMap{"key": {"v", 1015}}, &pb.SpanHistory{Branches: []*pb.Branch{newJumpedBranch(2, 1000, 1020)}})
		visitAfterInterval := func(branches ...*pb.Branch) {
			e.branches = branches
			time.Sleep(time.Minute)
			e.eraser.visitItems(t.Context())
		}
		visitAfterInterval(newJumpedBranch(2, 1000, 1020))
		require.Empty(t, e.reports)

		visitAfterInterval(newJumpedBranch(2, 1000, 1010), newJumpedBranch(3, 5000, 5100))
		require.Len(t, e.reports, 1)
		require.EqualValues(t, 1, e.reports[0].RecordCount)

		e.pageCount = 0
		visitAfterInterval(newJumpedBranch(2, 1000, 1010), newJumpedBranch(3, 5000, 5200))
		require.Len(t, e.reports, 1)
		require.Zero(t, e.pageCount, "a history that continues must cause no second judgement")
	})
}
