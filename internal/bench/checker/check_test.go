package checker

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/telwick/telwick/position"
)

func newPut(start, end int64, valueID, version uint64) Operation {
	return Operation{Window: Window{start, end}, Kind: Put, Outcome: Succeeded, ValueID: valueID, Version: version}
}

func newDelete(start, end int64) Operation {
	return Operation{Window: Window{start, end}, Kind: Delete, Outcome: Succeeded}
}

func newGet(start, end int64, valueID, version uint64) Operation {
	return Operation{Window: Window{start, end}, Kind: Get, Outcome: Succeeded, ValueID: valueID, Version: version}
}

func newMiss(start, end int64) Operation {
	return Operation{Window: Window{start, end}, Kind: Get, Outcome: NotFound}
}

func withOutcome(operation Operation, outcome Outcome) Operation {
	operation.Outcome = outcome
	return operation
}

// buildValidRun returns keys that share a tag, and a scan of two pages that ends inside the tag.
func buildValidRun() (History, *Scan) {
	history := History{
		"{t}a stable":      {newPut(1, 2, 10, 1)},
		"{t}b overwritten": {newPut(1, 2, 20, 2), newPut(3, 4, 21, 7)},
		"{t}c deleted":     {newPut(1, 2, 30, 3), newDelete(3, 4)},
		"{t}d concurrent":  {newPut(1, 2, 40, 4), newDelete(21, 22), newPut(23, 24, 41, 9), newPut(50, 51, 42, 10)},
		"{t}e unknown":     {newPut(1, 2, 50, 5), withOutcome(newPut(3, 4, 51, 0), Unknown)},
		"{t}f refused":     {withOutcome(newPut(1, 2, 60, 0), Rejected)},
	}
	bound := position.OfKey([]byte("{t}d"))
	return history, &Scan{Interval: position.All(), Pages: []Page{
		{Window{10, 11}, position.Interval{End: bound}, []Record{{"{t}a stable", 10, 1}, {"{t}b overwritten", 21, 7}}},
		{Window{20, 30}, position.Interval{Start: bound, End: position.End()}, []Record{{"{t}d concurrent", 41, 9}, {"{t}e unknown", 51, 8}}},
	}}
}

func TestCheckClassifiesAlteredScans(t *testing.T) {
	appendRecord := func(pageIndex int, record Record) func(*Scan) {
		return func(s *Scan) { s.Pages[pageIndex].Records = append(s.Pages[pageIndex].Records, record) }
	}
	cases := map[string]struct {
		alter    func(*Scan)
		expected []Rule
	}{
		"unaltered":                   {func(*Scan) {}, nil},
		"pages in another order":      {func(s *Scan) { slices.Reverse(s.Pages) }, nil},
		"concurrent delete":           {func(s *Scan) { s.Pages[1].Records = s.Pages[1].Records[1:] }, nil},
		"value before a concurrent":   {func(s *Scan) { s.Pages[1].Records[0] = Record{"{t}d concurrent", 40, 4} }, nil},
		"unknown put without effect":  {func(s *Scan) { s.Pages[1].Records[1] = Record{"{t}e unknown", 50, 5} }, nil},
		"partial scan":                {func(s *Scan) { s.Pages, s.IsPartial = s.Pages[1:], true }, nil},
		"keys only":                   {func(s *Scan) { s.KeysOnly, s.Pages[0].Records[0].ValueID = true, 0 }, nil},
		"omitted stable key":          {func(s *Scan) { s.Pages[0].Records = s.Pages[0].Records[1:] }, []Rule{Missed}},
		"omitted overwritten key":     {func(s *Scan) { s.Pages[1].Records = s.Pages[1].Records[:1] }, []Rule{Missed}},
		"repeated key":                {appendRecord(0, Record{"{t}b overwritten", 21, 7}), []Rule{Repeated}},
		"overwritten value":           {func(s *Scan) { s.Pages[0].Records[1] = Record{"{t}b overwritten", 20, 2} }, []Rule{Stale}},
		"deleted key":                 {appendRecord(0, Record{"{t}c deleted", 30, 3}), []Rule{Resurrected}},
		"deleted key without a value": {func(s *Scan) { s.KeysOnly = true; appendRecord(0, Record{Key: "{t}c deleted"})(s) }, []Rule{Resurrected}},
		"changed value":               {func(s *Scan) { s.Pages[0].Records[0].ValueID++ }, []Rule{Corrupt}},
		"changed version":             {func(s *Scan) { s.Pages[0].Records[0].Version++ }, []Rule{Corrupt}},
		"value of a later put":        {func(s *Scan) { s.Pages[1].Records[0] = Record{"{t}d concurrent", 42, 10} }, []Rule{Corrupt}},
		"value of a rejected put":     {appendRecord(1, Record{"{t}f refused", 60, 11}), []Rule{Corrupt}},
		"key that nobody wrote":       {appendRecord(1, Record{"{t}z", 1, 1}), []Rule{Corrupt}},
		"records out of order":        {func(s *Scan) { slices.Reverse(s.Pages[0].Records) }, []Rule{Misplaced}},
		"record without the prefix":   {func(s *Scan) { s.Prefix, s.Pages[1].Records = "{t}a", nil }, []Rule{Misplaced}},
		"first page lost":             {func(s *Scan) { s.Pages = s.Pages[1:] }, []Rule{NotTiled}},
		"early end":                   {func(s *Scan) { s.Pages = s.Pages[:1] }, []Rule{NotTiled}},
		"overlapping pages":           {func(s *Scan) { s.Pages[1].Interval.Start = position.OfKey([]byte("{t}cz")) }, []Rule{NotTiled}},
	}
	for name, testCase := range cases {
		t.Run(name, func(t *testing.T) {
			history, scan := buildValidRun()
			testCase.alter(scan)
			violations := Check(history, []Scan{*scan})
			assert.Equal(t, testCase.expected, listRules(violations), fmt.Sprint(violations))
		})
	}
}

func TestCheckOrdersPagesAgainstPointReads(t *testing.T) {
	history, scan := buildValidRun()
	history["{t}e unknown"] = append(history["{t}e unknown"], newGet(40, 41, 50, 5))
	assert.Equal(t, []Rule{NotLinearizable}, listRules(Check(history, []Scan{*scan})))
}

func TestCheckObservationOrdersOverlappingPutsByVersion(t *testing.T) {
	writes := []Operation{newPut(1, 5, 0, 1), newPut(2, 4, 1, 2)}
	assert.Nil(t, CheckObservation(writes, newGet(6, 7, 1, 2).ToObservation()))
	assert.Equal(t, Stale, CheckObservation(writes, newGet(6, 7, 0, 1).ToObservation()).Rule)
}

func listRules(violations []Violation) []Rule {
	var rules []Rule
	for _, violation := range violations {
		rules = append(rules, violation.Rule)
	}
	return rules
}
