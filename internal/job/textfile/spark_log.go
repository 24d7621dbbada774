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
	if !index.streamed[tableDirectory] {
		index.streamed[tableDirectory] = true
		for _, file := range l.files {
			if tableDirectory == "." || strings.HasPrefix(file.Path, tableDirectory+"/") {
				index.closed[path.Dir(file.Path)], index.finished[path.Dir(file.Path)] = logDirectory, true
			}
		}
	}
	entries, err := decodeDocuments[sparkLogEntry](l, logPath)
	for _, entry := range entries {
		uri, err := url.Parse(entry.URI)
		if err != nil {
			return fmt.Errorf("%s: %w", logPath, err)
		}
		// Only name=value directories lie between the table and its files.
		parts := strings.Split(uri.Path, "/")
		first := len(parts) - 1
		for first > 0 && strings.Contains(parts[first-1], "=") {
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
