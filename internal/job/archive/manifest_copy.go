package archive

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"regexp"

	"github.com/telwick/telwick/internal/job/blob"
)

// A copy is named after its content, so that two processes that finish one export never disagree about it.
const manifestCopyPrefix = "manifest-copy-"

var manifestCopyName = regexp.MustCompile(`^` + manifestCopyPrefix + `[0-9a-f]{16}\.json$`)

func computeDigest(content []byte) string { return fmt.Sprintf("%x", sha256.Sum256(content)) }

func formatManifestCopyName(digest string) string {
	return fmt.Sprintf("%s%.16s.json", manifestCopyPrefix, digest)
}

// writeManifestCopy stores the content of a manifest that is about to be written, unless readers would refuse it.
func writeManifestCopy(ctx context.Context, store blob.Store, content []byte) error {
	if err := checkDocumentSize(ManifestName, content); err != nil {
		return err
	}
	return createExclusively(ctx, store, formatManifestCopyName(computeDigest(content)), content)
}

// deleteRejectedCopy deletes the copy of content if another process has written a different manifest, because the listing of
// that process may have preceded the copy. A copy that remains only takes space.
func deleteRejectedCopy(ctx context.Context, store blob.Store, content []byte) {
	if written, err := readManifest(ctx, store); err == nil && written.ManifestSHA256 != computeDigest(content) {
		_ = store.Delete(ctx, formatManifestCopyName(computeDigest(content)))
	}
}

// readManifestCopy returns the export that the latest intact copy describes, or an error that wraps fs.ErrNotExist.
func readManifestCopy(ctx context.Context, store blob.Store) (latest *Export, err error) {
	listing, err := store.ListPrefix(ctx, manifestCopyPrefix)
	if err != nil {
		return nil, err
	}
	for name := range listing {
		export, err := readManifestFile(ctx, store, name)
		switch {
		case errors.Is(err, ErrCorrupt):
		case err != nil:
			return nil, err
		case formatManifestCopyName(export.ManifestSHA256) == name && (latest == nil || latest.EndTime.Before(export.EndTime)):
			latest = export
		}
	}
	if latest == nil {
		return nil, fs.ErrNotExist
	}
	return latest, nil
}
