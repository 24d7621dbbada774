package auditjob

import (
	"bufio"
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"math"
	"time"

	"github.com/telwick/telwick/internal/encoding/jsonl"
	"github.com/telwick/telwick/internal/job/archive"
)

const reportFormatVersion = 1

// HoldCounts counts held keys. A key is counted only after it has been compared with the cluster.
type HoldCounts struct {
	Checked   int64 `json:"checked_count"`
	Missing   int64 `json:"missing_count"`
	Changed   int64 `json:"changed_count"`
	Rewritten int64 `json:"rewritten_count"`
	// ValuesCompared counts the present keys whose value was compared with the baseline.
	ValuesCompared int64 `json:"values_compared_count"`
}

func (c *HoldCounts) add(key *expectedKey) {
	c.Checked++
	if key.isValueKnown && key.finding != findingMissing {
		c.ValuesCompared++
	}
	switch key.finding {
	case findingMissing:
		c.Missing++
	case findingChanged:
		c.Changed++
	case findingRewritten:
		c.Rewritten++
	}
}

func (c *HoldCounts) countViolations() int64 { return c.Missing + c.Changed + c.Rewritten }

// writeFinding writes one line. The caller learns of an error when it flushes output.
func writeFinding(output *bufio.Writer, key string, result finding, holds []*Hold) {
	line := jsonl.AppendField(append(output.AvailableBuffer(), '{'), "key", []byte(key))
	line = appendHoldRows(fmt.Appendf(line, `,"finding":%q`, result), "holds", holds...)
	_, _ = output.Write(append(line, "}\n"...))
}

// appendHoldRows appends the member name, with the rows of holds that have other columns. It appends nothing if there are none.
func appendHoldRows(object []byte, name string, holds ...*Hold) []byte {
	startSize, lastLineNumber := len(object), int32(0)
	for _, hold := range holds {
		for _, row := range hold.rows {
			if row.Columns == "" || row.LineNumber == lastLineNumber { // One row can hold a key and its prefix.
				continue
			}
			object, lastLineNumber = append(object, ','), row.LineNumber
			if len(object) == startSize+1 {
				object = fmt.Appendf(object, "%q:[", name)
			}
			object = fmt.Appendf(object, `{"line":%d,"columns":%s}`, row.LineNumber, row.Columns)
		}
	}
	if len(object) > startSize {
		object = append(object, ']')
	}
	return object
}

// AuditReport is the evidence of one audit.
type AuditReport struct {
	FormatVersion int `json:"format_version"`
	// IsComplete is false if some held keys may not have been compared.
	IsComplete         bool            `json:"complete"`
	ClusterID          string          `json:"cluster_id"`
	Segment            string          `json:"segment,omitempty"`
	Cut                *archive.Cut    `json:"cut,omitempty"`
	StartTime          time.Time       `json:"start_time"`
	EndTime            time.Time       `json:"end_time"`
	HoldsSHA256        string          `json:"holds_sha256"`
	Baseline           *BaselineReport `json:"baseline"`
	CheckValues        bool            `json:"check_values"`
	CheckVersions      bool            `json:"check_versions"`
	HoldCount          int             `json:"hold_count"`
	UnmatchedHoldCount int64           `json:"unmatched_hold_count"`
	// NotEnforcedCount counts the listed holds that the cluster could enforce, and does not. They are findings if RequireEnforced.
	NotEnforcedCount int64 `json:"not_enforced_count"`
	RequireEnforced  bool  `json:"require_enforced"`
	// Totals counts each key once, however many holds it is under.
	Totals HoldCounts `json:"totals"`

	holds []*Hold
}

// BaselineReport identifies a baseline.
type BaselineReport struct {
	Location       string    `json:"location"`
	ManifestSHA256 string    `json:"manifest_sha256"`
	ClusterID      string    `json:"cluster_id"`
	StartTime      time.Time `json:"start_time"`
	EndTime        time.Time `json:"end_time"`
}

func newAuditReport(holdsSHA256 string, holds *HoldIndex, options AuditOptions) *AuditReport {
	report := &AuditReport{
		FormatVersion: reportFormatVersion, StartTime: time.Now().UTC(), HoldsSHA256: holdsSHA256,
		CheckValues: options.CheckValues, HoldCount: len(holds.InFileOrder), holds: holds.InFileOrder,
	}
	if !options.Segment.IsWhole() {
		report.Segment = options.Segment.String()
	}
	if export := options.Baseline; export != nil {
		report.Baseline = &BaselineReport{export.Store.String(), export.ManifestSHA256, export.ClusterID, export.StartTime, export.EndTime}
	}
	return report
}

// CountFindings returns the number of lines that the audit printed.
func (r *AuditReport) CountFindings() int64 {
	count := r.Totals.countViolations() + r.UnmatchedHoldCount
	if r.RequireEnforced {
		count += r.NotEnforcedCount
	}
	return count
}

// WriteJSON writes the report as one JSON object, with one finding or hold on each line of its arrays.
// findings holds the output of the audit.
func (r *AuditReport) WriteJSON(output io.Writer, findings io.Reader) error {
	summary, err := json.MarshalIndent(r, "", "  ")
	if err != nil {
		return err
	}
	buffered := bufio.NewWriter(output)
	fmt.Fprintf(buffered, "%s,\n  \"findings\": [", bytes.TrimSuffix(summary, []byte("\n}")))
	lines := bufio.NewScanner(findings)
	lines.Buffer(nil, math.MaxInt)
	for separator := ""; lines.Scan(); separator = "," {
		fmt.Fprintf(buffered, "%s\n    %s", separator, lines.Bytes())
	}
	if err := lines.Err(); err != nil {
		return err
	}
	fmt.Fprint(buffered, "\n  ],\n  \"holds\": [")
	separator := ""
	for _, hold := range r.holds {
		name := "key"
		if hold.isPrefix() {
			name = "prefix"
		}
		counts, err := json.Marshal(hold.counts)
		if err != nil {
			return err
		}
		fmt.Fprintf(buffered, "%s\n    {%s,\"line\":%d%s,\"status\":%q,%s", separator,
			jsonl.AppendField(nil, name, []byte(hold.GetKey())), hold.GetLineNumber(), appendHoldRows(nil, "rows", hold), r.getStatus(hold), counts[1:])
		separator = ","
	}
	fmt.Fprint(buffered, "\n  ]\n}\n")
	return buffered.Flush()
}

func (r *AuditReport) getStatus(hold *Hold) string {
	switch counts := hold.counts; {
	case counts.countViolations() > 0:
		return "violated"
	case !r.IsComplete:
		return "incomplete"
	case hold.IsUnmatched:
		return "unmatched"
	case hold.isUnenforced && r.RequireEnforced:
		return string(findingNotEnforced)
	case counts.Checked == 0:
		return "other_segment"
	case r.CheckValues && counts.ValuesCompared < counts.Checked:
		return "value_not_compared"
	}
	return "intact"
}
