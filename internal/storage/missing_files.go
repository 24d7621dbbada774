package storage

import (
	"fmt"
	"slices"
	"time"
)

const (
	missingFileCheckInterval = 3 * time.Second
	// missingFileReportInterval lets a replica that no peer can rebuild serve its other records in between.
	missingFileReportInterval = 2 * time.Minute
)

// CheckBlockDirectory returns an error that wraps os.ErrNotExist if the directory of the block files is gone. Open creates it again.
func (e *Engine) CheckBlockDirectory() error {
	_, err := e.options.FS.Stat(e.options.FS.PathJoin(e.options.Directory, blockDirectory))
	return err
}

// reportMissingFiles calls OnCorruption for each segment whose file something else has deleted, if a check is due.
// An open handle keeps such a file readable, so its replica would count as intact until a restart.
func (m *maintainer) reportMissingFiles() {
	if time.Now().Before(m.nextFileCheckTime) {
		return
	}
	m.nextFileCheckTime = time.Now().Add(missingFileCheckInterval)
	// A file exists from before its first segment until after its last, so a segment must precede and outlast the listing.
	segments := slices.Concat(m.table.listKeyspace(KeyspaceSystem), m.table.listKeyspace(KeyspaceData))
	segments = slices.DeleteFunc(segments, func(s *segment) bool { return s.file == nil })
	if len(segments) == 0 {
		return
	}
	numbers, err := m.files.ListNumbers()
	if err != nil {
		return // The next check tries again.
	}
	for _, s := range segments {
		if _, exists := slices.BinarySearch(numbers, s.file.Number); !exists && slices.Contains(m.table.listSegments(s.span), s) {
			m.options.OnCorruption(s.span, fmt.Errorf("%w: block file %d is missing", ErrCorrupt, s.file.Number))
			m.nextFileCheckTime = time.Now().Add(missingFileReportInterval)
		}
	}
}
