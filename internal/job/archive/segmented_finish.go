package archive

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"regexp"

	"github.com/telwick/telwick/internal/job/blob"
	"github.com/telwick/telwick/internal/protocol/watermark"
	"github.com/telwick/telwick/position"
)

// The barrier is an empty file. Its name says that every pass is finished, and gives the ID of the catch-up
// that follows them, so that only one process has to read the manifests of all segments.
const barrierPrefix = segmentManifestPrefix + "barrier-"

var barrierName = regexp.MustCompile(`^` + barrierPrefix + `([0-9a-f]{16})$`)

func (s *Segmented) listManifestNames() []string {
	names := make([]string, s.header.SegmentCount)
	for index := range names {
		names[index] = formatSegmentManifestName(index)
	}
	return names
}

// Passes is the sum of the passes of all segments.
type Passes struct {
	manifest *Manifest
	// Watermarks holds what the segments have seen of the partitions.
	Watermarks *watermark.Set
	// CatchUpID changes if a pass is repeated.
	CatchUpID string
}

// ReadPasses requires that every pass is finished.
func (s *Segmented) ReadPasses(ctx context.Context) (*Passes, error) {
	names := s.listManifestNames()
	parts, err := readParts(ctx, s.store, "", names)
	if err != nil {
		return nil, err
	}
	header, endTime, watermarks := s.header, s.header.StartTime, &watermark.Set{}
	var files []File
	for index, part := range parts {
		if err := s.checkMember(names[index], part.Header); err != nil {
			return nil, err
		}
		watermarks.Append(part.Watermarks, s.getSegment(index).Interval())
		files = append(files, part.Files...)
		if part.StartTime.Before(header.StartTime) {
			header.StartTime = part.StartTime
		}
		if part.EndTime.After(endTime) {
			endTime = part.EndTime
		}
	}
	header.Watermarks = watermarks
	return &Passes{manifest: newManifest(header, files, endTime), Watermarks: watermarks, CatchUpID: computeCatchUpID(files)}, nil
}

// CreateBarrier lets the catch-ups after passes begin, and withdraws every other barrier.
func (s *Segmented) CreateBarrier(ctx context.Context, passes *Passes) error {
	ownName := barrierPrefix + passes.CatchUpID
	listing, err := s.store.ListPrefix(ctx, barrierPrefix)
	if err == nil {
		err = deleteFiles(ctx, s.store, listing, func(name string) bool { return barrierName.MatchString(name) && name != ownName })
	}
	if err == nil {
		err = blob.WriteFile(ctx, s.store, ownName, nil)
	}
	if errors.Is(err, fs.ErrExist) {
		return nil
	}
	return err
}

// OpenCatchUp returns the catch-up of the segment with index. catchUpID is that of Status.
func (s *Segmented) OpenCatchUp(ctx context.Context, catchUpID string, index int) (*CatchUp, error) {
	passes, err := readDocuments[Manifest](ctx, s.store, []string{formatSegmentManifestName(index)}, lineCatchUpVersion)
	if err != nil {
		return nil, err
	}
	return newCatchUp(newCatchUpStore(s.store, catchUpID), s.getSegment(index), passes[0]), nil
}

// BuildManifest requires that every catch-up after passes is finished.
func (s *Segmented) BuildManifest(ctx context.Context, passes *Passes) (*Manifest, error) {
	manifest := *passes.manifest
	store := newCatchUpStore(s.store, passes.CatchUpID)
	parts, err := readParts(ctx, store, store.prefix, s.listManifestNames())
	manifest.SetCatchUpFiles(store.listCatchUpFiles(parts))
	manifest.Watermarks = &watermark.Set{}
	for index, part := range parts {
		manifest.Watermarks.Append(cmp.Or(part.Watermarks, passes.Watermarks), s.getSegment(index).Interval())
		if part.EndTime.After(manifest.EndTime) {
			manifest.EndTime = part.EndTime
		}
	}
	return &manifest, err
}

// WriteManifest finishes the export with the result of BuildManifest. Several processes may call it at once.
func (s *Segmented) WriteManifest(ctx context.Context, manifest *Manifest) error {
	listing, err := manifest.checkFiles(ctx, s.store, position.All())
	if err != nil {
		return err
	}
	return manifest.writeWithCopy(ctx, s.store, listing)
}
