package jobs

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/telwick/telwick/test/jobtest"
)

// splitChurn separates the keys that the injector writes, and checks their values.
func splitChurn(t *testing.T, records jobtest.RecordMap) (stable jobtest.RecordMap) {
	stable = jobtest.RecordMap{}
	for key, value := range records {
		if !strings.Contains(key, jobtest.ChurnMarker) {
			stable[key] = value
		} else {
			assert.True(t, strings.HasPrefix(value, key+"@"), "key %q has the value %q", key, value)
		}
	}
	return stable
}
