package textfile

import (
	"context"
	"fmt"
	"io/fs"
	"os"
	"path"
	"regexp"
	"strings"

	"github.com/telwick/telwick/internal/protocol/pb"
)

// metadataName matches the files without rows that Spark, DynamoDB, file managers and file systems write.
var metadataName = regexp.MustCompile(
	`^\.|\.crc$|^(_SUCCESS|_(started|committed)(_\w+)?|manifest-(files|summary)\.(json|md5|checksum)|__MACOSX|Thumbs\.db|desktop\.ini|lost\+found)$`)

// unfinishedName matches what Hadoop, Spark, browsers and transfer tools remove or rename once they have written everything.
var unfinishedName = regexp.MustCompile(
	`^_temporary$|^\.spark-staging|^\.azDownload-|\._COPYING_$|(?i:\.(part|partial|filepart|(cr|op)?download|gstmp))$`)

// IsUnfinishedName reports whether name is that of a file which its writer has not completed.
func IsUnfinishedName(name string) bool { return unfinishedName.MatchString(name) }

// backupName matches the backup, autosave and lock files of editors, `sed -i` and `patch`. One group captures the original's name.
var backupName = regexp.MustCompile(`(?i)^(?:#(.+)#|~\$(.+)|(.+?)(?:\.~\d+~|~|\.(?:bak|backup|old|orig|swp|tmp|save(?:\.\d+)?))|(.+\.\w+)-e)$`)

// DataFile is a text file in a directory.
type DataFile struct {
	// Path is relative to the directory.
	Path        string
	Size        int64
	PathColumns []PathColumn
	// ExpectedRowCount is nil unless a manifest states it.
	ExpectedRowCount *int64
}

// ListOptions configures ListDataFiles.
type ListOptions struct {
	// IsExportFile recognizes the names for which the directory is refused.
	IsExportFile func(name string) bool
	// OnDefect is called with each sign that the directory does not hold exactly what its writer
	// wrote. Unless it returns an error, the listing goes on without the damaged and unfinished files.
	OnDefect func(error) error
	// OnBackup is called with each file that is skipped as the backup of another.
	OnBackup func(path, originalPath string)
}

// ListDataFiles returns the files under directory in lexical order, without those that hold metadata
// or that their writer has replaced. It checks them against the metadata.
func ListDataFiles(ctx context.Context, directory string, options ListOptions) ([]DataFile, error) {
	listing := &directoryListing{directory: directory, root: os.DirFS(directory), options: options}
	err := fs.WalkDir(listing.root, ".", func(filePath string, entry fs.DirEntry, err error) error {
		if err != nil || filePath == "." {
			return err
		}
		if options.IsExportFile(entry.Name()) {
			return fmt.Errorf("%s belongs to a Telwick export: import the directory of one export", filePath)
		}
		return listing.addEntry(filePath, entry)
	})
	if err == nil {
		err = listing.checkMetadata(ctx)
	}
	if err != nil && ctx.Err() == nil {
		return nil, pb.Errorf(pb.Code_CODE_INVALID_ARGUMENT, "%v", err)
	}
	return listing.files, err
}

type directoryListing struct {
	directory     string
	root          fs.FS
	options       ListOptions
	files         []DataFile
	metadataPaths []string
}

func (l *directoryListing) reportDefect(format string, arguments ...any) error {
	return l.options.OnDefect(fmt.Errorf(format, arguments...))
}

func (l *directoryListing) addEntry(filePath string, entry fs.DirEntry) error {
	name := entry.Name()
	if entry.IsDir() && strings.Contains(name, "=") && !strings.HasPrefix(name, ".") {
		return nil // The value of a partition may end like any file name.
	}
	isUnfinished, isMetadata := unfinishedName.MatchString(name), metadataName.MatchString(name) || isSparkLog(filePath)
	if isUnfinished {
		if err := l.reportDefect("%s shows that the job or transfer that writes the directory has not finished", filePath); err != nil {
			return err
		}
	}
	switch {
	case (isMetadata || isUnfinished) && entry.IsDir():
		return fs.SkipDir
	case isUnfinished || entry.IsDir():
		return nil
	case isMetadata:
		l.metadataPaths = append(l.metadataPaths, filePath)
		return nil
	case backupName.MatchString(name):
		return l.skipBackup(filePath)
	}
	info, err := fs.Stat(l.root, filePath)
	switch {
	case err != nil:
		return err
	case !info.Mode().IsRegular():
		return fmt.Errorf("%s is not a regular file", filePath)
	case info.Size() == 0 && (path.Ext(name) == ".gz" || path.Ext(name) == ".zst"):
		return l.reportDefect("%s is truncated to 0 bytes", filePath)
	}
	columns, err := parsePathColumns(filePath)
	l.files = append(l.files, DataFile{Path: filePath, Size: info.Size(), PathColumns: columns})
	return err
}

// skipBackup reports a defect if the original is absent, because filePath may then be the only copy of its rows.
func (l *directoryListing) skipBackup(filePath string) error {
	directory, name := path.Split(filePath)
	originalPath := directory + backupName.ReplaceAllString(name, "$1$2$3$4")
	_, err := fs.Stat(l.root, originalPath)
	if err != nil {
		return l.reportDefect("%s is named as a backup or temporary copy of %s, which is absent: rename or remove it", filePath, originalPath)
	}
	l.options.OnBackup(filePath, originalPath)
	return nil
}

// getListedPath returns the path by which a manifest knows a gzip file, also after its decompression.
func getListedPath(filePath string) string { return strings.TrimSuffix(filePath, ".gz") }
