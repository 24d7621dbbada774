package operations

import (
	"io/fs"
	"os"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// readTestBodies returns the source of each test and benchmark of the repository, by name.
func readTestBodies(t *testing.T, repository fs.FS) map[string]string {
	bodies, function := map[string]string{}, regexp.MustCompile(`(?m)^func ((?:Test|Benchmark)\w+)\(.*(?:\n+\t.*)*`)
	for _, root := range []string{"client", "cmd", "internal", "position", "test"} {
		require.NoError(t, fs.WalkDir(repository, root, func(path string, _ fs.DirEntry, err error) error {
			if err != nil || !strings.HasSuffix(path, "_test.go") {
				return err
			}
			source, err := fs.ReadFile(repository, path)
			for _, match := range function.FindAllStringSubmatch(string(source), -1) {
				bodies[match[1]] += match[0]
			}
			return err
		}))
	}
	return bodies
}

func TestDocumentedTestsExistAndKnownIssuesNameEveryExpectedFailure(t *testing.T) {
	t.Parallel()
	repository, testName := os.DirFS("../.."), regexp.MustCompile("`((?:Test|Benchmark)\\w+)`")
	bodies := readTestBodies(t, repository)
	listNames := func(page string) (names []string) {
		text, err := fs.ReadFile(repository, page)
		require.NoError(t, err)
		for _, match := range testName.FindAllStringSubmatch(string(text), -1) {
			names = append(names, match[1])
		}
		return names
	}
	for _, name := range listNames("docs/guarantees.md") {
		assert.NotEmpty(t, bodies[name], "docs/guarantees.md names %s, which does not exist", name)
	}
	var expectedNames []string
	for name, body := range bodies {
		if strings.Contains(body, "knownissue."+"ExpectFailure(") {
			expectedNames = append(expectedNames, name)
		}
	}
	assert.ElementsMatch(t, expectedNames, listNames("docs/known-issues.md"))
}
