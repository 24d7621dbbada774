package storage

import (
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// absorbingFS keeps write errors of Pebble's manifest, markers and directory from Pebble, which
// would panic or retry them in a busy loop, even inside pebble.Open. Such an error fails the engine
// instead. From then on nothing reaches the disk, so it stays as a crash would have left it.
type absorbingFS struct {
	vfs.FS
	engine *Engine
}

// absorb runs change unless the engine has failed, and fails the engine if change does.
func (e *Engine) absorb(change func() error) error {
	if e.health.failure.Load() == nil {
		if err := change(); err != nil {
			e.fail(err)
		}
	}
	return nil
}

func isTablePath(path string) bool { return strings.HasSuffix(path, ".sst") }

func (fs absorbingFS) Create(name string, category vfs.DiskWriteCategory) (file vfs.File, err error) {
	if isTablePath(name) {
		return fs.FS.Create(name, category)
	}
	_ = fs.engine.absorb(func() error {
		file, err = fs.FS.Create(name, category)
		return err
	})
	if file == nil || err != nil {
		file = vfs.NewMemFile(nil)
	}
	return absorbingFile{fs.engine.databaseDirectory.WrapCreatedFile(name, file), fs.engine}, nil
}

func (fs absorbingFS) OpenDir(name string) (vfs.File, error) {
	directory, err := fs.FS.OpenDir(name)
	if err != nil {
		return nil, err
	}
	return absorbingFile{directory, fs.engine}, nil
}

type absorbingFile struct {
	vfs.File
	engine *Engine
}

func (f absorbingFile) Write(p []byte) (int, error) {
	return len(p), f.engine.absorb(func() error {
		_, err := f.File.Write(p)
		return err
	})
}

func (f absorbingFile) Sync() error     { return f.engine.absorb(f.File.Sync) }
func (f absorbingFile) SyncData() error { return f.engine.absorb(f.File.SyncData) }
