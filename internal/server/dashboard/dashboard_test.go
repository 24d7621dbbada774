package dashboard

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/url"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/control/admin"
	"github.com/telwick/telwick/position"
)

// testSite serves copies of status through the handlers.
type testSite struct {
	t               *testing.T
	mux             *http.ServeMux
	status          admin.Status
	collectionCount int
}

// runWithSite runs test on virtual time, with 2 nodes and 8 partitions of 100 bytes, whose IDs start at 10.
func runWithSite(t *testing.T, test func(*testing.T, *testSite)) {
	synctest.Test(t, func(t *testing.T) {
		s := &testSite{t: t, mux: http.NewServeMux()}
		s.status.Nodes = []admin.NodeStatus{{ID: 1, State: admin.StateUp}, {ID: 2, State: admin.StateUp}}
		for i := range uint64(8) {
			interval := position.Segment(i, 8)
			s.status.Partitions = append(s.status.Partitions,
				admin.Partition{ID: 10 + i, Start: interval.Start, End: interval.End, Leader: 1, Replicas: []uint64{1, 2, 3}, Size: 100})
		}
		for pattern, handler := range NewHandlers(s.copyStatus) {
			s.mux.Handle(pattern, handler)
		}
		test(t, s)
	})
}

func (s *testSite) copyStatus(context.Context) (*admin.Status, error) {
	s.collectionCount++
	return &admin.Status{Nodes: slices.Clone(s.status.Nodes), Partitions: slices.Clone(s.status.Partitions)}, nil
}

func (s *testSite) fetchPath(path string) *httptest.ResponseRecorder {
	response := httptest.NewRecorder()
	s.mux.ServeHTTP(response, httptest.NewRequest(http.MethodGet, path, nil))
	return response
}

func (s *testSite) fetchReportAfter(delay time.Duration) (result report) {
	time.Sleep(delay)
	require.NoError(s.t, json.Unmarshal(s.fetchPath("/status.json").Body.Bytes(), &result))
	return result
}

// splitPartition splits the partition that contains bound, gives the right side the ID 99, and returns the index of the left side.
func (s *testSite) splitPartition(bound position.Position) int {
	index := slices.IndexFunc(s.status.Partitions, func(p admin.Partition) bool { return bound.Less(p.End) })
	left := &s.status.Partitions[index]
	left.Epoch++
	right := *left
	left.End, right.Start, right.ID = bound, bound, 99
	s.status.Partitions = slices.Insert(s.status.Partitions, index+1, right)
	return index
}

func formatEvents(events []event) (lines []string) {
	for _, e := range events {
		lines = append(lines, fmt.Sprint(e.Kind, " ", e.PartitionID, ": ", e.Message))
	}
	return lines
}

func TestViewersShareAReportForOneSecond(t *testing.T) {
	runWithSite(t, func(t *testing.T, s *testSite) {
		s.fetchReportAfter(0)
		s.fetchReportAfter(900 * time.Millisecond)
		s.fetchPath("/partition.json?key=a")
		require.Equal(t, 1, s.collectionCount)
		s.fetchReportAfter(100 * time.Millisecond)
		require.Equal(t, 2, s.collectionCount)
	})
}

func TestDataSizeDoesNotFallWhileAPartitionHasNoLeaderOrNoEstimate(t *testing.T) {
	runWithSite(t, func(t *testing.T, s *testSite) {
		first := &s.status.Partitions[0]
		first.Leader, first.Size = 0, 0
		require.Nil(t, s.fetchReportAfter(0).DataSize)
		first.Leader, first.Size = 2, 50
		complete := s.fetchReportAfter(time.Second)
		require.Equal(t, &dataSize{750, complete.Time}, complete.DataSize)
		first.Leader, first.Size = 0, 0
		require.Equal(t, complete.DataSize, s.fetchReportAfter(time.Second).DataSize)
		first.Leader, first.IsSizePending = 1, true
		require.Equal(t, complete.DataSize, s.fetchReportAfter(time.Second).DataSize)
	})
}

func TestEventsListTheDifferencesBetweenReports(t *testing.T) {
	runWithSite(t, func(t *testing.T, s *testSite) {
		partitions := s.status.Partitions
		partitions[5].Leader = 0
		first := s.fetchReportAfter(0)
		require.Empty(t, first.Events)
		partitions[0].Replicas, partitions[1].Replicas, partitions[2].Replicas = []uint64{1, 2, 4}, []uint64{1, 2, 3, 4}, []uint64{1, 2}
		partitions[3].Leader, partitions[4].Leader, partitions[5].Leader = 2, 0, 3
		s.splitPartition(partitions[7].Start.Successor())
		second := s.fetchReportAfter(time.Hour)
		require.Equal(t, []string{
			"split 99: split from partition 17",
			"move 10: moved from node 3 to node 4", "move 11: replica added on node 4", "move 12: replica removed from node 3",
			"election 13: leader changed from node 1 to node 2", "election 14: no leader answers; it was node 1", "election 15: node 3 is the leader",
		}, formatEvents(second.Events))
		require.Equal(t, []time.Time{first.Time, second.Time}, []time.Time{second.Events[0].After, second.Events[0].Before})
		require.Equal(t, second.Events, s.fetchReportAfter(time.Second).Events)
	})
}

func TestEventsAreBounded(t *testing.T) {
	runWithSite(t, func(t *testing.T, s *testSite) {
		var lines []string
		for leader := range uint64(30) {
			for i := range s.status.Partitions {
				s.status.Partitions[i].Leader = leader
			}
			lines = formatEvents(s.fetchReportAfter(time.Second).Events)
		}
		require.Len(t, lines, maxEventCount)
		require.Equal(t, []string{"election 0: and 3 more", "election 10: leader changed from node 27 to node 28"}, lines[5:7])
	})
}

func TestDescriptorFromBeforeASplitCausesNoEventAndOwnsNoReportedKey(t *testing.T) {
	runWithSite(t, func(t *testing.T, s *testSite) {
		before := slices.Clone(s.status.Partitions)
		index := s.splitPartition(position.OfKey([]byte("a")))
		right, unsplit := s.status.Partitions[index+1], before[index]
		unsplit.Leader = 0
		s.status.Partitions[index+1] = unsplit
		s.fetchReportAfter(0)
		require.Empty(t, s.fetchReportAfter(time.Second).Events)

		s.status.Partitions[index], s.status.Partitions[index+1] = unsplit, right
		time.Sleep(time.Second)
		require.JSONEq(t, `{"id": 99}`, s.fetchPath("/partition.json?key=a").Body.String())
	})
}

func TestKeyIsLocatedByBoundsThatTheReportOmits(t *testing.T) {
	runWithSite(t, func(t *testing.T, s *testSite) {
		const boundKey = "{tag}secret +&\xff"
		bound := position.OfKey([]byte(boundKey))
		leftIndex := s.splitPartition(bound)
		for key, expectedID := range map[string]uint64{boundKey: 99, "{tag}secret +&\xfe": s.status.Partitions[leftIndex].ID} {
			require.JSONEq(t, fmt.Sprintf(`{"id": %d}`, expectedID), s.fetchPath("/partition.json?key="+url.QueryEscape(key)).Body.String())
		}
		body := s.fetchPath("/status.json").Body.String()
		require.NotContains(t, body, "secret")
		require.NotContains(t, body, bound.Token())
		for query, expectedCode := range map[string]int{
			"": http.StatusBadRequest, "key=%zz": http.StatusBadRequest, "key=" + strings.Repeat("k", position.MaxKeySize+1): http.StatusRequestEntityTooLarge,
		} {
			require.Equal(t, expectedCode, s.fetchPath("/partition.json?"+query).Code, "query %.20q", query)
		}
	})
}
