package textfile

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"
	"regexp"
	"strings"

	"github.com/telwick/telwick/internal/protocol/pb"
)

// metadataName matches the files without rows that Spark, DynamoDB and file managers write.
var metadataName = regexp.MustCompile(`^\.|\.crc$|^(_SUCCESS|_(started|committed)(_\w+)?|manifest-(files|summary)\.(json|md5|checksum)|__MACOSX|Thumbs\.db|desktop\.ini)$`)

// DataFile is a text file in a directory.
type DataFile struct {
	// Path is relative to the directory.
	Path        string
	Size        int64
	PathColumns []PathColumn
	// ExpectedRowCount is nil unless a manifest states it.
	ExpectedRowCount *int64
}

// ListDataFiles returns the files under directory in lexical order, without those that hold metadata.
// It refuses a directory whose metadata shows that it is incomplete, or that has a file whose name
// isExportFile accepts.
func ListDataFiles(directory string, isExportFile func(name string) bool) ([]DataFile, error) {
	listing := &directoryListing{root: os.DirFS(directory), rowCounts: map[string]*int64{}}
	err := fs.WalkDir(listing.root, ".", func(filePath string, entry fs.DirEntry, err error) error {
		if err != nil || filePath == "." {
			return err
		}
		if isExportFile(entry.Name()) {
			return fmt.Errorf("%s belongs to a Telwick export: import the directory of one export", filePath)
		}
		return listing.addEntry(filePath, entry)
	})
	if err != nil {
		return nil, pb.Errorf(pb.Code_CODE_INVALID_ARGUMENT, "%v", err)
	}
	for i, file := range listing.files {
		listing.files[i].ExpectedRowCount = listing.rowCounts[file.Path]
	}
	return listing.files, nil
}

type directoryListing struct {
	root      fs.FS
	files     []DataFile
	rowCounts map[string]*int64
}

func (l *directoryListing) addEntry(filePath string, entry fs.DirEntry) error {
	name := entry.Name()
	switch isMetadata := metadataName.MatchString(name); {
	case name == "_temporary" || strings.HasPrefix(name, ".spark-staging"):
		return fmt.Errorf("%s shows that the job that writes the directory has not finished", filePath)
	case isMetadata && entry.IsDir():
		return fs.SkipDir
	case isMetadata:
		return l.checkMetadata(filePath)
	case entry.IsDir():
		return nil
	}
	info, err := fs.Stat(l.root, filePath)
	switch {
	case err != nil:
		return err
	case !info.Mode().IsRegular():
		return fmt.Errorf("%s is not a regular file", filePath)
	case info.Size() == 0 && (path.Ext(name) == ".gz" || path.Ext(name) == ".zst"):
		return fmt.Errorf("%s is truncated to 0 bytes", filePath)
	}
	columns, err := parsePathColumns(filePath)
	l.files = append(l.files, DataFile{Path: filePath, Size: info.Size(), PathColumns: columns})
	return err
}

func (l *directoryListing) checkMetadata(filePath string) error {
	directory, name := path.Split(filePath)
	switch {
	case name == "_started" || name == "manifest-summary.json":
		return l.requireFile(directory+"manifest-files.json", filePath)
	case strings.HasPrefix(name, "_started_"):
		return l.requireFile(directory+strings.Replace(name, "_started_", "_committed_", 1), filePath)
	case name == "manifest-files.json":
		return l.readDynamoDBManifest(filePath)
	case strings.HasPrefix(name, ".part-") && strings.HasSuffix(name, ".crc"):
		return l.requireFile(directory+strings.TrimSuffix(name[1:], ".crc"), filePath)
	}
	return nil
}

// requireFile also accepts a gzip file that was decompressed in its directory.
func (l *directoryListing) requireFile(filePath, metadataPath string) error {
	for _, candidate := range []string{filePath, strings.TrimSuffix(filePath, ".gz")} {
		if _, err := fs.Stat(l.root, candidate); !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return fmt.Errorf("the directory is incomplete: it has %s, but lacks %s", metadataPath, filePath)
}

func (l *directoryListing) readDynamoDBManifest(manifestPath string) error {
	file, err := l.root.Open(manifestPath)
	if err != nil {
		return err
	}
	defer file.Close()
	for decoder := json.NewDecoder(file); ; {
		var entry struct {
			ItemCount *int64 `json:"itemCount"`
			ObjectKey string `json:"dataFileS3Key"`
		}
		err := decoder.Decode(&entry)
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return fmt.Errorf("%s: %w", manifestPath, err)
		}
		dataPath := path.Join(path.Dir(manifestPath), "data", path.Base(entry.ObjectKey))
		if err := l.requireFile(dataPath, manifestPath); err != nil {
			return err
		}
		l.rowCounts[dataPath], l.rowCounts[strings.TrimSuffix(dataPath, ".gz")] = entry.ItemCount, entry.ItemCount
	}
}
