package importjob

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestChooseDeletionLimit(t *testing.T) {
	for _, test := range []struct {
		counts    keyCounts
		guard     deletionGuard
		isAllowed bool
	}{
		{keyCounts{destination: 1001, extra: 1000}, deletionGuard{}, true},
		{keyCounts{destination: 5000, extra: 1001}, deletionGuard{}, false},
		{keyCounts{destination: 50_000, extra: 5000}, deletionGuard{}, true},
		{keyCounts{destination: 50_000, extra: 5001}, deletionGuard{}, false},
		{keyCounts{destination: 50_000, extra: 1}, deletionGuard{maxDeletes: new(int64(0))}, false},
		{keyCounts{destination: 5, extra: 5}, deletionGuard{isSourceEmpty: true}, false},
		{keyCounts{destination: 5, extra: 5}, deletionGuard{isSourceEmpty: true, maxDeletes: new(int64(5))}, true},
	} {
		_, err := test.guard.chooseLimit(test.counts)
		assert.Equal(t, test.isAllowed, err == nil, "%+v", test)
	}
}
