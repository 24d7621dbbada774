package operations

import (
	"os"
	"path/filepath"
	"regexp"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestArchitectureNamesFunctionsThatExist(t *testing.T) {
	document, err := os.ReadFile("../../docs/architecture.md")
	require.NoError(t, err)
	references := regexp.MustCompile("`([\\w/]+\\.go)`((?:[:,] `\\w+`)*)").FindAllStringSubmatch(string(document), -1)
	require.NotEmpty(t, references)
	for _, reference := range references {
		source, err := os.ReadFile(filepath.Join("../../internal/replication", reference[1]))
		if err != nil {
			source, err = os.ReadFile(filepath.Join("../../internal", reference[1]))
		}
		require.NoError(t, err)
		for _, name := range regexp.MustCompile(`\w+`).FindAllString(reference[2], -1) {
			assert.True(t, regexp.MustCompile(`func (\(.*\) )?`+name+`\(`).Match(source), "%s has no function %s", reference[1], name)
		}
	}
}
