package quarantine

import (
	"regexp"
	"strconv"
	"time"

	"github.com/telwick/telwick/internal/storage"
)

// keyListName matches a list of kept uncommitted writes. Its group is the Unix milliseconds of the recovery.
var keyListName = regexp.MustCompile(`^` + storage.UncommittedKeysPrefix + `(\d+)-partition-\d+\.keys(\.tmp)?$`)

// eraseKeyLists removes the lists of kept uncommitted writes that are due, since their keys may have been deleted.
func (e *Eraser) eraseKeyLists() error {
	fs, directory := e.Layout.FS, e.Layout.ReplicaDirectory
	names, err := listNames(fs, directory)
	var paths []string
	for _, name := range names {
		if match := keyListName.FindStringSubmatch(name); match != nil {
			if milliseconds, err := strconv.ParseInt(match[1], 10, 64); err == nil && e.isDue(time.UnixMilli(milliseconds)) {
				paths = append(paths, fs.PathJoin(directory, name))
			}
		}
	}
	if len(paths) == 0 {
		return err
	}
	return removePaths(fs, directory, paths...)
}
