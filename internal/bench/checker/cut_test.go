package checker

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/position"
)

func TestReduceCutsFindsAWriteWithoutItsCause(t *testing.T) {
	newPut := func(start, end int64, outcome Outcome) Operation {
		return Operation{Window: Window{start, end}, Kind: Put, Outcome: outcome, ValueID: 7, Version: 1}
	}
	newScan := func(keys ...string) Scan {
		page := Page{Interval: position.All()}
		for _, key := range keys {
			page.Records = append(page.Records, Record{Key: key, ValueID: 7, Version: 1})
		}
		slices.SortFunc(page.Records, func(a, b Record) int { return position.OfKey([]byte(a.Key)).Compare(position.OfKey([]byte(b.Key))) })
		return Scan{Interval: position.All(), Pages: []Page{page}}
	}
	read := Operation{Window: Window{13, 14}, Outcome: Succeeded, ValueID: 7, Version: 1}
	sequential := History{"a": {newPut(11, 12, Succeeded)}, "b": {newPut(15, 16, Succeeded)}}
	for name, test := range map[string]struct {
		history      History
		scans        []Scan
		expectedRule Rule
	}{
		"neither":               {sequential, []Scan{newScan()}, ""},
		"the earlier":           {sequential, []Scan{newScan("a")}, ""},
		"both":                  {sequential, []Scan{newScan("a", "b"), newScan("a", "b")}, ""},
		"only the later":        {sequential, []Scan{newScan("b")}, Missed},
		"two states":            {sequential, []Scan{newScan("a"), newScan("a", "b")}, Corrupt},
		"concurrent writes":     {History{"a": {newPut(11, 17, Succeeded)}, "b": sequential["b"]}, []Scan{newScan("b")}, ""},
		"a cause that was read": {History{"a": {newPut(11, 17, Unknown), read}, "b": sequential["b"]}, []Scan{newScan("b")}, NotLinearizable},
		"before the call":       {History{"a": {newPut(1, 2, Succeeded)}}, []Scan{newScan()}, Missed},
		"after the call":        {History{"a": {newPut(21, 22, Succeeded)}}, []Scan{newScan("a")}, Corrupt},
	} {
		scans, violations := ReduceCuts(test.history, []Cut{{Window: Window{10, 20}, Scans: test.scans}})
		var actualRule Rule
		for _, violation := range append(violations, Check(test.history, scans)...) {
			actualRule = violation.Rule
		}
		require.Equal(t, test.expectedRule, actualRule, name)
	}
}
