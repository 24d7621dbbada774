package job

import (
	"bufio"
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"time"

	"github.com/telwick/telwick/internal/encoding/jsonl"
)

const reportFormatVersion = 1

// HoldCounts counts held keys. A key is counted only after it has been compared with the cluster.
type HoldCounts struct {
	Checked int64 `json:"checked_count"`
	Missing int64 `json:"missing_count"`
	Changed int64 `json:"changed_count"`
	// ValuesCompared counts the present keys whose value was compared with the baseline.
	ValuesCompared int64 `json:"values_compared_count"`
}

func (c *HoldCounts) add(key *expectedKey) {
	c.Checked++
	if key.isMissing {
		c.Missing++
	} else if key.isValueKnown {
		c.ValuesCompared++
	}
	if key.isChanged {
		c.Changed++
	}
}

// AuditReport is the evidence of one audit.
type AuditReport struct {
	FormatVersion int `json:"format_version"`
	// IsComplete is false if some held keys may not have been compared.
	IsComplete         bool            `json:"complete"`
	ClusterID          string          `json:"cluster_id"`
	Segment            string          `json:"segment,omitempty"`
	StartTime          time.Time       `json:"start_time"`
	EndTime            time.Time       `json:"end_time"`
	HoldsSHA256        string          `json:"holds_sha256"`
	Baseline           *BaselineReport `json:"baseline"`
	CheckValues        bool            `json:"check_values"`
	HoldCount          int             `json:"hold_count"`
	UnmatchedHoldCount int64           `json:"unmatched_hold_count"`
	// Totals counts each key once, however many holds it is under.
	Totals HoldCounts `json:"totals"`

	holds []*hold
}

// BaselineReport identifies a baseline.
type BaselineReport struct {
	Location       string    `json:"location"`
	ManifestSHA256 string    `json:"manifest_sha256"`
	ClusterID      string    `json:"cluster_id"`
	StartTime      time.Time `json:"start_time"`
	EndTime        time.Time `json:"end_time"`
}

func newAuditReport(holdsSHA256 string, holds *holdIndex, options AuditOptions) *AuditReport {
	report := &AuditReport{
		FormatVersion: reportFormatVersion, StartTime: time.Now().UTC(), HoldsSHA256: holdsSHA256,
		CheckValues: options.CheckValues, HoldCount: len(holds.inFileOrder), holds: holds.inFileOrder,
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
	return r.Totals.Missing + r.Totals.Changed + r.UnmatchedHoldCount
}

// WriteJSON writes the report as one JSON object. It streams the "holds" array, one hold a line.
func (r *AuditReport) WriteJSON(output io.Writer) error {
	summary, err := json.MarshalIndent(r, "", "  ")
	if err != nil {
		return err
	}
	buffered := bufio.NewWriter(output)
	fmt.Fprintf(buffered, "%s,\n  \"holds\": [", bytes.TrimSuffix(summary, []byte("\n}")))
	separator := ""
	for _, hold := range r.holds {
		name := "key"
		if hold.isPrefix {
			name = "prefix"
		}
		counts, err := json.Marshal(hold.counts)
		if err != nil {
			return err
		}
		fmt.Fprintf(buffered, "%s\n    {%s,\"line\":%d,\"status\":%q,%s", separator,
			jsonl.AppendField(nil, name, []byte(hold.position.Key())), hold.lineNumber, r.getStatus(hold), counts[1:])
		separator = ","
	}
	fmt.Fprint(buffered, "\n  ]\n}\n")
	return buffered.Flush()
}

func (r *AuditReport) getStatus(hold *hold) string {
	switch counts := hold.counts; {
	case counts.Missing+counts.Changed > 0:
		return "violated"
	case !r.IsComplete && (hold.isPrefix || counts.Checked == 0):
		return "incomplete"
	case hold.isUnmatched:
		return "unmatched"
	case counts.Checked == 0:
		return "other_segment"
	case r.CheckValues && counts.ValuesCompared < counts.Checked:
		return "value_not_compared"
	}
	return "intact"
}
