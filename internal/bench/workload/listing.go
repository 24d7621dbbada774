package workload

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/telwick/telwick/internal/bench/checker"
	"github.com/telwick/telwick/internal/kvclient"
	"github.com/telwick/telwick/position"
)

// Listings read the records of one of listedUserCount tags. Nothing changes them, and jobs skip them.
const (
	listedKeyPrefix                    = "{telwick-bench-user-"
	listedUserCount, recordsPerListing = 200, 50
)

// pageReader is a Store that can send listings.
type pageReader interface {
	ReadPage(context.Context, position.Position, kvclient.ScanOptions) (*kvclient.Page, error)
}

func isListedKey(key []byte) bool { return bytes.HasPrefix(key, []byte(listedKeyPrefix)) }

func formatUserPrefix(user int) []byte { return fmt.Appendf(nil, "%s%d}/", listedKeyPrefix, user) }

func (p *Parameters) generateListedRecord(index int) kvclient.Mutation {
	key := fmt.Appendf(formatUserPrefix(index/recordsPerListing), "%02d", index%recordsPerListing)
	return kvclient.Mutation{Key: key, Value: p.generateValue(uint64(index), 0)}
}

// openListingReader returns nil in a run without listings.
func (w *worker) openListingReader(parameters *Parameters) (pageReader, error) {
	if parameters.ListingRate == 0 {
		return nil, nil
	}
	store, err := w.openStore(StoreOptions{Timeout: parameters.OperationTimeout, ScanInterface: parameters.ListingInterface})
	if err != nil {
		return nil, err
	}
	context.AfterFunc(w.ctx, func() { store.Close() })
	reader, isReader := store.(pageReader)
	if !isReader {
		return nil, fmt.Errorf("a store of type %T has no listings", store)
	}
	return reader, nil
}

func (w *writer) loadListedRecords(ctx context.Context) error {
	return w.writeBatches(ctx, listedUserCount*recordsPerListing, w.generateListedRecord)
}

// list reads and checks the records of a random user.
func (w *writer) list(ctx context.Context, scheduled time.Time) {
	user := rand.N(listedUserCount)
	records, err := w.readListing(ctx, user)
	latency := time.Since(scheduled)
	if err == nil {
		w.checkListing(user, records)
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.result.ListingLatency.Record(latency)
	if err != nil {
		w.result.FailedReads++
		w.result.Errors = appendExamples(w.result.Errors, "listing: "+err.Error())
	}
}

func (w *writer) readListing(ctx context.Context, user int) (records []kvclient.Record, err error) {
	options := kvclient.ScanOptions{Prefix: formatUserPrefix(user), PageRecords: recordsPerListing}
	for from, isDone := position.Start(), false; !isDone; {
		page, err := w.listings.ReadPage(ctx, from, options)
		if err != nil {
			return nil, err
		}
		records, from, isDone = append(records, page.Records...), page.Interval.End, page.Done
	}
	return records, nil
}

func (w *writer) checkListing(user int, records []kvclient.Record) {
	var findings Findings
	for i := range max(len(records), recordsPerListing) {
		expected := w.generateListedRecord(user*recordsPerListing + i)
		if i >= len(records) {
			findings.add(checker.Violation{Rule: checker.Missed, Key: string(expected.Key), Detail: "listing: the key is absent"})
		} else if !bytes.Equal(records[i].Key, expected.Key) || !bytes.Equal(records[i].Value, expected.Value) {
			findings.add(checker.Violation{Rule: checker.Corrupt, Key: string(records[i].Key), Detail: fmt.Sprintf("listing: record %d is not the one written", i)})
		}
	}
	if findings.Counts != nil {
		w.addFindings(findings)
	}
}
