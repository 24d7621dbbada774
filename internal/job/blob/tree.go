package blob

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
	"time"
)

// Directory is a directory or a prefix in a bucket, as a node of a tree. Its descendants share its connections.
type Directory struct {
	Store
	// Location is absolute, and has no symbolic link.
	Location string
}

// OpenDirectory is Open for the root of a tree.
func OpenDirectory(ctx context.Context, location string, timeout time.Duration) (Directory, error) {
	store, err := Open(ctx, location, timeout)
	if err != nil {
		return Directory{}, err
	}
	location, err = Resolve(location, ".")
	if !IsURL(location) {
		store = directory(location)
	}
	return Directory{Store: store, Location: location}, err
}

// IsAbsentPath reports whether err says that a local path leads to no file: it is missing, or passes through a file or a cycle of links.
func IsAbsentPath(err error) bool {
	return errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.ENOTDIR) || errors.Is(err, syscall.ELOOP)
}

// Link is a symbolic link.
type Link struct {
	Name string
	// Target is the directory that the link names, or that of the file that it names.
	Target Directory
	IsFile bool
}

// Contents is what a directory holds directly.
type Contents struct {
	// Files is the result of Store.List.
	Files    map[string]int64
	Children map[string]Directory
	// Links are the symbolic links whose targets exist.
	Links []Link
}

// ReadContents lists a prefix of a bucket once.
func (d Directory) ReadContents(ctx context.Context) (contents Contents, err error) {
	contents.Children = map[string]Directory{}
	if b, isBucket := d.Store.(*bucket); isBucket {
		var names []string
		contents.Files, names, err = b.listEntries(ctx, "")
		for _, name := range names {
			if child, isValid := d.OpenDescendant(name); isValid { // No URL names another prefix, so it holds no export.
				contents.Children[name] = child
			}
		}
		return contents, err
	}
	if contents.Files, err = d.List(ctx); err != nil {
		return contents, err
	}
	entries, err := os.ReadDir(d.Location)
	for _, entry := range entries {
		path := filepath.Join(d.Location, entry.Name())
		if entry.IsDir() {
			contents.Children[entry.Name()] = Directory{directory(path), path}
		} else if entry.Type()&fs.ModeSymlink != 0 {
			if link, err := readLink(path); err == nil {
				contents.Links = append(contents.Links, link)
			} else if !IsAbsentPath(err) {
				return contents, err
			}
		}
	}
	return contents, err
}

// OpenDescendant returns the directory at a clean relative path, unless that is not below d. It need not exist.
func (d Directory) OpenDescendant(path string) (descendant Directory, isValid bool) {
	location, err := Resolve(d.Location, "./"+path)
	if err != nil || path == "." || !filepath.IsLocal(path) {
		return Directory{}, false
	}
	if b, isBucket := d.Store.(*bucket); isBucket {
		return Directory{&bucket{client: b.client, retrier: b.retrier, name: b.name, prefix: b.prefix + path + "/"}, location}, true
	}
	return Directory{directory(location), location}, true
}

func readLink(path string) (Link, error) {
	info, err := os.Stat(path)
	if err != nil {
		return Link{}, err
	}
	target, err := filepath.EvalSymlinks(path)
	if !info.IsDir() {
		target = filepath.Dir(target)
	}
	return Link{Name: filepath.Base(path), Target: Directory{directory(target), target}, IsFile: !info.IsDir()}, err
}

// RemoveIfEmpty removes a directory without entries. A prefix ends with its last object.
func (d Directory) RemoveIfEmpty() error {
	if IsURL(d.Location) {
		return nil
	}
	err := syscall.Rmdir(d.Location)
	if err == nil || errors.Is(err, syscall.ENOTEMPTY) || errors.Is(err, syscall.EBUSY) { // EBUSY: a mount point.
		return nil
	}
	return ignoreNotExist(&fs.PathError{Op: "rmdir", Path: d.Location, Err: err})
}
