package textfile

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"os"
	"path"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
)

// hadoopPartName matches the names that Spark and MapReduce give to their files, but not part-00000.json.
var hadoopPartName = regexp.MustCompile(`^part-([mr]-\d{5,}|\d{5,}(-[0-9a-f]{8}-|-tid-|-(.*[-.])?c\d{3}|(\.gz|\.zst)?$))`)

// manifestIndex combines what the manifests of a directory list. Its paths are results of getListedPath.
type manifestIndex struct {
	added     map[string]listedFile
	removed   map[string]bool
	rowCounts map[string]*int64
	// closed maps each directory in which every file must be listed to one of its manifests.
	closed map[string]string
	// finished holds the directories with a marker of success.
	finished map[string]bool
	// streamed maps each directory with a log of Spark's streaming output to the most components in the path of a file below it, or 0.
	streamed map[string]int
}

// checkMetadata compares l.files with what their writer left beside them.
func (l *directoryListing) checkMetadata(ctx context.Context) error {
	index := &manifestIndex{
		added: map[string]listedFile{}, removed: map[string]bool{}, rowCounts: map[string]*int64{}, closed: map[string]string{}, finished: map[string]bool{},
		streamed: map[string]int{},
	}
	slices.Sort(l.metadataPaths)
	for _, metadataPath := range l.metadataPaths {
		if err := l.readMetadata(metadataPath, index); err != nil {
			return err
		}
	}
	l.files = slices.DeleteFunc(l.files, func(file DataFile) bool { return index.removed[getListedPath(file.Path)] })
	if err := l.checkListedFiles(index); err != nil {
		return err
	}
	if err := l.checkSuccessMarkers(index); err != nil {
		return err
	}
	var intact []DataFile
	for _, file := range l.files {
		err := VerifyHadoopChecksums(ctx, filepath.Join(l.directory, file.Path))
		if errors.Is(err, errChecksumMismatch) {
			err = l.reportDefect("%s: %w", file.Path, err)
		} else {
			file.ExpectedRowCount = index.rowCounts[getListedPath(file.Path)]
			intact = append(intact, file)
		}
		if err != nil {
			return err
		}
	}
	l.files = intact
	return nil
}

func (l *directoryListing) readMetadata(metadataPath string, index *manifestIndex) error {
	directory, name := path.Dir(metadataPath), path.Base(metadataPath)
	switch {
	case isSparkLog(metadataPath):
		return l.readSparkLog(metadataPath, index)
	case name == "_SUCCESS":
		index.finished[directory] = true
		return l.checkSuccessSummary(metadataPath)
	case name == "_started" || name == "manifest-summary.json":
		return l.requireFile(path.Join(directory, "manifest-files.json"), metadataPath)
	case strings.HasPrefix(name, "_started_"):
		return l.requireFile(path.Join(directory, strings.Replace(name, "_started_", "_committed_", 1)), metadataPath)
	case strings.HasPrefix(name, "_committed_"):
		index.finished[directory] = true
		return l.readCommit(metadataPath, index)
	case name == "manifest-files.json":
		return l.readDynamoDBManifest(metadataPath, index)
	case strings.HasPrefix(name, ".part-") && strings.HasSuffix(name, ".crc"):
		return l.requireFile(path.Join(directory, strings.TrimSuffix(name[1:], ".crc")), metadataPath)
	}
	return nil
}

// hasFile also accepts a gzip file that was decompressed in its directory.
func (l *directoryListing) hasFile(filePath string) (bool, error) {
	for _, candidate := range []string{filePath, getListedPath(filePath)} {
		if _, err := fs.Stat(l.root, candidate); !errors.Is(err, fs.ErrNotExist) {
			return err == nil, err
		}
	}
	return false, nil
}

func (l *directoryListing) requireFile(filePath, metadataPath string) error {
	if hasFile, err := l.hasFile(filePath); hasFile || err != nil {
		return err
	}
	return l.reportMissingFile(filePath, metadataPath)
}

func (l *directoryListing) reportMissingFile(filePath, metadataPath string) error {
	return l.reportDefect("the directory is incomplete: it has %s, but lacks %s", metadataPath, filePath)
}

// maxManifestSize bounds memory. It is that of about 300,000 files.
const maxManifestSize = 64 << 20

// decodeDocuments returns the JSON documents that follow each other in the file at manifestPath.
func decodeDocuments[Document commit | dynamoDBEntry | sparkLogEntry](l *directoryListing, manifestPath string) (documents []Document, err error) {
	file, err := l.root.Open(manifestPath)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	limited := &io.LimitedReader{R: file, N: maxManifestSize + 1}
	text := bufio.NewReader(limited)
	if isSparkLog(manifestPath) {
		if version, _ := text.ReadSlice('\n'); strings.TrimSpace(string(version)) != sparkLogVersion {
			return nil, l.reportDefect("%s is damaged: it does not start with %q", manifestPath, sparkLogVersion)
		}
	}
	for decoder := json.NewDecoder(text); ; {
		var document Document
		err := decoder.Decode(&document)
		switch {
		case limited.N == 0:
			return nil, fmt.Errorf("%s exceeds the limit of %d MiB", manifestPath, maxManifestSize>>20)
		case errors.Is(err, io.EOF):
			return documents, nil
		case err != nil:
			return documents, l.reportDefect("%s is damaged: %w", manifestPath, err)
		}
		documents = append(documents, document)
	}
}

// commit is the content of a _committed_ file of Databricks. A removed file stays until it is vacuumed.
type commit struct {
	Added   []string `json:"added"`
	Removed []string `json:"removed"`
}

func (l *directoryListing) readCommit(commitPath string, index *manifestIndex) error {
	commits, err := decodeDocuments[commit](l, commitPath)
	directory := path.Dir(commitPath)
	for _, c := range commits {
		if len(c.Added) > 0 {
			index.closed[directory] = commitPath
		}
		for _, name := range c.Added {
			index.addFile(path.Join(directory, name), commitPath)
		}
		for _, name := range c.Removed {
			index.removed[getListedPath(path.Join(directory, name))] = true
		}
	}
	return err
}

func (x *manifestIndex) addFile(filePath, manifestPath string) {
	x.added[getListedPath(filePath)] = listedFile{path: filePath, manifestPath: manifestPath}
}

type listedFile struct{ path, manifestPath string }

// dynamoDBEntry is a line of manifest-files.json, or all of manifest-summary.json.
type dynamoDBEntry struct {
	ItemCount  *int64 `json:"itemCount"`
	ObjectKey  string `json:"dataFileS3Key"`
	ExportType string `json:"exportType"`
}

func (l *directoryListing) readDynamoDBManifest(manifestPath string, index *manifestIndex) error {
	entries, err := decodeDocuments[dynamoDBEntry](l, manifestPath)
	if err != nil {
		return err
	}
	dataDirectory, summaryPath := path.Join(path.Dir(manifestPath), "data"), path.Join(path.Dir(manifestPath), "manifest-summary.json")
	index.closed[dataDirectory] = manifestPath
	var itemCount int64
	for _, entry := range entries {
		dataPath := path.Join(dataDirectory, path.Base(entry.ObjectKey))
		index.addFile(dataPath, manifestPath)
		index.rowCounts[getListedPath(dataPath)] = entry.ItemCount
		if entry.ItemCount != nil {
			itemCount += *entry.ItemCount
		}
	}
	summaries, err := decodeDocuments[dynamoDBEntry](l, summaryPath)
	if len(summaries) > 0 && summaries[0].ExportType == "INCREMENTAL_EXPORT" {
		return fmt.Errorf("%s describes an incremental export, %s", summaryPath, changeRecordAdvice)
	}
	if len(summaries) > 0 && summaries[0].ItemCount != nil && *summaries[0].ItemCount != itemCount {
		return l.reportDefect("%s states %d items, but %s lists %d", summaryPath, *summaries[0].ItemCount, manifestPath, itemCount)
	}
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

func (l *directoryListing) checkListedFiles(index *manifestIndex) error {
	for _, listedPath := range slices.Sorted(maps.Keys(index.added)) {
		if index.removed[listedPath] {
			continue
		}
		if err := l.requireFile(index.added[listedPath].path, index.added[listedPath].manifestPath); err != nil {
			return err
		}
	}
	for _, file := range l.files {
		manifestPath, isClosed := index.closed[path.Dir(file.Path)]
		if _, isListed := index.added[getListedPath(file.Path)]; isListed || !isClosed {
			continue
		}
		if err := l.reportDefect("%s is not listed in %s: remove it if another job or a failed task wrote it", file.Path, manifestPath); err != nil {
			return err
		}
	}
	return nil
}

// checkSuccessMarkers requires a marker for every file that Hadoop wrote, in its directory or in that of its table.
func (l *directoryListing) checkSuccessMarkers(index *manifestIndex) error {
	absoluteDirectory, err := filepath.Abs(l.directory)
	if err != nil {
		return err
	}
	for _, file := range l.files {
		directory, name := path.Dir(file.Path), path.Base(file.Path)
		_, hasChecksums := slices.BinarySearch(l.metadataPaths, path.Join(directory, getChecksumFileName(name)))
		isPart := hadoopPartName.MatchString(name) || (hasChecksums && strings.HasPrefix(name, "part-"))
		if !isPart || index.finished[directory] {
			continue
		}
		index.finished[directory] = true // Each directory is checked once.
		if hasSuccessMarker(absoluteDirectory, directory) {
			continue
		}
		if err := l.reportDefect("%s has no _SUCCESS beside it, so the job that wrote it may have failed", file.Path); err != nil {
			return err
		}
	}
	return nil
}

// hasSuccessMarker searches directory and its parents, beyond root only as long as they are name=value.
func hasSuccessMarker(root, directory string) bool {
	for current := filepath.Join(root, directory); ; current = filepath.Dir(current) {
		if _, err := os.Stat(filepath.Join(current, "_SUCCESS")); err == nil {
			return true
		}
		if len(current) <= len(root) && !strings.Contains(filepath.Base(current), "=") {
			return false
		}
	}
}
