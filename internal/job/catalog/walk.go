package catalog

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"maps"
	"path/filepath"
	"slices"
	"strings"
	"syscall"

	"golang.org/x/sync/errgroup"

	"github.com/telwick/telwick/internal/job/archive"
	"github.com/telwick/telwick/internal/job/blob"
)

const (
	// maxDirectoryCount bounds the time and the memory of a search.
	maxDirectoryCount = 100_000
	// maxConcurrentReads bounds the manifests that are in memory.
	maxConcurrentReads = 8
)

// skippedNames are the directories that only root may read, and those in which a file system shows its read-only snapshots.
var skippedNames = []string{"lost+found", ".snapshot", ".snapshots", ".snap", ".zfs", "#snapshot", "~snapshot"}

// node is a directory to search.
type node struct {
	blob.Directory
	path string
	// isOutside reports that a symbolic link has led out of the root, and isLeaf that the search ends here.
	isOutside, isLeaf bool
	// isReferenced reports that only a back reference has led here.
	isReferenced bool
	// firstName excludes the children and links whose names sort before it.
	firstName string
}

// nodeContents is what a node holds. entry may be nil.
type nodeContents struct {
	entry           *Entry
	children, links []node
	// linkTargets holds the location that each symbolic link leads to, or into.
	linkTargets []string
}

// findEntries searches the tree of root, and the directories in it that back references name. Of a symbolic link that
// leaves the tree, it searches the target and its children.
func findEntries(ctx context.Context, rootPath string, root blob.Directory, firstName string) (entries []*Entry, err error) {
	isVisited, isLinkTarget := map[string]bool{}, map[string]bool{}
	isLinkedDirectory := map[string]bool{}
	var links, dependents []node
	rootNode := node{Directory: root, path: rootPath, firstName: firstName}
	for level := []node{rootNode}; len(level) > 0; {
		level = slices.DeleteFunc(level, func(n node) bool {
			wasVisited := isVisited[n.Location]
			isVisited[n.Location] = true
			return wasVisited
		})
		if len(isVisited) > maxDirectoryCount {
			return nil, newRefusal("%s has over %d directories, which is the limit: name one that holds only exports", root, maxDirectoryCount)
		}
		results, err := readNodes(ctx, level)
		if err != nil {
			return nil, err
		}
		level = nil
		for _, result := range results {
			if result.entry != nil {
				entries = append(entries, result.entry)
				dependents = append(dependents, rootNode.locateDescendants(result.entry.dependents)...)
			}
			level, links = append(level, result.children...), append(links, result.links...)
			for _, link := range result.links {
				isLinkedDirectory[link.Location] = true
			}
			for _, location := range result.linkTargets {
				isLinkTarget[location] = true
			}
		}
		if len(level) == 0 { // The links come last, so that each export under the root has its own path.
			level, links, dependents = slices.Concat(links, dependents), nil, nil
		}
	}
	for _, entry := range entries {
		entry.isLinked = entry.isOutside || isLinkTarget[entry.directory.Location]
		// A link to the root or above it keeps nothing.
		for parent := filepath.Dir(entry.directory.Location); len(parent) > len(root.Location); parent = filepath.Dir(parent) {
			entry.isLinked = entry.isLinked || isLinkedDirectory[parent]
		}
	}
	return entries, nil
}

func readNodes(ctx context.Context, nodes []node) ([]nodeContents, error) {
	results := make([]nodeContents, len(nodes))
	reads, ctx := errgroup.WithContext(ctx)
	reads.SetLimit(maxConcurrentReads)
	for i, n := range nodes {
		reads.Go(func() (err error) {
			results[i], err = readNode(ctx, n)
			switch {
			case blob.IsAbsentPath(err) && !blob.IsURL(n.Location): // It was removed or replaced. A removed prefix has an empty listing instead.
			case n.isReferenced && (errors.Is(err, syscall.EINVAL) || errors.Is(err, syscall.ENAMETOOLONG)): // The reference is damaged.
			case errors.Is(err, fs.ErrPermission):
				results[i].entry = n.newEntry(archive.Summary{Problem: err, HasUnknownBase: true})
			default:
				return err
			}
			return nil
		})
	}
	return results, reads.Wait()
}

func (n node) newEntry(summary archive.Summary) *Entry {
	return &Entry{Summary: summary, Path: n.path, directory: n.Directory, isOutside: n.isOutside}
}

// newDescendant returns the node of directory, which is at the relative path below n.
func (n node) newDescendant(directory blob.Directory, path string) node {
	descendant := node{Directory: directory, isOutside: n.isOutside, isLeaf: n.isOutside, path: directory.Location}
	if !blob.IsURL(directory.Location) {
		descendant.path = joinPath(n.path, path)
	}
	return descendant
}

// locateDescendants omits the locations that are not below n.
func (n node) locateDescendants(locations []string) (descendants []node) {
	for _, location := range locations {
		path, err := blob.FindRelative(n.Location, location)
		if directory, isValid := n.OpenDescendant(path); err == nil && isValid && !blob.IsURL(path) {
			descendant := n.newDescendant(directory, path)
			descendant.isReferenced = true
			descendants = append(descendants, descendant)
		}
	}
	return descendants
}

func (n node) readEntry(ctx context.Context, files map[string]int64) (*Entry, error) {
	summary, err := archive.Summarize(ctx, n.Store, files)
	if summary == nil {
		return nil, err
	}
	entry := n.newEntry(*summary)
	if entry.dependents, err = archive.ReadDependents(ctx, n.Directory); err != nil && !errors.Is(err, blob.ErrNoProgress) {
		entry.Problem, err = cmp.Or(entry.Problem, err), nil
	}
	return entry, err
}

func readNode(ctx context.Context, n node) (contents nodeContents, err error) {
	listed, err := n.ReadContents(ctx)
	if err == nil {
		contents.entry, err = n.readEntry(ctx, listed.Files)
	}
	if err != nil || n.isLeaf {
		return contents, err
	}
	for _, name := range slices.Sorted(maps.Keys(listed.Children)) {
		if name >= n.firstName && !slices.Contains(skippedNames, name) {
			contents.children = append(contents.children, n.newDescendant(listed.Children[name], name))
		}
	}
	for _, link := range listed.Links {
		contents.linkTargets = append(contents.linkTargets, link.Target.Location)
		if !link.IsFile && !n.isOutside && link.Name >= n.firstName {
			contents.links = append(contents.links, node{Directory: link.Target, path: joinPath(n.path, link.Name), isOutside: true})
		}
	}
	return contents, err
}

// joinPath keeps a leading "./" and any "..", which filepath.Join would remove.
func joinPath(parent, name string) string {
	return strings.TrimRight(parent, string(filepath.Separator)) + string(filepath.Separator) + name
}
