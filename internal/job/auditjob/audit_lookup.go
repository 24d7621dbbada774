package auditjob

import (
	"context"
	"sort"

	"github.com/telwick/telwick/internal/job"
	"github.com/telwick/telwick/internal/kvclient"
	"github.com/telwick/telwick/position"
)

const (
	// A page is worth doubling while at least one of recordsPerHeldKey records in it is held.
	recordsPerHeldKey = 64
	minLookupRecords  = 2 * recordsPerHeldKey
	// Fewer keys than minKeysToMerge are cheapest to read one by one.
	minKeysToMerge = 8
)

// findDiscrepancies merges keys, which are in position order, with pages of the cluster, and
// returns those that have a finding: a page lacks them, or has another value or version.
//
// Each page starts at the first key that is still unresolved. Pages grow while keys are dense and
// shrink while they are sparse, so the cost follows the number of keys and not the cluster's size.
func findDiscrepancies(ctx context.Context, cluster *kvclient.Client, keys []expectedKey, options kvclient.ScanOptions) (suspects []*expectedKey, err error) {
	options.PageRecords, options.PageBytes = minLookupRecords, job.PageSize
	for len(keys) > 0 {
		options.Interval = &position.Interval{Start: keys[0].position, End: keys[findLastToRead(keys)].position.Successor()}
		page, err := cluster.ReadPage(ctx, keys[0].position, options)
		if err != nil {
			return nil, err
		}
		resolvedCount, records := 0, page.Records
		for ; resolvedCount < len(keys) && page.Interval.Contains(keys[resolvedCount].position); resolvedCount++ {
			key := &keys[resolvedCount]
			for len(records) > 0 && key.position.CompareKey(position.HashKey(records[0].Key), records[0].Key) > 0 {
				records = records[1:]
			}
			key.finding = findingMissing
			if len(records) > 0 && string(records[0].Key) == key.position.Key() {
				key.finding = key.compareRecord(records[0].Value, records[0].Version)
			}
			if key.finding != "" {
				suspects = append(suspects, key)
			}
		}
		if resolvedCount*recordsPerHeldKey >= len(page.Records) {
			options.PageRecords = min(2*options.PageRecords, maxExpectedKeys)
		} else {
			options.PageRecords = max(options.PageRecords/2, minLookupRecords)
		}
		keys = keys[resolvedCount:]
		page.Release()
	}
	return suspects, nil
}

// findLastToRead returns the index of the last key that the next page may reach. A page stays
// inside the tag of keys[0], unless that tag holds no other of the keys.
func findLastToRead(keys []expectedKey) int {
	sameHashCount := sort.Search(len(keys), func(i int) bool { return keys[i].position.Hash() != keys[0].position.Hash() })
	if sameHashCount > 1 || len(keys) < minKeysToMerge {
		return sameHashCount - 1
	}
	return len(keys) - 1
}
