package blob

import (
	"context"
	"io/fs"
	"os"
	"path"
	"time"
)

// ListChildren returns the locations of the directories or prefixes directly under location.
func ListChildren(ctx context.Context, location string, timeout time.Duration) (children []string, err error) {
	store, err := Open(ctx, location, timeout)
	if err != nil {
		return nil, err
	}
	var names []string
	switch store := store.(type) {
	case directory:
		names, err = store.listDirectories()
	case *bucket:
		_, names, err = store.listEntries(ctx, "")
	}
	for _, name := range names {
		child, err := Resolve(location, "./"+name)
		if err != nil {
			return nil, err
		}
		children = append(children, child)
	}
	return children, err
}

// GetName returns the last element of the path of location.
func GetName(location string) (string, error) {
	parsed, err := parseLocation(location)
	if err != nil {
		return "", err
	}
	return path.Base(parsed.Path), nil
}

func (d directory) listDirectories() (names []string, err error) {
	entries, err := os.ReadDir(string(d))
	for _, entry := range entries {
		if entry.Type()&(fs.ModeDir|fs.ModeSymlink) != 0 {
			names = append(names, entry.Name())
		}
	}
	return names, err
}
