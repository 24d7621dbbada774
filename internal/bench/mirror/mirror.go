// Package mirror reduces change pages to ordinary pages, so that the checks of a scan apply to them.
package mirror

import (
	"bytes"
	"slices"
	"sync"

	"github.com/telwick/telwick/client"
	"github.com/telwick/telwick/position"
)

const bucketBits = 12

// Mirror holds the records that change pages have delivered. The zero value is empty. It is safe for
// concurrent use.
type Mirror struct {
	mutex sync.Mutex
	// buckets divides the records by the first bits of their hashes.
	buckets [1 << bucketBits]map[position.Position]client.Record
}

func getBucketIndex(p position.Position) int {
	if p.IsEnd() {
		return 1<<bucketBits - 1
	}
	return int(p.Hash() >> (64 - bucketBits))
}

// ApplyPage returns the records that the interval of page has afterwards, in position order.
func (m *Mirror) ApplyPage(page *client.ChangePage) []client.Record {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	isLive := map[string]bool{}
	for _, key := range page.UnchangedKeys {
		isLive[string(key)] = true
	}
	for _, record := range page.Records {
		at := position.OfKey(record.Key)
		bucket := &m.buckets[getBucketIndex(at)]
		if *bucket == nil {
			*bucket = map[position.Position]client.Record{}
		}
		(*bucket)[at], isLive[at.Key()] = client.Record{Value: bytes.Clone(record.Value), Version: record.Version}, true
	}
	for _, key := range page.DeletedKeys {
		at := position.OfKey(key)
		delete(m.buckets[getBucketIndex(at)], at)
	}
	var live []position.Position
	for _, bucket := range m.buckets[getBucketIndex(page.Interval.Start) : getBucketIndex(page.Interval.End)+1] {
		for at := range bucket {
			switch {
			case !page.Interval.Contains(at):
			case page.ListsAllKeys && !isLive[at.Key()]:
				delete(bucket, at)
			default:
				live = append(live, at)
			}
		}
	}
	slices.SortFunc(live, position.Position.Compare)
	records := make([]client.Record, len(live))
	for i, at := range live {
		records[i] = m.buckets[getBucketIndex(at)][at]
		records[i].Key = []byte(at.Key())
	}
	return records
}
