package auditjob

import (
	"context"
	"regexp"
	"slices"
	"strings"

	"github.com/telwick/telwick/internal/job"
	"github.com/telwick/telwick/internal/job/textfile"
	"github.com/telwick/telwick/internal/kvclient"
	"github.com/telwick/telwick/position"
)

var (
	// roundedNumber matches a long number as a spreadsheet saves it.
	roundedNumber = regexp.MustCompile(`^\d([.,]\d+)?[Ee]\+\d+$`)
	// placeholders are what databases, data frames and spreadsheets write for a missing value.
	placeholders = []string{"null", "none", "nan", "na", "n/a", "#n/a", "#ref!", "#value!", "#name?"}
)

// CheckLiteralHold refuses a hold that reads as a pattern, a rounded number or a missing value, unless it matches a record as it is written.
func CheckLiteralHold(ctx context.Context, cluster *kvclient.Client, hold textfile.Hold) error {
	var reading string
	switch {
	case strings.Contains(hold.Key, "*") || strings.HasSuffix(hold.Key, "%"):
		reading = "a pattern, but a hold has no wildcards: hold the text before the wildcard as a prefix"
	case strings.Contains(hold.Key, "+") && roundedNumber.MatchString(hold.Key):
		reading = "a number that a spreadsheet has rounded: format the column as text, and fill it again"
	case slices.ContainsFunc(placeholders, func(text string) bool { return strings.EqualFold(hold.Key, text) }):
		reading = "a missing value: complete the cell, or empty it"
	default:
		return nil
	}
	isMatched, err := hasHeldRecord(ctx, cluster, nil, hold)
	if err == nil && hold.IsPrefix {
		var key []byte
		key, err = job.FindFirstKey(ctx, cluster, position.OfPrefix([]byte(hold.Key)), []byte(hold.Key))
		isMatched = key != nil
	}
	if err != nil || isMatched {
		return err
	}
	return job.NewInputError("%.80q matches no record, and reads as %s", hold.Key, reading)
}
