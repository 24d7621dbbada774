package writejob

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestImplausibleDeletionCountsAreRefused(t *testing.T) {
	for _, test := range []struct {
		counts    keyCounts
		guard     DeletionGuard
		isAllowed bool
	}{
		{keyCounts{destination: 1001, extra: 1000}, DeletionGuard{}, true},
		{keyCounts{destination: 5000, extra: 1001}, DeletionGuard{}, false},
		{keyCounts{destination: 50_000, extra: 5000}, DeletionGuard{}, true},
		{keyCounts{destination: 50_000, extra: 5001}, DeletionGuard{}, false},
		{keyCounts{destination: 50_000, extra: 1}, DeletionGuard{MaxDeletes: new(int64(0))}, false},
		{keyCounts{destination: 5, extra: 5}, DeletionGuard{IsSourceEmpty: true}, false},
		{keyCounts{destination: 5, extra: 5}, DeletionGuard{IsSourceEmpty: true, MaxDeletes: new(int64(5))}, true},
	} {
		err := test.guard.checkCounts(test.counts)
		assert.Equal(t, test.isAllowed, err == nil, "%+v", test)
	}
}
