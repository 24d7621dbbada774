package simdisk

import (
	"maps"
	"path"
	"time"
)

const pageSize = 4096

type entries map[string]*inode

// inode is a directory or a file. Disk.mu guards it.
type inode struct {
	// versions holds a directory's entries as of its last sync, and then after each later change.
	versions []entries

	// cached is what reads of a file return, and stored what a power loss leaves. stored is never longer.
	cached, stored []byte
	dirtyPages     map[int]struct{}
	modTime        time.Time
}

func newDirectory() *inode { return &inode{versions: []entries{{}}, modTime: time.Now()} }

func newFile() *inode { return &inode{dirtyPages: map[int]struct{}{}, modTime: time.Now()} }

func (n *inode) isDirectory() bool { return len(n.versions) > 0 }

// getEntries returns nil for a file.
func (n *inode) getEntries() entries {
	if !n.isDirectory() {
		return nil
	}
	return n.versions[len(n.versions)-1]
}

// beginChange returns the entries for the caller to modify. The change is atomic in a power loss.
func (n *inode) beginChange() entries {
	n.versions = append(n.versions, maps.Clone(n.getEntries()))
	return n.getEntries()
}

func (n *inode) write(data []byte, offset int) {
	end := offset + len(data)
	n.cached, n.modTime = extendWithZeros(n.cached, end), time.Now()
	copy(n.cached[offset:], data)
	for page := offset / pageSize; page*pageSize < end; page++ {
		n.dirtyPages[page] = struct{}{}
	}
}

func (n *inode) sync() {
	if n.isDirectory() {
		n.versions = []entries{n.getEntries()}
		return
	}
	n.writeBack(func() bool { return true })
}

// writeBack marks every page clean, and stores each dirty one for which isStored returns true.
func (n *inode) writeBack(isStored func() bool) {
	for page := range n.dirtyPages {
		if isStored() {
			content := getPage(n.cached, page)
			n.stored = extendWithZeros(n.stored, page*pageSize+len(content))
			copy(getPage(n.stored, page), content)
		}
	}
	clear(n.dirtyPages)
}

func (n *inode) evictCleanPages() {
	for page := 0; page*pageSize < len(n.cached); page++ {
		if _, isDirty := n.dirtyPages[page]; !isDirty {
			clear(getPage(n.cached, page))
			copy(getPage(n.cached, page), getPage(n.stored, page))
		}
	}
}

func (n *inode) visitFiles(ownPath string, visit func(filePath string, file *inode)) {
	if !n.isDirectory() {
		visit(ownPath, n)
	}
	for name, child := range n.getEntries() {
		child.visitFiles(path.Join(ownPath, name), visit)
	}
}

func (n *inode) sumSizes() int64 {
	size := int64(len(n.cached))
	for _, child := range n.getEntries() {
		size += child.sumSizes()
	}
	return size
}

func getPage(content []byte, page int) []byte {
	return content[min(len(content), page*pageSize):min(len(content), (page+1)*pageSize)]
}

func extendWithZeros(content []byte, size int) []byte {
	return append(content, make([]byte, max(0, size-len(content)))...)
}
