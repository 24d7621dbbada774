package checker

import (
	"fmt"
	"slices"
	"strings"

	"github.com/telwick/telwick/position"
)

// Cut is one cut with the scans that have read it.
type Cut struct {
	// Window is that of the call that made the cut.
	Window
	// The windows of their pages do not matter.
	Scans []Scan
}

// ReduceCuts returns scans for Check that are valid only if each cut is consistent, and the keys on which two scans of one cut differ.
//
// A cut that holds write B must hold whatever was acknowledged or read before B was sent. So it is a read of
// every key that starts no earlier than its call and the latest put that it holds, and ends with its call.
func ReduceCuts(history History, cuts []Cut) (scans []Scan, violations []Violation) {
	for _, cut := range cuts {
		window := cut.Window
		for _, scan := range cut.Scans {
			window.Start = max(window.Start, findLatestPutStart(history, scan))
		}
		// A put that was sent after the call has ended is a violation of its own key.
		window.Start = min(window.Start, window.End)
		for index, scan := range cut.Scans {
			scan.Pages = slices.Clone(scan.Pages)
			for i := range scan.Pages {
				scan.Pages[i].Window = window
			}
			scans = append(scans, scan)
			for _, other := range cut.Scans[:index] {
				violations = slices.Concat(violations, findUnmatchedRecords(scan, other), findUnmatchedRecords(other, scan))
			}
		}
	}
	return scans, violations
}

func findLatestPutStart(history History, scan Scan) (start int64) {
	for _, page := range scan.Pages {
		for _, record := range page.Records {
			if index := findPut(history[record.Key], record.ValueID); index >= 0 && !scan.KeysOnly {
				start = max(start, history[record.Key][index].Start)
			}
		}
	}
	return start
}

// findUnmatchedRecords returns the records of scan that other covers and lacks.
func findUnmatchedRecords(scan, other Scan) (violations []Violation) {
	covered, versions := &position.Set{}, map[string]uint64{}
	for _, page := range other.Pages {
		covered.Add(page.Interval)
		for _, record := range page.Records {
			versions[record.Key] = record.Version
		}
	}
	for _, page := range scan.Pages {
		for _, record := range page.Records {
			if strings.HasPrefix(record.Key, other.Prefix) && covered.Contains(position.OfKey([]byte(record.Key))) && versions[record.Key] != record.Version {
				detail := fmt.Sprintf("%s has version %d, and %s of the same cut version %d", scan.Name, record.Version, other.Name, versions[record.Key])
				violations = append(violations, Violation{Rule: Corrupt, Key: record.Key, Detail: detail})
			}
		}
	}
	return violations
}
