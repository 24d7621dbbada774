package archive

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/telwick/telwick/internal/job/blob"
)

// checksumField is the last field of a document, and covers every byte before it. Releases up to 0.4.0 neither write nor
// read it, so a document without it is compared with the other files of its export instead.
const checksumField = `"document_checksum":`

// encodeDocument returns the stored form of a document that is not a manifest.
func encodeDocument[Document Header | checkpoint | updatePlan | roundsDocument](document Document) []byte {
	content, _ := json.Marshal(document) // No field can fail.
	return appendChecksum(append(bytes.TrimSuffix(content, []byte("}")), ','))
}

// encode returns the stored form of m.
func (m *Manifest) encode() []byte {
	content, _ := json.MarshalIndent(m, "", "  ") // No field can fail.
	return appendChecksum(append(bytes.TrimSuffix(content, []byte("\n}")), ",\n  "...))
}

// appendChecksum ends an open JSON object with the checksumField.
func appendChecksum(fields []byte) []byte {
	return fmt.Appendf(fields, "%s\"xxh128:%x\"}\n", checksumField, xxh3.Hash128(fields).Bytes())
}

func hasChecksum(content []byte) bool { return bytes.Contains(content, []byte(checksumField)) }

// checkChecksum accepts a document without one.
func checkChecksum(name string, content []byte) error {
	offset := bytes.LastIndex(content, []byte(checksumField))
	if offset >= 0 && !bytes.Equal(bytes.TrimSpace(appendChecksum(slices.Clip(content[:offset]))), bytes.TrimSpace(content)) {
		return newCorruptionError(name, "checksum mismatch")
	}
	return nil
}

// checkManifestDigest compares a manifest without a checksum with the name of its copy, if store has one.
func checkManifestDigest(ctx context.Context, store blob.Store, digest string) error {
	copies, err := store.ListPrefix(ctx, manifestCopyPrefix)
	if _, isPresent := copies[formatManifestCopyName(digest)]; isPresent || err != nil {
		return err
	}
	for name := range copies {
		if manifestCopyName.MatchString(name) {
			return newCorruptionError(ManifestName, "its content differs from that of %s", name)
		}
	}
	return nil
}

// checkSegmentCount refuses a header without a checksum if the backup has a segment beyond its count.
// Too high a count leaves a segment without rounds, and so the backup without a state.
func (c *Continuous) checkSegmentCount(ctx context.Context) error {
	if c.hasChecksum {
		return nil
	}
	name := c.getLog(c.getSegmentCount()).formatRoundName(0)
	_, err := readDocument(ctx, c.Store, name)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	return newCorruptionError(ContinuousName, "segment_count is %d, but %s exists", c.SegmentCount, name)
}

// checkMatchesBase refuses a header that differs from its base in a field which every writer takes from there.
func (e *Export) checkMatchesBase() error {
	if e.ClusterID == "" || e.IsOutline || e.base.IsOutline || (e.ClusterID == e.base.ClusterID && bytes.Equal(e.Prefix, e.base.Prefix)) {
		return nil
	}
	return newCorruptionError(e.Store.String(), "its cluster_id or prefix differs from that of its base %s", e.base.Store)
}
