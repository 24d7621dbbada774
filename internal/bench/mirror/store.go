package mirror

import (
	"context"
	"encoding/binary"

	"github.com/telwick/telwick/client"
	"github.com/telwick/telwick/internal/bench/photo"
	"github.com/telwick/telwick/internal/encoding/page"
	"github.com/telwick/telwick/internal/kvclient"
	"github.com/telwick/telwick/internal/protocol/watermark"
)

// Store is a workload.Store for one job, whose scans after the first read only changes. Its handler still
// gets every record, from a mirror that takes about 250 bytes a key.
type Store struct {
	*kvclient.Client
	mirror Mirror
	marks  watermark.Marks
}

// ScanParallel implements workload.Store.
func (s *Store) ScanParallel(ctx context.Context, options kvclient.ParallelOptions, handle func(context.Context, *kvclient.Page) error) (err error) {
	s.marks, err = s.ScanChanges(ctx, options, s.marks, func(ctx context.Context, p *kvclient.Page) error {
		changes := client.ChangePage{Interval: p.Interval}
		changes.DeletedKeys, changes.UnchangedKeys, changes.ListsAllKeys = p.Deletions.SplitKeys()
		for _, record := range p.Records {
			changes.Records = append(changes.Records, client.Record{Key: record.Key, Value: encodeValue(record.Value), Version: record.Version})
		}
		whole := kvclient.Page{Interval: p.Interval, RequestTime: p.RequestTime, Worker: p.Worker}
		for _, record := range s.mirror.ApplyPage(&changes) {
			whole.Records = append(whole.Records, page.Record{Key: record.Key, Value: decodeValue(record.Value), Version: record.Version})
		}
		return handle(ctx, &whole)
	})
	return err
}

// encodeValue returns the parameters of a generated value, or nothing for a damaged one.
func encodeValue(value []byte) []byte {
	index, revision, ok := photo.ParseValue(value)
	if !ok {
		return nil
	}
	return binary.AppendUvarint(binary.AppendUvarint(nil, index), revision)
}

// decodeValue returns a short value with the same parameters.
func decodeValue(encoded []byte) []byte {
	if len(encoded) == 0 {
		return nil
	}
	const valueSize = 128
	index, size := binary.Uvarint(encoded)
	revision, _ := binary.Uvarint(encoded[size:])
	return photo.AppendRandomValue(nil, index, revision, valueSize)
}
