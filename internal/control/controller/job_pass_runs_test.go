package controller

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/test/knownissue"
)

// runSchedule applies steps under a limit of 100 deletions, and returns the first unexpected result. A step is
// an idle time, or a whole run as "index:deletionCount", with the suffix "!" if it must be refused.
func runSchedule(t *testing.T, segmentCount uint32, steps string) error {
	pass, nowMs := &pb.JobPass{Segments: map[uint32]*pb.JobPassSegment{}}, time.Now().UnixMilli()
	for stepIndex, step := range strings.Fields(steps) {
		if idleTime, err := time.ParseDuration(step); err == nil {
			nowMs += idleTime.Milliseconds()
			continue
		}
		update := &pb.JobPassUpdate{RunId: uint64(stepIndex), SegmentCount: segmentCount, DeletionLimit: 100}
		_, err := fmt.Sscanf(step, "%d:%d", &update.SegmentIndex, &update.DeletionCount)
		require.NoError(t, err)
		refusal := reserveDeletions(pass, update, nowMs)
		if isRefused := refusal != nil; isRefused != strings.HasSuffix(step, "!") {
			return fmt.Errorf("step %d, %s: refused is %t", stepIndex, step, isRefused)
		}
		finishRun(pass, update, nowMs)
	}
	return nil
}

func TestEachJobOfAScheduleHasExactlyOneLimit(t *testing.T) {
	for name, test := range map[string]struct {
		segmentCount uint32
		steps        string
	}{
		"ascending":                          {2, "0:10 1:90 0:90 1:10 0:90 1:11!"},
		"ascending with long idle times":     {3, "0:0 1:0 2:0 0:50 1h 1:50 2h 2:1!"},
		"descending":                         {2, "1:10 0:90 1h 1:90 0:10 1h 1:90 0:11!"},
		"changing order":                     {3, "1:10 2:10 0:80 1h 2:80 0:10 1:10 1h 0:80 2:20 1:1!"},
		"extra run":                          {2, "0:0 1:0 1:0 0:10 1:90 0:90 1:10 0:90 1:11!"},
		"extra run before a refusal":         {2, "0:0 1:0 1:0 0:90 1:11! 1h 0:0 1:11! 1:10"},
		"two extra runs":                     {3, "1:0 2:0 0:50 1:50 2:1! 2:0 0:100"},
		"late retry of segment 1":            {2, "0:50 1:50 5h 1:90 19h 0:90 1:11! 1:10"},
		"late retry of segment 0":            {2, "0:50 1:50 5h 0:90 19h 0:90 1:11! 1:10"},
		"late retry before a descending job": {3, "2:0 1:0 0:0 5h 1:90 19h 2:90 1:10 0:1!"},
		"repetition of a refused job":        {2, "0:0 1:0 0:90 1:11! 1h 0:0 1:11!"},
		"repetition within a job":            {3, "1:50 0:40 1:10 0:0 2:1!"},
	} {
		t.Run(name, func(t *testing.T) { require.NoError(t, runSchedule(t, test.segmentCount, test.steps)) })
	}
}

// Each schedule has the requests of another one for which the result is correct.
func TestJobIsSeparatedFromAnIncompleteOneBeforeIt(t *testing.T) {
	for name, steps := range map[string]string{
		"trial of segment 1, then a job":            "1:60 1h 0:60 1:0",
		"trial of segment 0, then a descending job": "0:0 1h 1:90 0:11!",
	} {
		t.Run(name, func(t *testing.T) { knownissue.ExpectFailure(t, runSchedule(t, 2, steps)) })
	}
}
