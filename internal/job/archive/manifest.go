// Package archive reads, writes and verifies exports. docs/export-format.md defines the format.
//
// An export is a set of immutable data files, each with exactly the records of one interval. A log
// of checkpoints names the files of an unfinished export, and a manifest those of a finished one.
package archive

import (
	"cmp"
	"encoding/json"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"time"

	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/protocol/watermark"
	"github.com/telwick/telwick/position"
)

const (
	// ManifestName is the file whose presence marks a finished export.
	ManifestName = "manifest.json"
	// formatVersion 2 added symbol blocks, catch-ups, bases and prefixes.
	formatVersion = 2
)

// getVersion returns the oldest version that describes the files that this program writes.
func (h *Header) getVersion() int {
	if h.Format == FormatNative || len(h.Prefix) > 0 {
		return formatVersion
	}
	return 1
}

// Test for these errors with errors.Is. Both have the code of invalid input.
var (
	// ErrCorrupt reports content that is missing, or contradicts its checksum or the format.
	ErrCorrupt error = pb.Errorf(pb.Code_CODE_INVALID_ARGUMENT, "damaged export")
	// ErrUnfinished reports an export without a manifest.
	ErrUnfinished error = pb.Errorf(pb.Code_CODE_INVALID_ARGUMENT, "unfinished export")
)

// Format is the encoding of data files.
type Format string

// The formats, which are also the extensions of their data files.
const (
	FormatNative    Format = "native"
	FormatJSONLines Format = "jsonl"
)

// IsValid reports whether f is a known format.
func (f Format) IsValid() bool { return f == FormatNative || f == FormatJSONLines }

// Header identifies an export across all of its sessions.
type Header struct {
	FormatVersion int       `json:"format_version"`
	Format        Format    `json:"format"`
	ClusterID     string    `json:"cluster_id"`
	StartTime     time.Time `json:"start_time"`
	// SegmentCount is 0 unless several processes write the export.
	SegmentCount int `json:"segment_count,omitempty"`
	// Watermarks holds what the export has seen of the partitions, so that it notices a rollback.
	Watermarks *watermark.Set `json:"watermarks,omitempty"`
	// Prefix is common to all keys that the export has selected.
	Prefix []byte   `json:"prefix,omitempty"`
	Base   BaseLink `json:"base,omitzero"`
	// Salt is random if there is a Prefix, so that the public digest of an encrypted document confirms no guess of that.
	Salt string `json:"salt,omitempty"`
	// Cut is nil unless the export reads a cut. In a manifest, it is nil unless IsConsistent.
	Cut *Cut `json:"cut,omitempty"`
	// HoldFiles, in position order, have the legal holds of the state.
	HoldFiles []File `json:"hold_files,omitempty"`
	// Merge is nil unless `backup merge` writes the export. The times are then those of its input.
	Merge *MergeInfo `json:"merge,omitempty"`
	// IsOutline marks the public part of an encrypted document, which has no interval, watermark or checksum.
	IsOutline bool `json:"is_outline,omitempty"`
}

// IsIncremental reports whether the data files hold only the changes since h.Base.
func (h *Header) IsIncremental() bool { return h.Base != BaseLink{} }

// Manifest describes a finished export.
type Manifest struct {
	Header
	// IsConsistent reports that the state equals one cut of the cluster.
	IsConsistent bool      `json:"is_consistent"`
	EndTime      time.Time `json:"end_time"`
	// HostEndTime is EndTime on the writer's host, if that clock was far ahead of the cluster's.
	HostEndTime time.Time `json:"host_end_time,omitzero"`
	RecordCount int64     `json:"record_count"`
	// UpdatedRecordCount is nil unless CountUpdatedRecords has set it. RecordCount omits the updates.
	UpdatedRecordCount *int64 `json:"updated_record_count,omitempty"`
	// DeletedKeyCount is otherwise the sum over Files and the files of the updates, if each has one.
	DeletedKeyCount *int64 `json:"deleted_key_count,omitempty"`
	// Files is in position order.
	Files []File `json:"files"`
	// EarlierUpdates holds the files of each update that has lost its cut. They apply in order, between Files and UpdateFiles.
	EarlierUpdates [][]File `json:"earlier_updates,omitempty"`
	// UpdateFiles is empty, or covers the order with change files that apply last.
	UpdateFiles []File `json:"update_files,omitempty"`
	// CatchUpFiles, in position order, are those of an earlier release's catch-up.
	CatchUpFiles []File `json:"catch_up_files,omitempty"`
}

// File describes one data file.
type File struct {
	Name        string            `json:"name"`
	Interval    position.Interval `json:"interval"`
	RecordCount int64             `json:"record_count"`
	// DeletedKeyCount counts the keys of the base that the interval no longer had. It is nil in a full export, and
	// in the files of releases that did not count them.
	DeletedKeyCount *int64 `json:"deleted_key_count,omitempty"`
	Size            int64  `json:"size"`
	// EncryptedSize is the stored size of an encrypted file. Size and Checksum describe the plaintext.
	EncryptedSize int64 `json:"encrypted_size,omitempty"`
	// Checksum is "xxh128:" and the hexadecimal XXH3-128 of the file.
	Checksum string `json:"checksum"`
	// CutID names the cut that every page of the file is from.
	CutID string `json:"cut_id,omitempty"`
	// Marks is what the next incremental export starts from.
	Marks watermark.Marks `json:"watermarks,omitempty"`
}

// A data file is named after the session that wrote it, so two sessions never choose the same name.
var dataFileName = regexp.MustCompile(`^data-(\d{8,15})-\d{6,}\.(native|jsonl)$`)

// IsReservedName reports whether an export can have a file called name.
func IsReservedName(name string) bool {
	return name == ManifestName || manifestCopyName.MatchString(name) || dataFileName.MatchString(name) || isProgressFile(name) || catchUpPrefix.MatchString(name) ||
		holdFileName.MatchString(name) || IsContinuousFileName(name)
}

func formatDataFileName(session, index int, format Format) string {
	return fmt.Sprintf("data-%08d-%06d.%s", session, index, format)
}

// parseNumber returns the first group of pattern in name.
func parseNumber(pattern *regexp.Regexp, name string) (int, bool) {
	match := pattern.FindStringSubmatch(name)
	if match == nil {
		return 0, false
	}
	number, err := strconv.Atoi(match[1])
	return number, err == nil
}

// CheckFormatVersion refuses the JSON document called name if its format_version is above
// supportedVersion. Call it first, because a newer document may not decode at all.
func CheckFormatVersion(name string, content []byte, supportedVersion int) error {
	var header struct {
		FormatVersion int `json:"format_version"`
	}
	if json.Unmarshal(content, &header) == nil && header.FormatVersion > supportedVersion {
		return newRefusal("%s has format version %d, and this program reads up to version %d: upgrade it", name, header.FormatVersion, supportedVersion)
	}
	return nil
}

// decodeDocument decodes the manifest or checkpoint called name.
func decodeDocument[Document Manifest | checkpoint | updatePlan | roundsDocument](name string, content []byte, supportedVersion int) (*Document, error) {
	if err := cmp.Or(checkChecksum(name, content), CheckFormatVersion(name, content, supportedVersion)); err != nil {
		return nil, err
	}
	document := new(Document)
	if err := json.Unmarshal(content, document); err != nil {
		return nil, newCorruptionError(name, "%v", err)
	}
	return document, nil
}

// decodeManifest accepts a version above formatVersion only where it has its meaning.
func decodeManifest(name string, content []byte) (*Manifest, error) {
	manifest, err := decodeDocument[Manifest](name, content, holdsVersion)
	switch {
	case err != nil || len(manifest.HoldFiles) > 0:
	case manifest.FormatVersion > updateVersion:
		return nil, CheckFormatVersion(name, content, updateVersion)
	case manifest.FormatVersion > formatVersion && !manifest.hasLineCatchUp() && len(manifest.UpdateFiles) == 0:
		return nil, CheckFormatVersion(name, content, formatVersion)
	}
	return manifest, err
}

// validate sorts the files, and checks everything but their coverage and their content.
func (m *Manifest) validate(name string) error {
	if m.FormatVersion < 1 || !m.Format.IsValid() || m.ClusterID == "" || m.StartTime.IsZero() {
		return newCorruptionError(name, "format_version, format, cluster_id or start_time is missing or invalid")
	}
	if err := validateHoldFiles(name, m.HoldFiles); err != nil || m.IsOutline {
		return err
	}
	for _, files := range append(m.listUpdates(), m.Files, m.CatchUpFiles) {
		if err := validateFiles(name, files); err != nil {
			return err
		}
	}
	return nil
}

func validateFiles(name string, files []File) error {
	sortFiles(files)
	for i, file := range files {
		if !dataFileName.MatchString(trimCatchUpPrefix(file.Name)) || file.Interval.IsEmpty() {
			return newCorruptionError(name, "file %q has an invalid name or an empty interval", file.Name)
		}
		if i > 0 && files[i-1].Interval.Overlaps(file.Interval) {
			return newCorruptionError(name, "the intervals of %s and %s overlap", files[i-1].Name, file.Name)
		}
	}
	return nil
}

func sortFiles(files []File) {
	slices.SortFunc(files, func(a, b File) int { return a.Interval.Start.Compare(b.Interval.Start) })
}

// FindMissing returns the positions that none of files holds.
func FindMissing(files []File) *position.Set { return FindMissingIn(files, position.All()) }

// FindMissingIn returns the positions of interval that none of files holds.
func FindMissingIn(files []File, interval position.Interval) *position.Set {
	intervals := make([]position.Interval, len(files))
	for i, file := range files {
		intervals[i] = file.Interval
	}
	return position.NewSet(intervals...).Complement(interval)
}

// CountRecords returns the number of records in files.
func CountRecords(files []File) (recordCount int64) {
	for _, file := range files {
		recordCount += file.RecordCount
	}
	return recordCount
}

// FormatInterval names an interval by its tokens, which a scan accepts.
func FormatInterval(interval position.Interval) string {
	return fmt.Sprintf("[%s, %s) (%.3g%% of the order)", interval.Start.Token(), interval.End.Token(), 100*interval.Fraction())
}

func newCorruptionError(name, format string, arguments ...any) error {
	return fmt.Errorf("%w: %s: %s", ErrCorrupt, name, fmt.Sprintf(format, arguments...))
}
