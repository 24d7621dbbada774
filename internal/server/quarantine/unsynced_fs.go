package quarantine

import "github.com/cockroachdb/pebble/v2/vfs"

// unsyncedFS omits the syncs of the work directory, whose content no crash has to keep. They would delay those of the log.
type unsyncedFS struct{ vfs.FS }

type unsyncedFile struct{ vfs.File }

func omitSyncs(file vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	return unsyncedFile{file}, nil
}

func (fs unsyncedFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return omitSyncs(fs.FS.Create(name, category))
}

func (fs unsyncedFS) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	return omitSyncs(fs.FS.OpenReadWrite(name, category, options...))
}

func (fs unsyncedFS) OpenDir(name string) (vfs.File, error) { return omitSyncs(fs.FS.OpenDir(name)) }

func (unsyncedFile) Sync() error     { return nil }
func (unsyncedFile) SyncData() error { return nil }
