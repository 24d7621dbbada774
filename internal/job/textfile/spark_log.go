package textfile

import (
	"fmt"
	"net/url"
	"path"
	"strings"
)

// Spark's streaming output has no _SUCCESS. Each file of this directory lists committed files, after a line with sparkLogVersion.
const (
	sparkLogDirectory = "_spark_metadata"
	sparkLogVersion   = "v1"
)

type sparkLogEntry struct {
	// URI is absolute, and so outdated once the directory is moved.
	URI    string `json:"path"`
	Action string `json:"action"`
}

func isSparkLog(filePath string) bool {
	return path.Base(path.Dir(filePath)) == sparkLogDirectory && !strings.HasPrefix(path.Base(filePath), ".")
}

func (l *directoryListing) readSparkLog(logPath string, index *manifestIndex) error {
	logDirectory := path.Dir(logPath)
	tableDirectory := path.Dir(logDirectory)
	depth, isKnown := index.streamed[tableDirectory]
	if !isKnown {
		for _, file := range l.files {
			if relativePath, isInTable := strings.CutPrefix(file.Path, tableDirectory+"/"); isInTable || tableDirectory == "." {
				depth = max(depth, strings.Count(relativePath, "/")+1)
				index.closed[path.Dir(file.Path)], index.finished[path.Dir(file.Path)] = logDirectory, true
			}
		}
		index.streamed[tableDirectory] = depth
	}
	entries, err := decodeDocuments[sparkLogEntry](l, logPath)
	for _, entry := range entries {
		uri, err := url.Parse(entry.URI)
		if err != nil {
			return fmt.Errorf("%s: %w", logPath, err)
		}
		// Only name=value directories lie between the table and its files. The table itself may have such a name, so its files bound their number.
		parts := strings.Split(uri.Path, "/")
		first := len(parts) - 1
		for first > 0 && len(parts)-first != depth && strings.Contains(parts[first-1], "=") {
			first--
		}
		if filePath := path.Join(tableDirectory, path.Join(parts[first:]...)); entry.Action == "delete" {
			index.removed[getListedPath(filePath)] = true
		} else {
			index.addFile(filePath, logPath)
		}
	}
	return err
}
