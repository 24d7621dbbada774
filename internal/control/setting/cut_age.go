package setting

import (
	"strings"
	"time"
)

// GetMaxCutAge returns the setting max-cut-age, within the share of purge-after that cuts may take.
func GetMaxCutAge(source Source) time.Duration {
	purgeAfter := PurgeAfter.Get(source)
	if age := MaxCutAge.Get(source); age > 0 {
		return min(age, purgeAfter/2)
	}
	return purgeAfter / 3
}

// GetStorePurgeAfter returns the part of purge-after that is left for a store: a cut that is made just
// before the store purges a value keeps that value's file.
func GetStorePurgeAfter(source Source) time.Duration {
	return PurgeAfter.Get(source) - GetMaxCutAge(source)
}

// parseCutAge returns 0 for auto.
func parseCutAge(text string) (time.Duration, error) {
	if strings.EqualFold(text, "auto") {
		return 0, nil
	}
	return parseDuration(text)
}
