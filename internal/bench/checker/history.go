// Package checker compares what clients received with the promises of the store.
//
// A page is a read of every key in its interval, including the keys that it omits. Check therefore
// reduces scans to one observation per key, classifies each against the key's writes, and then
// searches for a linearization of each key's operations. Callers with too many records to keep use
// CheckTiling, CheckObservation and CheckLinearizability directly.
package checker

import (
	"fmt"
	"math"

	"github.com/zeebo/xxh3"

	"github.com/telwick/telwick/position"
)

// Window is the time between a request and its response, in any unit, from one clock. A counter
// that is incremented for every reading is a valid clock. Windows that share a time overlap.
type Window struct{ Start, End int64 }

// Kind is the type of an operation.
type Kind uint8

// The kinds of operation.
const (
	Get Kind = iota
	Put
	Delete
)

// Outcome is what the client learned about an operation.
type Outcome uint8

// The outcomes of an operation.
const (
	// Unknown is a write that may take effect once at any time after Start, or a failed Get.
	Unknown Outcome = iota
	// Succeeded is an acknowledged write, or a Get that returned a value.
	Succeeded
	// NotFound is a Get of an absent key.
	NotFound
	// ConditionFailed is a write whose IfAbsent or IfVersion did not hold.
	ConditionFailed
	// Rejected is a write that certainly had no effect.
	Rejected
)

// Operation is one client call on one key, with all its retries.
type Operation struct {
	Window
	Kind     Kind
	Outcome  Outcome
	IfAbsent bool
	// IfVersion is the version that a write requires, or 0.
	IfVersion uint64
	// ValueID identifies the value written or read. No two puts of a key may share one.
	ValueID uint64
	// Version is the version that a Put or Get returned, or 0 if the call returns none.
	Version uint64
}

// History holds the operations on each key, in any order. Every key is absent at first.
type History map[string][]Operation

// Record is one record of a page.
type Record struct {
	Key              string
	ValueID, Version uint64
}

// Page is one delivered page.
type Page struct {
	Window
	Interval position.Interval
	Records  []Record
}

// Scan is one job's pass over Interval.
type Scan struct {
	Name     string
	Interval position.Interval
	Prefix   string
	KeysOnly bool
	// IsPartial marks a scan that never reported its end, whose pages may leave gaps.
	IsPartial bool
	// Pages may be in any order.
	Pages []Page
}

// Rule names a promise that a history can violate.
type Rule string

// The rules, named after their violations.
const (
	// Missed is an omitted key that was present during the whole request.
	Missed Rule = "missed"
	// Repeated is a key that one scan returned twice.
	Repeated Rule = "repeated"
	// Stale is a value that was overwritten before the request.
	Stale Rule = "stale"
	// Resurrected is a value that was deleted before the request.
	Resurrected Rule = "resurrected"
	// Corrupt is a record that no earlier write produced, or whose version is not the write's.
	Corrupt Rule = "damaged"
	// Misplaced is a record that is out of order, outside its page or without the scan's prefix.
	Misplaced Rule = "misplaced"
	// NotTiled is a gap or an overlap between pages, or a page that does not advance.
	NotTiled Rule = "not_tiled"
	// NotLinearizable is a key whose operations have no valid order.
	NotLinearizable Rule = "not_linearizable"
	// Undecided is a key for which the search for an order timed out.
	Undecided Rule = "undecided"
)

// ListRules returns every rule.
func ListRules() []Rule {
	return []Rule{Missed, Repeated, Stale, Resurrected, Corrupt, Misplaced, NotTiled, NotLinearizable, Undecided}
}

// Violation is one failed check.
type Violation struct {
	Rule   Rule   `json:"rule"`
	Key    string `json:"key,omitempty"`
	Detail string `json:"detail"`
}

// String formats the violation for test failures and reports.
func (v Violation) String() string { return fmt.Sprintf("%s: key %q: %s", v.Rule, v.Key, v.Detail) }

// HashValue returns a ValueID for value.
func HashValue(value []byte) uint64 { return xxh3.Hash(value) }

// String formats the operation for violation details.
func (o Operation) String() string {
	kind := [...]string{"get", "put", "delete"}[o.Kind]
	outcome := [...]string{"unknown", "succeeded", "not found", "condition failed", "rejected"}[o.Outcome]
	text := fmt.Sprintf("%s value %d version %d in [%d, %d] %s", kind, o.ValueID, o.Version, o.Start, o.End, outcome)
	if o.isConditional() {
		text += fmt.Sprintf(" (if absent %t, if version %d)", o.IfAbsent, o.IfVersion)
	}
	return text
}

func (o *Operation) isConditional() bool { return o.IfAbsent || o.IfVersion != 0 }

func (o *Operation) mayTakeEffect() bool { return o.Outcome == Succeeded || o.Outcome == Unknown }

func (o *Operation) isAppliedWrite() bool { return o.Kind != Get && o.Outcome == Succeeded }

func (o *Operation) isVersionedPut() bool {
	return o.Kind == Put && o.Outcome == Succeeded && o.Version != 0
}

// getLatestEffectTime returns the last time at which the operation can have taken effect.
func (o *Operation) getLatestEffectTime() int64 {
	if o.Outcome == Unknown {
		return math.MaxInt64
	}
	return o.End
}
