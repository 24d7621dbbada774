package scanrange

import (
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/position"
)

func TestResolveAcceptsItsOwnEnd(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		parameters := Parameters{
			Segment: rapid.SampledFrom([]string{"", "0/2", "1/2", "3/7"}).Draw(t, "segment"),
			Prefix:  []byte(rapid.SampledFrom([]string{"", "a", "{a}", "{b}/x", "{c"}).Draw(t, "prefix")),
		}
		if rapid.Bool().Draw(t, "has end") {
			parameters.End = position.New(rapid.Uint64().Draw(t, "end"), nil).Token()
		}
		first, err := parameters.Resolve()
		require.NoError(t, err)
		parameters.Token = first.End.Token()
		last, err := parameters.Resolve()
		require.NoError(t, err)
		require.True(t, last.IsEmpty())
	})
}

func TestResolveRefusesTokenOfAnotherScan(t *testing.T) {
	secondHalf := position.Segment(1, 2).Start
	for name, parameters := range map[string]Parameters{
		"before the segment": {Token: position.Start().Token(), Segment: "1/2"},
		"after the segment":  {Token: secondHalf.Successor().Token(), Segment: "0/2"},
		"after the end":      {Token: position.End().Token(), End: secondHalf.Token()},
		"another tag":        {Token: position.OfKey([]byte("{a}1")).Token(), Prefix: []byte("{b}")},
	} {
		_, err := parameters.Resolve()
		require.True(t, pb.HasCode(err, pb.Code_CODE_INVALID_ARGUMENT), "%s: %v", name, err)
	}
}

func TestResolveCombinesExplicitBoundsWithTag(t *testing.T) {
	actual, err := Parameters{Token: position.Start().Token(), End: position.End().Token(), Prefix: []byte("{a}")}.Resolve()
	require.NoError(t, err)
	require.Equal(t, position.OfPrefix([]byte("{a}")), actual)
}
