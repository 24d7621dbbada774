package archive

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"time"

	"github.com/telwick/telwick/internal/job/blob"
	"github.com/telwick/telwick/internal/protocol/pb"
)

// baseSearch finds the bases of one chain by the digests of their manifests.
type baseSearch struct {
	timeout time.Duration
	// directories may be bases, or hold them.
	directories []string
	// acceptsCopy admits a base that has only the copy of its manifest.
	acceptsCopy bool
	// digests holds that of each location that was tried, so that a chain reads each other manifest once.
	digests map[string]string
	// outageErr is the first failure of object storage in the search for the current link.
	outageErr error
}

// openBases opens the chain below e, as far as it can. Each link holds the digest of the next, so there is no cycle.
func (s *baseSearch) openBases(ctx context.Context, e *Export) (err error) {
	s.digests = map[string]string{}
	if e.IsContinuous() {
		defer e.divideState()
	}
	for ; err == nil && e.IsIncremental(); e = e.base {
		if e.base, err = s.findBase(ctx, e); err == nil && !e.hasChecksum {
			err = e.checkMatchesBase()
		}
	}
	return err
}

// findBase tries a recorded location in another store last: a copy of a chain must not depend on the original.
func (s *baseSearch) findBase(ctx context.Context, e *Export) (*Export, error) {
	s.outageErr = nil
	recorded, err := blob.Resolve(e.location, e.Base.Location)
	if err != nil {
		return nil, err
	}
	isRemote := blob.IsURL(e.Base.Location) || filepath.IsAbs(e.Base.Location)
	likely, err := listLikelyLocations(e, recorded, isRemote)
	if err != nil {
		return nil, err
	}
	if base := s.selectBase(ctx, e.Base, likely); base != nil {
		return base, nil
	}
	parent, err := blob.Resolve(e.location, "..")
	if err != nil {
		return nil, err
	}
	siblings, err := blob.ListChildren(ctx, parent, s.timeout)
	s.recordOutage(err) // Other errors are ignored, because a reader need not be allowed to list the parent.
	if base := s.selectBase(ctx, e.Base, siblings); base != nil {
		return base, nil
	}
	for _, directory := range s.directories {
		children, err := blob.ListChildren(ctx, directory, s.timeout)
		if errors.Is(err, fs.ErrNotExist) {
			return nil, newRefusal("--base-dir: %v", err)
		} else if err != nil {
			return nil, fmt.Errorf("--base-dir: %w", err)
		}
		if base := s.selectBase(ctx, e.Base, append([]string{directory}, children...)); base != nil {
			return base, nil
		}
	}
	base, err := s.openCandidate(ctx, e.Base, recorded)
	switch {
	case err != nil && s.outageErr != nil:
		return nil, fmt.Errorf("search for the base of %s: %w", e.Store, s.outageErr)
	case pb.HasCode(err, pb.Code_CODE_INVALID_ARGUMENT):
		return nil, fmt.Errorf("%w: the base of %s: %s; --base-dir names another directory to search", errBrokenChain, e.Store, err.Error())
	case err == nil && isRemote:
		base.Notice = fmt.Sprintf("%s depends on its base at %s, which is in another store", e.Store, base.Store)
	}
	return base, err
}

// listLikelyLocations returns the sibling of e with the name of its base, and recorded unless it is remote.
func listLikelyLocations(e *Export, recorded string, isRemote bool) ([]string, error) {
	name, err := blob.GetName(recorded)
	if err != nil {
		return nil, err
	}
	sibling, err := blob.Resolve(e.location, "../"+name)
	if isRemote {
		return []string{sibling}, err
	}
	return []string{sibling, recorded}, err
}

// selectBase returns the candidate that link names, or nil. It skips a candidate that cannot be read.
func (s *baseSearch) selectBase(ctx context.Context, link BaseLink, candidates []string) *Export {
	for _, location := range candidates {
		digest, isKnown := s.digests[location]
		if isKnown && digest != link.ManifestSHA256 {
			continue
		}
		base, err := s.openCandidate(ctx, link, location)
		if err == nil {
			return base
		}
		if s.recordOutage(err) {
			delete(s.digests, location)
		}
	}
	return nil
}

// recordOutage reports whether err leaves it unknown if a location has the base.
func (s *baseSearch) recordOutage(err error) bool {
	isOutage := errors.Is(err, blob.ErrNoProgress)
	if isOutage && s.outageErr == nil {
		s.outageErr = err
	}
	return isOutage
}

func (s *baseSearch) openCandidate(ctx context.Context, link BaseLink, location string) (*Export, error) {
	s.digests[location] = ""
	store, err := openStore(ctx, location, s.timeout)
	if err != nil {
		return nil, err
	}
	base, err := readManifest(ctx, store)
	if err == nil {
		s.digests[location] = base.ManifestSHA256
	}
	if s.acceptsCopy && s.digests[location] != link.ManifestSHA256 {
		delete(s.digests, location) // Its copy may be the base of another link.
		if copied, copyErr := readManifestFile(ctx, store, formatManifestCopyName(link.ManifestSHA256)); copyErr == nil {
			base, err = copied, nil
		}
	}
	if err != nil {
		return nil, describeAbsence(store, err)
	}
	if base.ManifestSHA256 != link.ManifestSHA256 {
		return nil, newRefusal("the manifest of %s has the SHA-256 %s, expected %s", store, base.ManifestSHA256, link.ManifestSHA256)
	}
	if err := base.CheckComplete(); err != nil {
		return nil, err
	}
	base.location = trimManifestName(location)
	return base, nil
}
