package setting

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/telwick/telwick/internal/protocol/pb"
)

type mapSource map[string]string

func (s mapSource) GetSetting(name string) string { return s[name] }

func TestDefaultsAreValid(t *testing.T) {
	for _, definition := range List() {
		assert.NoError(t, Validate(definition.Name, definition.Default))
	}
}

func TestGetParsesTheValueOrTheDefault(t *testing.T) {
	source := mapSource{"balancer": "OFF", "split-size": "1.5 mib", "dead-after": "never"}
	assert.False(t, Balancer.Get(source))
	assert.Equal(t, int64(3<<19), SplitSize.Get(source))
	assert.Equal(t, 5*time.Minute, DeadAfter.Get(source))
	assert.Zero(t, SplitSize.Get(mapSource{}))
	assert.Equal(t, 2, MaxMoves.Get(source))
}

func TestValidateNamesTheCause(t *testing.T) {
	for _, test := range []struct{ name, value, expected string }{
		{"splitsize", "1MiB", "the settings are auto-recover-after, balancer,"},
		{"balancer", "", "expected on or off"},
		{"dead-after", "30", "such as 30s"},
		{"dead-after", "-5m", "at least 1s"},
		{"max-atomic-tag-size", "auto", "from 0 to 1TiB"},
		{"split-size", "0", "from 1KiB"},
		{"split-size", "9EiB", "to 1TiB"},
		{"max-moves-per-node", "0", "from 1 to 64"},
	} {
		err := Validate(test.name, test.value)
		assert.ErrorContains(t, err, test.expected)
		assert.True(t, pb.HasCode(err, pb.Code_CODE_INVALID_ARGUMENT), "%s=%s", test.name, test.value)
	}
}
