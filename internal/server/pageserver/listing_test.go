package pageserver_test

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/admission"
	"github.com/telwick/telwick/internal/encoding/page"
	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/storage"
	"github.com/telwick/telwick/position"
)

const testTag = "{tag}/"

// selectRecords is the model of a page of sorted records.
func selectRecords(records []page.Record, interval position.Interval, maxRecords, maxBytes int) (selected []page.Record, next position.Position) {
	size := 0
	for _, record := range records {
		if !interval.Contains(position.OfKey(record.Key)) {
			continue
		}
		size += len(record.Key) + len(record.Value)
		if len(selected) == cmp.Or(maxRecords, math.MaxInt) || (len(selected) > 0 && size > cmp.Or(maxBytes, page.TargetBodySize)) {
			return selected, position.OfKey(record.Key)
		}
		selected = append(selected, record)
	}
	return selected, interval.End
}

func newTagReplica(recordCount, valueSize int) (*mockReplica, []page.Record) {
	records := make([]page.Record, recordCount)
	for i := range records {
		records[i] = page.Record{Key: fmt.Appendf(nil, "%s%04d", testTag, i), Value: largeValue[:valueSize], Version: 1}
	}
	return &mockReplica{readPage: func(interval position.Interval, options storage.PageOptions) (*page.Body, position.Position) {
		selected, next := selectRecords(records, interval, options.MaxRecords, options.MaxBytes)
		body := page.NewBody(0)
		for _, record := range selected {
			body.AppendRow(position.HashKey(record.Key), record.Key, record.Value, record.Version)
		}
		body.Seal()
		return body, next
	}}, records
}

func newTagRequest(maxRecords int) *pb.PageRequest {
	matching := position.OfPrefix([]byte(testTag))
	return &pb.PageRequest{From: matching.Start.Encode(), End: matching.End.Encode(), Prefix: []byte(testTag), MaxRecords: uint32(maxRecords)}
}

// A page has the same records whether or not it is a listing, and only a listing passes the pages that wait.
func TestOnlySmallPagesOfOneTagAreListings(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	pick := func(choices ...int) int { return choices[random.IntN(len(choices))] }
	for range 300 {
		recordCount, valueSize := pick(0, 1, 50, 199, 200, 201, 700), pick(1, 1000, 4000, 200<<10, len(largeValue))
		maxRecords, maxBytes, isFirst := pick(0, 1, 50, 200, 201), pick(0, 0, 10000, 600<<10), random.IntN(2) == 0
		synctest.Test(t, func(t *testing.T) {
			const blockedTime = 400 * time.Millisecond
			replica, records := newTagReplica(recordCount, valueSize)
			f, request, interval := startSimulatedServer(t, replica), newTagRequest(maxRecords), position.OfPrefix([]byte(testTag))
			if !isFirst {
				interval.Start = position.OfKey([]byte(testTag + "0001"))
			}
			request.From, request.MaxBytes = interval.Start.Encode(), uint32(maxBytes)
			conn := f.dial()
			grant, err := f.scheduler.AcquirePage(t.Context(), 0, admission.DefaultMemoryBudget)
			require.NoError(t, err)
			time.AfterFunc(blockedTime, grant.Release)
			var body bytes.Buffer
			header, err := fetchPage(conn, request, &body)
			require.NoError(t, err)
			actual, err := new(page.Decoder).Decode(body.Bytes(), position.All())
			require.NoError(t, err)
			description := fmt.Sprintf("%d records of %d bytes, request %v", recordCount, valueSize, request)
			expected, next := selectRecords(records, interval, maxRecords, maxBytes)
			require.True(t, slices.EqualFunc(expected, actual, func(a, b page.Record) bool { return bytes.Equal(a.Key, b.Key) }), description)
			require.Equal(t, next.Encode(), header.Next, description)
			isListing := (isFirst || request.HasListingLimit()) && len(expected) <= pb.MaxListingRecords && body.Len() <= pb.MaxListingBytes
			require.Equal(t, isListing, time.Duration(header.QueueTime) < blockedTime/2, description)
			time.Sleep(2 * blockedTime)
		})
	}
}

func TestPageBeyondAListingIsRefusedOnRequest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		replica, _ := newTagReplica(pb.MaxListingRecords+1, 1)
		conn, request := startSimulatedServer(t, replica).dial(), newTagRequest(0)
		request.ListingMode = pb.ListingMode_LISTING_MODE_ONLY
		_, err := fetchPage(conn, request, &bytes.Buffer{})
		require.True(t, pb.HasCode(err, pb.Code_CODE_TOO_LARGE), "error: %v", err)
		request.MaxRecords = pb.MaxListingRecords
		_, err = fetchPage(conn, request, &bytes.Buffer{})
		require.NoError(t, err)
	})
}

func TestJobOfListingsDoesNotStarveAnotherClient(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const buildTime, jobConnectionCount = time.Millisecond, 300
		replica, _ := newTagReplica(50, 1)
		readPage := replica.readPage
		replica.readPage = func(interval position.Interval, options storage.PageOptions) (*page.Body, position.Position) {
			time.Sleep(buildTime)
			return readPage(interval, options)
		}
		f := startSimulatedServer(t, replica)
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		for range jobConnectionCount {
			conn := f.dial()
			go func() {
				for err := ctx.Err(); err == nil; err = cmp.Or(err, ctx.Err()) {
					_, err = fetchPage(conn, newTagRequest(50), &bytes.Buffer{})
				}
			}()
		}
		time.Sleep(100 * buildTime)
		request := newTagRequest(50)
		request.ClientId = 1
		header, err := fetchPage(f.dial(), request, &bytes.Buffer{})
		require.NoError(t, err)
		require.Less(t, time.Duration(header.QueueTime+header.ServiceTime), 20*buildTime)
		require.LessOrEqual(t, f.scheduler.GetStats().GrantedMemory, int64(admission.DefaultMemoryBudget/admission.ListingMemoryDivisor))
	})
}
