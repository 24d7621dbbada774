package workload

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/bench/checker"
	"github.com/telwick/telwick/position"
)

func TestRestoredPassMustBeACutFromTheTimeOfTheExport(t *testing.T) {
	const keyCount = 4
	layout := NewLayout(keyCount, 1)
	s := newShard(layout, 0, clock{origin: time.Now()})
	readClock := func() int64 {
		time.Sleep(time.Millisecond)
		defer time.Sleep(time.Millisecond)
		return s.clock.read()
	}
	put := func(offset int) {
		write := s.beginWrite(offset, checker.Put, false)
		write.End, write.Outcome, write.Version = readClock(), checker.Succeeded, 7
		s.finishWrite(offset, write)
	}
	// Key 0 is written before the export, keys 1 and 2 in turn during it, and key 3 after it.
	put(0)
	window := checker.Window{Start: readClock()}
	put(1)
	put(2)
	window.End = readClock()
	put(3)
	for name, test := range map[string]struct {
		rewrittenOffsets []uint32
		expected         map[checker.Rule]int64
	}{
		"the start":                     {[]uint32{0}, nil},
		"the middle":                    {[]uint32{0, 1}, nil},
		"the end":                       {[]uint32{0, 1, 2}, nil},
		"before the start":              {nil, map[checker.Rule]int64{checker.Stale: 1}},
		"a put without the earlier one": {[]uint32{0, 2}, map[checker.Rule]int64{checker.Stale: 1}},
		"after the end":                 {[]uint32{0, 1, 2, 3}, map[checker.Rule]int64{checker.Corrupt: 1}},
	} {
		pass := &ShardPass{
			IsRestored: true, ClockOffset: ClockOffset{Time: window.End}, Returned: bitmap{1<<keyCount - 1},
			Pages: []PageBounds{{window, position.Start().Encode(), position.End().Encode()}},
		}
		for _, offset := range test.rewrittenOffsets {
			pass.Offsets, pass.Revisions, pass.Versions = append(pass.Offsets, offset), append(pass.Revisions, 1), append(pass.Versions, 99)
		}
		findings, err := s.checkPass(pass)
		require.NoError(t, err)
		require.Equal(t, test.expected, findings.Counts, name)
	}
}
