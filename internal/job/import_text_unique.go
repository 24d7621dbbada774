package job

import (
	"context"
	"math"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/telwick/telwick/position"
)

const (
	// maxKeyHashCount bounds the hashes that checkUniqueKeys keeps to 128 MiB.
	maxKeyHashCount = 16 << 20
	// maxComparedHashCount bounds the whole keys that it keeps.
	maxComparedHashCount = 1024
)

// checkUniqueKeys checks every row of input, returns their number, and fails if two rows that
// options select have one key. It reads input once for each range of at most maxHashCount hashes.
func checkUniqueKeys(ctx context.Context, input *textInput, options ImportOptions, maxHashCount int) (recordCount int64, err error) {
	own := options.Segment.Interval()
	hashes := hashRange{last: math.MaxUint64, maxCount: maxHashCount}
	for {
		recordCount, err = input.checkRecords(ctx, options.Progress, func(key []byte) error {
			if options.isSelected(key) && (options.Segment.IsWhole() || own.Contains(position.OfKey(key))) {
				hashes.add(xxh3.Hash(key))
			}
			return nil
		})
		if err != nil {
			return 0, err
		}
		hashes.compact()
		for repeated := range slices.Chunk(hashes.repeated, maxComparedHashCount) {
			if err := compareKeys(ctx, input, options, repeated); err != nil {
				return 0, err
			}
		}
		if hashes.last == math.MaxUint64 {
			return recordCount, nil
		}
		hashes = hashRange{first: hashes.last + 1, last: math.MaxUint64, maxCount: maxHashCount, seen: hashes.seen[:0]}
	}
}

// compareKeys tells a repeated key from a collision among the keys with sortedHashes.
func compareKeys(ctx context.Context, input *textInput, options ImportOptions, sortedHashes []uint64) error {
	locations := map[string]string{}
	_, err := input.checkRecords(ctx, options.Progress, func(key []byte) error {
		if _, ok := slices.BinarySearch(sortedHashes, xxh3.Hash(key)); !ok {
			return nil
		}
		if first, ok := locations[string(key)]; ok {
			return newInputError("%s and %s both have the key %.200q, so one row would be lost: name a unique field, or repeat --key-field to join several",
				first, input.describeRow(), key)
		}
		locations[string(key)] = input.describeRow()
		return nil
	})
	return err
}

// hashRange finds the repeated hashes from first to last. It lowers last to keep at most maxCount.
type hashRange struct {
	first, last    uint64
	maxCount       int
	seen, repeated []uint64
}

func (r *hashRange) add(hash uint64) {
	if hash < r.first || hash > r.last {
		return
	}
	r.seen = append(r.seen, hash)
	if len(r.seen) < r.maxCount {
		return
	}
	r.compact()
	if keptCount := r.maxCount * 3 / 4; len(r.seen) > keptCount {
		r.seen, r.last = r.seen[:keptCount], r.seen[keptCount-1]
		r.repeated = slices.DeleteFunc(r.repeated, func(hash uint64) bool { return hash > r.last })
	}
}

// compact leaves seen and repeated sorted, complete and without duplicates.
func (r *hashRange) compact() {
	slices.Sort(r.seen)
	for i := 1; i < len(r.seen); i++ {
		if r.seen[i] == r.seen[i-1] {
			r.repeated = append(r.repeated, r.seen[i])
		}
	}
	slices.Sort(r.repeated)
	r.seen, r.repeated = slices.Compact(r.seen), slices.Compact(r.repeated)
}
