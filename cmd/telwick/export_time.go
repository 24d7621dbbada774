package main

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/telwick/telwick/internal/job/archive"
)

const (
	timeFlag         = "at"
	inconsistentFlag = "allow-inconsistent"
)

// timeValue is a flag that holds a time in RFC 3339.
type timeValue struct{ time time.Time }

// Set also accepts the lower case and the space that RFC 3339 permits. A time without an offset would be ambiguous.
func (v *timeValue) Set(text string) (err error) {
	v.time, err = time.Parse(time.RFC3339, strings.Replace(strings.ToUpper(strings.TrimSpace(text)), " ", "T", 1))
	if err != nil {
		return errors.New("expected a time in RFC 3339, with seconds and an offset, such as 2031-03-04T11:59:00Z or 2031-03-04T12:59:00+01:00")
	}
	return nil
}

func (v *timeValue) String() string {
	if v.time.IsZero() {
		return ""
	}
	return archive.FormatTime(v.time)
}

func (*timeValue) Type() string { return "TIME" }

// addTimeFlag adds --at and --allow-inconsistent, which openExport applies.
func addTimeFlag(command *cobra.Command) {
	command.Flags().Var(new(timeValue), timeFlag, "read a continuous backup as of this time, in RFC 3339 (default the latest state)")
	command.Flags().Bool(inconsistentFlag, false, "accept a state of a continuous backup that is not a cut, where that is the newest")
}

// refuseTimeFlag returns an error if --at was given. reason says why it does not apply.
func refuseTimeFlag(command *cobra.Command, reason string) error {
	if !command.Flags().Changed(timeFlag) {
		return nil
	}
	return withExitCode(exitInvalid, fmt.Errorf("--at applies to a continuous backup, and %s", reason))
}

func getRequestedTime(command *cobra.Command) time.Time {
	return command.Flags().Lookup(timeFlag).Value.(*timeValue).time
}

func allowsInconsistent(command *cobra.Command) bool {
	isAllowed, _ := command.Flags().GetBool(inconsistentFlag) // A command without the flag allows nothing.
	return isAllowed
}

// selectState returns export as of --at, and prints what a state of a continuous backup holds.
func selectState(command *cobra.Command, export *archive.Export) (_ *archive.Export, err error) {
	// One side of a diff may be an ordinary export.
	if command.Flags().Changed(timeFlag) && (export.IsContinuous() || command.Name() != "diff") {
		export, err = export.At(command.Context(), getRequestedTime(command))
		if err != nil {
			return nil, err
		}
	}
	switch {
	case command.Flags().Lookup(timeFlag) == nil: // export is a base, which a continuous backup cannot be.
	case allowsInconsistent(command):
		export = export.PreferNewest()
	default:
		// An import or a merge may resume an earlier state, so it checks the one that it reads.
		if err := export.CheckCut(command.Context()); err != nil && !slices.Contains([]string{"import", "merge"}, command.Name()) {
			return nil, err
		} else if err != nil {
			return export, nil //nolint:nilerr // The job repeats the check.
		}
	}
	if description := export.DescribeState(); description != "" {
		command.PrintErrln(description)
	}
	return export, nil
}
