package importjob

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/telwick/telwick/internal/encoding/page"
	"github.com/telwick/telwick/internal/job"
	"github.com/telwick/telwick/position"
)

const (
	// maxKeyHashCount bounds the hashes that checkUniqueKeys keeps to 128 MiB.
	maxKeyHashCount = 16 << 20
	// firstCheckCount and checkGrowth make a repeated key near the start of a huge input fail soon.
	firstCheckCount, checkGrowth = 64 << 10, 16
	// maxComparedHashCount bounds the whole keys that it keeps.
	maxComparedHashCount = 1024
)

// checkUniqueKeys checks every row of input, returns their number, and fails if two rows that
// options select have one key. It reads input once for each range of at most maxHashCount hashes.
func checkUniqueKeys(ctx context.Context, input *textInput, options ImportOptions, maxHashCount int) (recordCount int64, err error) {
	own := options.Segment.Interval()
	hashes := hashRange{last: math.MaxUint64, maxCount: maxHashCount}
	checkCount := min(firstCheckCount, maxHashCount)
	checkHashes := func() error {
		for repeated := range slices.Chunk(hashes.takeRepeated(), maxComparedHashCount) {
			if err := compareKeys(ctx, *input, repeated); err != nil {
				return err
			}
		}
		return nil
	}
	for {
		recordCount, err = input.checkRecords(ctx, options.Progress, func(key []byte) error {
			if options.isSelected(key) && (options.Segment.IsWhole() || own.Contains(position.OfKey(key))) {
				hashes.add(xxh3.Hash(key))
			}
			if len(hashes.seen) < checkCount {
				return nil
			}
			checkCount = min(checkCount*checkGrowth, maxHashCount)
			return checkHashes()
		})
		if err == nil {
			err = checkHashes()
		}
		if repetition, ok := errors.AsType[repeatedKeyError](err); ok {
			return 0, job.NewInputError("%v", repetition) // Without the name of the file that was being read.
		}
		if err != nil || hashes.last == math.MaxUint64 {
			return recordCount, err
		}
		input.notices = nil
		hashes = hashRange{first: hashes.last + 1, last: math.MaxUint64, maxCount: maxHashCount, seen: hashes.seen[:0]}
	}
}

type repeatedKeyError struct{ key, firstLocation, secondLocation string }

func (e repeatedKeyError) Error() string {
	return fmt.Sprintf("%s and %s both have the key %.200q, so one row would be lost: name a unique field, repeat --key-field to join several, "+
		"or pass a --key-separator that the fields do not contain", e.firstLocation, e.secondLocation, e.key)
}

// compareKeys tells a repeated key from a collision among the keys with sortedHashes. It takes a copy
// of input, whose own read may be in progress.
func compareKeys(ctx context.Context, input textInput, sortedHashes []uint64) error {
	input.notices = nil
	locations := map[string]string{}
	return input.readRecords(ctx, func(record page.Record) error {
		if _, ok := slices.BinarySearch(sortedHashes, xxh3.Hash(record.Key)); !ok {
			return nil
		}
		key, location := string(record.Key), input.describeLine(input.rows.GetLineNumber())
		if first, ok := locations[key]; ok {
			return repeatedKeyError{key: key, firstLocation: first, secondLocation: location}
		}
		locations[key] = location
		return nil
	})
}

// hashRange finds the repeated hashes from first to last.
type hashRange struct {
	first, last uint64
	maxCount    int
	seen        []uint64
}

func (r *hashRange) add(hash uint64) {
	if hash >= r.first && hash <= r.last {
		r.seen = append(r.seen, hash)
	}
}

// takeRepeated returns, in order, the hashes that were added again since its last call. If seen was
// full, it lowers last to make room.
func (r *hashRange) takeRepeated() (repeated []uint64) {
	isFull := len(r.seen) >= r.maxCount
	slices.Sort(r.seen)
	for i := 1; i < len(r.seen); i++ {
		if r.seen[i] == r.seen[i-1] && (i == 1 || r.seen[i] != r.seen[i-2]) {
			repeated = append(repeated, r.seen[i])
		}
	}
	r.seen = slices.Compact(r.seen)
	if keptCount := r.maxCount * 3 / 4; isFull && len(r.seen) > keptCount {
		r.seen, r.last = r.seen[:keptCount], r.seen[keptCount-1]
	}
	return repeated
}
