package main

import (
	"fmt"
	"math"
	"slices"
	"strconv"

	"github.com/spf13/cobra"

	"github.com/telwick/telwick/internal/job/textfile"
)

// addDialectFlags adds the flags that the refusals of an ambiguous CSV file name.
func addDialectFlags(command *cobra.Command, dialect *textfile.Dialect) {
	command.Flags().Var(positiveValue[int]{&dialect.HeaderLine, math.MaxInt32, "N", strconv.Atoi}, "header-line",
		"CSV: the header is on this line, and the lines above it are no rows")
	command.Flags().Func("quoting", "CSV: `MODE` is standard, backslash as by Spark, escaped as by PostgreSQL and MySQL, or none (default standard, unless that is ambiguous)",
		newChoiceSetter(&dialect.Quoting, textfile.QuotingStandard, textfile.QuotingBackslash, textfile.QuotingEscaped, textfile.QuotingNone))
	command.Flags().Func("repeated-headers", "CSV: `ACTION` for a row that equals the header, skip or keep (default refuse it)",
		newChoiceSetter(&dialect.RepeatedHeaders, textfile.RepeatedHeadersSkip, textfile.RepeatedHeadersKeep))
}

func newChoiceSetter[Choice ~string](target *Choice, choices ...Choice) func(string) error {
	return func(text string) error {
		*target = Choice(text)
		if !slices.Contains(choices, *target) {
			return fmt.Errorf("expected one of %q", choices)
		}
		return nil
	}
}
