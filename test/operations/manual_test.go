package operations

import (
	"io/fs"
	"os"
	"path"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

var (
	codeBlockPattern   = regexp.MustCompile("(?s)```.*?```")
	codeSpanPattern    = regexp.MustCompile("`[^`\n]*`")
	linkPattern        = regexp.MustCompile(`\]\(([^)\s]+)\)`)
	headingPattern     = regexp.MustCompile(`(?m)^#+ (.+)`)
	punctuationPattern = regexp.MustCompile(`[^\pL\pN _-]`)
)

// listRepositoryFiles returns the paths that end with suffix, outside hidden and build directories.
// It needs no git history, so it also works in a release archive.
func listRepositoryFiles(t *testing.T, suffix string) (paths []string) {
	require.NoError(t, fs.WalkDir(os.DirFS(repository), ".", func(filePath string, entry fs.DirEntry, err error) error {
		if err != nil || filePath == "." {
			return err
		}
		if entry.IsDir() && (strings.HasPrefix(entry.Name(), ".") || filePath == "dist") {
			return fs.SkipDir
		}
		if strings.HasSuffix(filePath, suffix) {
			paths = append(paths, filePath)
		}
		return nil
	}))
	require.NotEmpty(t, paths)
	return paths
}

// readProse returns a Markdown page without its code blocks.
func readProse(t *testing.T, page string) string {
	return codeBlockPattern.ReplaceAllString(readRepositoryFile(t, page), "")
}

// listAnchors returns the URL fragments of a page's headings.
func listAnchors(t *testing.T, page string) (anchors []string) {
	for _, match := range headingPattern.FindAllStringSubmatch(readProse(t, page), -1) {
		anchors = append(anchors, strings.ReplaceAll(punctuationPattern.ReplaceAllString(strings.ToLower(match[1]), ""), " ", "-"))
	}
	return anchors
}

func TestRelativeLinksResolve(t *testing.T) {
	t.Parallel()
	for _, page := range listRepositoryFiles(t, ".md") {
		for _, match := range linkPattern.FindAllStringSubmatch(codeSpanPattern.ReplaceAllString(readProse(t, page), ""), -1) {
			link := match[1]
			if strings.Contains(link, "://") {
				continue
			}
			target := page
			relativePath, anchor, hasAnchor := strings.Cut(link, "#")
			if relativePath != "" {
				target = path.Join(path.Dir(page), relativePath)
			}
			_, err := fs.Stat(os.DirFS(repository), target)
			if assert.NoError(t, err, "%s links to %s", page, link) && hasAnchor {
				assert.Contains(t, listAnchors(t, target), anchor, "%s links to %s", page, link)
			}
		}
	}
}

func TestTroubleshootingPageHasAnActionForEveryAlert(t *testing.T) {
	t.Parallel()
	alertPattern := regexp.MustCompile(`Telwick[A-Z]\w+`)
	expectedNames := alertPattern.FindAllString(readRepositoryFile(t, "deploy/alerts.yml"), -1)
	require.NotEmpty(t, expectedNames)
	require.ElementsMatch(t, expectedNames, alertPattern.FindAllString(readRepositoryFile(t, "docs/troubleshooting.md"), -1))
}

func TestGuaranteesNameExistingTests(t *testing.T) {
	t.Parallel()
	isDefined, definitionPattern := map[string]bool{}, regexp.MustCompile(`\nfunc (\w+)\(`)
	for _, filePath := range listRepositoryFiles(t, "_test.go") {
		for _, match := range definitionPattern.FindAllStringSubmatch(readRepositoryFile(t, filePath), -1) {
			isDefined[match[1]] = true
		}
	}
	names := regexp.MustCompile(`(Test|Benchmark)[A-Z]\w+`).FindAllString(readRepositoryFile(t, "docs/guarantees.md"), -1)
	require.NotEmpty(t, names)
	for _, name := range names {
		assert.True(t, isDefined[name], "no test file defines %s", name)
	}
}

func TestJournalIndexListsEveryDecisionWithItsState(t *testing.T) {
	t.Parallel()
	statePattern := regexp.MustCompile(`\*\*(Partly s|S)uperseded\*\*`)
	index := readRepositoryFile(t, "journal/README.md")
	entries, err := fs.Glob(os.DirFS(repository), "journal/decisions/*.md")
	require.NoError(t, err)
	require.NotEmpty(t, entries)
	for _, entry := range entries {
		line := regexp.MustCompile(`(?m)^- \[[^]]+\]\(decisions/` + regexp.QuoteMeta(path.Base(entry)) + `\).*`).FindString(index)
		if assert.NotEmpty(t, line, "journal/README.md has no line for %s", entry) {
			assert.Equal(t, statePattern.FindString(readRepositoryFile(t, entry)), statePattern.FindString(line), "the state of %s in journal/README.md", entry)
		}
	}
}

func TestPythonPackageHasTheVersionOfTheNewestRelease(t *testing.T) {
	t.Parallel()
	match := regexp.MustCompile(`(?m)^## (\d+\.\d+\.\d+)`).FindStringSubmatch(readRepositoryFile(t, "CHANGELOG.md"))
	require.NotNil(t, match)
	require.Contains(t, readRepositoryFile(t, "python/pyproject.toml"), "\nversion = \""+match[1]+"\"\n")
}
