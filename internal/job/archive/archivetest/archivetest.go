// Package archivetest edits the stored documents of exports, for tests.
package archivetest

import (
	"bytes"
	"fmt"
	"regexp"

	"github.com/zeebo/xxh3"
)

const checksumField = `"document_checksum":`

var checksumPattern = regexp.MustCompile(`,\s*` + checksumField + `"[^"]*"`)

// RemoveChecksum returns document as release 0.4.0 would have written it.
func RemoveChecksum(document []byte) []byte { return checksumPattern.ReplaceAll(document, nil) }

// UpdateChecksum makes the checksum of an edited document valid again, if it has one.
func UpdateChecksum(document []byte) []byte {
	fields, _, hasChecksum := bytes.Cut(document, []byte(checksumField))
	if !hasChecksum {
		return document
	}
	return fmt.Appendf(nil, "%s%s\"xxh128:%x\"}\n", fields, checksumField, xxh3.Hash128(fields).Bytes())
}
