package catalog

import (
	"context"
	"errors"
	"io/fs"
	"maps"
	"path/filepath"
	"slices"
	"strings"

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

// node is a directory to search.
type node struct {
	blob.Directory
	path string
	// isOutside reports that a symbolic link has led out of the root, and isLeaf that the search ends here.
	isOutside, isLeaf bool
}

// nodeContents is what a node holds. entry may be nil.
type nodeContents struct {
	entry           *Entry
	children, links []node
	// linkTargets holds the location that each symbolic link leads to, or into.
	linkTargets []string
}

// findEntries searches the whole tree of root. Of a symbolic link that leaves it, it searches the target and its children.
func findEntries(ctx context.Context, rootPath string, root blob.Directory) (entries []*Entry, err error) {
	isVisited, isLinkTarget := map[string]bool{}, map[string]bool{}
	isLinkedDirectory := map[string]bool{}
	var links []node
	for level := []node{{Directory: root, path: rootPath}}; len(level) > 0; {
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
			level, links = links, nil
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
			case errors.Is(err, fs.ErrNotExist) && !blob.IsURL(n.Location): // It was removed meanwhile. A removed prefix has an empty listing instead.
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

func readNode(ctx context.Context, n node) (contents nodeContents, err error) {
	summary, err := archive.Summarize(ctx, n.Store)
	if summary != nil {
		contents.entry = n.newEntry(*summary)
	}
	if err != nil || n.isLeaf {
		return contents, err
	}
	children, links, err := n.ListDirectories(ctx)
	delete(children, "lost+found") // Only root may read it, at the top of a file system.
	for _, name := range slices.Sorted(maps.Keys(children)) {
		child := node{Directory: children[name], isOutside: n.isOutside, isLeaf: n.isOutside, path: children[name].Location}
		if !blob.IsURL(child.Location) {
			child.path = joinPath(n.path, name)
		}
		contents.children = append(contents.children, child)
	}
	for _, link := range links {
		contents.linkTargets = append(contents.linkTargets, link.Target.Location)
		if !link.IsFile && !n.isOutside {
			contents.links = append(contents.links, node{Directory: link.Target, path: joinPath(n.path, link.Name), isOutside: true})
		}
	}
	return contents, err
}

// joinPath keeps a leading "./" and any "..", which filepath.Join would remove.
func joinPath(parent, name string) string {
	return strings.TrimRight(parent, string(filepath.Separator)) + string(filepath.Separator) + name
}
