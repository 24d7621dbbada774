package position_test

import (
	"bytes"
	"cmp"
	"math"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/telwick/telwick/position"
)

// The small alphabets make equal hashes, common prefixes and extreme bytes frequent.
var (
	hashes = rapid.OneOf(rapid.SampledFrom([]uint64{0, 1, math.MaxUint64}), rapid.Uint64())
	keys   = rapid.SliceOfN(rapid.SampledFrom([]byte("\x00a{}\xff")), 0, 6)

	positions = rapid.Custom(func(t *rapid.T) position.Position {
		if rapid.IntRange(0, 15).Draw(t, "kind") == 15 {
			return position.End()
		}
		return position.New(hashes.Draw(t, "hash"), keys.Draw(t, "key"))
	})
)

// Stored data and tokens depend on these values, so they must never change.
func TestHashAndTokenFormatAreFixed(t *testing.T) {
	require.Equal(t, uint64(0x78af5f94892f3950), position.HashKey([]byte("abc")), "the XXH3-64 reference value")
	require.Equal(t, "t1.AHivX5SJLzlQYWJjzCIlmQ", position.OfKey([]byte("abc")).Token())
	require.Equal(t, "t1.AaAW0FI", position.End().Token())
}

func TestOnlyLeadingNonEmptyTagIsHashed(t *testing.T) {
	for key, isTagged := range map[string]bool{"{abc}": true, "{abc}/x": true, "{abc}}": true, "{}abc}": false, "x{abc}": false, "{abc": false, "{{abc}": false} {
		require.Equal(t, isTagged, position.HashKey([]byte(key)) == position.HashKey([]byte("abc")), key)
	}
	require.NotEqual(t, position.HashKey([]byte("{}a")), position.HashKey([]byte("{}b")))
}

func TestEveryComparisonOrdersByHashThenKey(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		hashA, keyA, hashB, keyB := hashes.Draw(t, "hashA"), keys.Draw(t, "keyA"), hashes.Draw(t, "hashB"), keys.Draw(t, "keyB")
		a, b := position.New(hashA, keyA), position.New(hashB, keyB)
		expected := cmp.Or(cmp.Compare(hashA, hashB), bytes.Compare(keyA, keyB))
		require.Equal(t, expected, a.Compare(b))
		require.Equal(t, expected, a.CompareKey(hashB, keyB))
		require.Equal(t, expected, bytes.Compare(a.Encode(), b.Encode()))
		require.Equal(t, expected == 0, a == b)
		require.True(t, position.All().Contains(a))
		require.True(t, position.All().ContainsKey(hashA, keyA))
		require.Negative(t, bytes.Compare(a.Encode(), position.End().Encode()))
	})
}

func TestSeparatorAndSuccessorLieBetweenPositions(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		a := positions.Draw(t, "a")
		b := positions.Filter(func(p position.Position) bool { return p != a }).Draw(t, "b")
		previous, next := position.Min(a, b), position.Max(a, b)
		for _, bound := range []position.Position{position.FindSeparator(previous, next), previous.Successor()} {
			require.True(t, previous.Less(bound))
			require.False(t, next.Less(bound))
		}
		if key := position.FindSeparator(previous, next).Key(); key != "" {
			require.False(t, previous.Less(position.New(next.Hash(), []byte(key[:len(key)-1]))), "a shorter separator exists")
		}
	})
}

func TestTokenRoundTripsAndDetectsCorruption(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		expected := positions.Draw(t, "position")
		token := expected.Token()
		require.Regexp(t, `^[A-Za-z0-9._~][A-Za-z0-9._~-]*$`, token)
		actual, err := position.ParseToken(token)
		require.NoError(t, err)
		require.Equal(t, expected, actual)

		index := rapid.IntRange(0, len(token)-1).Draw(t, "index")
		replacement := string(rapid.RuneFrom([]rune("AZaz09-_.\n")).Draw(t, "replacement"))
		for _, corrupt := range []string{token[:index], token[:index] + replacement + token[index+1:], token + replacement} {
			if _, err := position.ParseToken(corrupt); corrupt != token {
				require.ErrorIs(t, err, position.ErrInvalidToken, corrupt)
			}
		}
	})
}

func TestSuccessorOfLongestKeyHasToken(t *testing.T) {
	expected := position.OfKey(make([]byte, position.MaxKeySize)).Successor()
	actual, err := position.ParseToken(expected.Token())
	require.NoError(t, err)
	require.Equal(t, expected, actual)
}

func FuzzParseToken(f *testing.F) {
	f.Add(position.OfKey([]byte("key")).Token())
	f.Add(position.End().Token())
	f.Fuzz(func(t *testing.T, token string) {
		if p, err := position.ParseToken(token); err == nil {
			require.Equal(t, token, p.Token())
		}
	})
}

func TestSegmentsAreContiguousAndEqual(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		count := rapid.Uint64Min(1).Draw(t, "count")
		require.Equal(t, position.Start(), position.Segment(0, count).Start)
		require.Equal(t, position.End(), position.Segment(count-1, count).End)
		index := rapid.Uint64Max(count-1).Draw(t, "index")
		segment := position.Segment(index, count)
		require.False(t, segment.IsEmpty())
		require.InDelta(t, 1/float64(count), segment.Fraction(), 1e-15)
		if index > 0 {
			require.Equal(t, position.Segment(index-1, count).End, segment.Start)
		}
	})
}

func TestParseSegment(t *testing.T) {
	actual, err := position.ParseSegment("2/3")
	require.NoError(t, err)
	require.Equal(t, position.Segment(2, 3), actual)
	for _, text := range []string{"", "1", "3/3", "0/0", "-1/3", "1/3/5"} {
		_, err := position.ParseSegment(text)
		require.Error(t, err, text)
	}
}

func TestPrefixIntervalHoldsEveryKeyWithPrefix(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		tag := rapid.SampledFrom([]string{"", "{", "{a}"}).Draw(t, "tag")
		prefix, key := append([]byte(tag), keys.Draw(t, "prefix")...), append([]byte(tag), keys.Draw(t, "key")...)
		interval := position.OfPrefix(prefix)
		require.True(t, interval.Contains(position.OfKey(append(bytes.Clone(prefix), key...))))
		if tag == "{a}" {
			require.Equal(t, bytes.HasPrefix(key, prefix), interval.Contains(position.OfKey(key)))
		}
	})
}

func TestMidpointIsStrictlyInside(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		interval := position.Interval{Start: positions.Draw(t, "start"), End: positions.Draw(t, "end")}
		if midpoint, ok := interval.FindMidpoint(); ok {
			require.True(t, interval.Start.Less(midpoint) && midpoint.Less(interval.End))
		} else {
			require.Less(t, interval.Fraction(), 1e-19)
		}
	})
}
