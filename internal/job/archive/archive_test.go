package archive

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/base/limits"
	"github.com/telwick/telwick/internal/encoding/block"
	"github.com/telwick/telwick/internal/encoding/page"
	"github.com/telwick/telwick/internal/job/blob"
	"github.com/telwick/telwick/position"
)

const testTimeout = 30 * time.Second

var formats = []Format{FormatNative, FormatJSONLines}

// makeRecords returns tagged, binary, empty and large records, in position order.
func makeRecords() []page.Record {
	records := []page.Record{
		{Key: []byte("\xff\x00"), Value: []byte("\xfe"), Version: 1},
		{Key: bytes.Repeat([]byte("k"), limits.MaxKeySize), Value: make([]byte, limits.MaxValueSize), Version: 2},
	}
	for i := range 600 {
		records = append(records, page.Record{Key: fmt.Appendf(nil, "{%d}/%d", i%50, i), Value: bytes.Repeat([]byte{'a'}, i), Version: uint64(i + 1)})
	}
	slices.SortFunc(records, func(a, b page.Record) int { return position.OfKey(a.Key).Compare(position.OfKey(b.Key)) })
	return records
}

func selectRecords(records []page.Record, interval position.Interval) []page.Record {
	return slices.DeleteFunc(slices.Clone(records), func(record page.Record) bool { return !interval.Contains(position.OfKey(record.Key)) })
}

func formatRecords(records []page.Record) (lines []string) {
	for _, record := range records {
		lines = append(lines, fmt.Sprintf("%q=%s@%d", record.Key, record.Value, record.Version))
	}
	return lines
}

func openTestStore(t testing.TB, location string) blob.Store {
	store, err := blob.Open(t.Context(), location, testTimeout)
	require.NoError(t, err)
	return store
}

func tryStartSession(t testing.TB, store blob.Store, format Format) (*Session, error) {
	session, err := StartSession(t.Context(), store, Header{Format: format, ClusterID: "cluster", StartTime: time.Now()}, func(Header) error { return nil })
	if err == nil {
		t.Cleanup(session.Close)
	}
	return session, err
}

func startSession(t testing.TB, store blob.Store, format Format) *Session {
	session, err := tryStartSession(t, store, format)
	require.NoError(t, err)
	return session
}

func writeFile(t testing.TB, session *Session, interval position.Interval, records []page.Record, cleanBlocks ...page.CleanBlock) StagedFile {
	writer, err := session.CreateFile(interval.Start)
	require.NoError(t, err)
	require.NoError(t, writer.Append(&Encoder{}, interval.End, records, cleanBlocks))
	file, err := writer.Finish(t.Context())
	require.NoError(t, err)
	return file
}

func finishSession(t testing.TB, session *Session, files ...StagedFile) *Export {
	require.NoError(t, session.Commit(t.Context(), files))
	_, err := session.Finish(t.Context())
	require.NoError(t, err)
	export, err := readManifest(t.Context(), session.store)
	require.NoError(t, err)
	return export
}

// writeExport writes records into four files in a new directory.
func writeExport(t testing.TB, format Format, records []page.Record) *Export {
	session := startSession(t, openTestStore(t, t.TempDir()), format)
	var files []StagedFile
	for _, index := range []uint64{2, 0, 3, 1} {
		interval := position.Segment(index, 4)
		files = append(files, writeFile(t, session, interval, selectRecords(records, interval)))
	}
	return finishSession(t, session, files...)
}

func readInterval(t testing.TB, export *Export, interval position.Interval) (lines []string, err error) {
	cursor := export.NewCursor(interval)
	defer cursor.Close()
	for {
		row, err := cursor.Next(t.Context())
		if row == nil {
			return lines, err
		}
		lines = append(lines, formatRecords([]page.Record{row.Record})...)
	}
}

func TestCursorReadsAnyInterval(t *testing.T) {
	records := makeRecords()
	for _, format := range formats {
		export := writeExport(t, format, records)
		require.NoError(t, export.CheckComplete())
		assert.EqualValues(t, len(records), export.RecordCount)
		for _, interval := range []position.Interval{position.All(), position.Segment(1, 3), position.Segment(1, 4), position.OfPrefix([]byte("{7}/1"))} {
			actual, err := readInterval(t, export, interval)
			require.NoError(t, err)
			require.NotEmpty(t, actual)
			assert.True(t, slices.Equal(formatRecords(selectRecords(records, interval)), actual), "%s %v", format, interval)
		}
	}
}

func TestCleanBlocksAreStoredAsTheyAre(t *testing.T) {
	records := selectRecords(makeRecords(), position.OfPrefix([]byte("{7}")))
	var encoder block.Encoder
	for _, record := range records[2:6] {
		encoder.Add(position.HashKey(record.Key), record.Key, record.Value, record.Version)
	}
	encoded, _ := encoder.Finish(nil)
	session := startSession(t, openTestStore(t, t.TempDir()), FormatNative)
	export := finishSession(t, session, writeFile(t, session, position.All(), records, page.CleanBlock{FirstIndex: 2, RecordCount: 4, Data: encoded}))

	actual, err := readInterval(t, export, position.All())
	require.NoError(t, err)
	assert.Equal(t, formatRecords(records), actual)
	content, err := blob.ReadFile(t.Context(), export.Store, export.Files[0].Name)
	require.NoError(t, err)
	assert.True(t, bytes.Contains(content, encoded))
}

func TestCorruptFileYieldsNoRecord(t *testing.T) {
	for _, format := range formats {
		for expected, corrupt := range map[string]func(path string, content []byte) error{
			"the file is missing": func(path string, _ []byte) error { return os.Remove(path) },
			"bytes, expected":     func(path string, content []byte) error { return os.Truncate(path, int64(len(content)-1)) },
			"checksum mismatch": func(path string, content []byte) error {
				content[len(content)-5] ^= 1
				return os.WriteFile(path, content, 0o600)
			},
		} {
			export := writeExport(t, format, makeRecords())
			file := export.Files[1]
			path := filepath.Join(export.Store.String(), file.Name)
			content, err := os.ReadFile(path)
			require.NoError(t, err)
			require.NoError(t, corrupt(path, content))

			actual, err := readInterval(t, export, file.Interval)
			assert.Empty(t, actual)
			assert.ErrorIs(t, err, ErrCorrupt)
			assert.ErrorContains(t, err, expected)
			assert.ErrorContains(t, err, file.Name)
			_, err = readInterval(t, export, export.Files[2].Interval)
			assert.NoError(t, err, "other files stay readable")
		}
	}
}

func TestWrongContentUnderAValidChecksumIsCorruption(t *testing.T) {
	records := selectRecords(makeRecords(), position.Segment(0, 2))
	for _, format := range formats {
		for expected, content := range map[string][]page.Record{
			"out of order":        {records[1], records[0]},
			"is repeated":         {records[0], records[0]},
			"outside the file's":  selectRecords(makeRecords(), position.Segment(1, 2))[:2],
			"records, expected 2": records[:1],
		} {
			session := startSession(t, openTestStore(t, t.TempDir()), format)
			file := writeFile(t, session, position.Segment(0, 2), content)
			file.RecordCount = 2
			_, err := readInterval(t, finishSession(t, session, file, writeFile(t, session, position.Segment(1, 2), nil)), position.All())
			assert.ErrorIs(t, err, ErrCorrupt)
			assert.ErrorContains(t, err, expected)
		}
	}
}

func TestAlteredManifestIsRefused(t *testing.T) {
	original := writeExport(t, FormatNative, makeRecords())
	for expected, alter := range map[string]func(*Manifest){
		"no file holds the interval [" + original.Files[1].Interval.Start.Token(): func(m *Manifest) { m.Files = slices.Delete(m.Files, 1, 2) },

		"overlap":           func(m *Manifest) { m.Files[0].Interval.End = m.Files[1].Interval.End },
		"records, expected": func(m *Manifest) { m.Files[2].Interval.End, m.Files = position.End(), m.Files[:3] },
		"invalid name":      func(m *Manifest) { m.Files[0].Name = "../" + m.Files[0].Name },
		"format version 3":  func(m *Manifest) { m.FormatVersion = 3 },
		"cluster_id":        func(m *Manifest) { m.ClusterID = "" },
	} {
		manifest := original.Manifest
		manifest.Files = slices.Clone(manifest.Files)
		alter(&manifest)
		path := filepath.Join(original.Store.String(), ManifestName)
		require.NoError(t, os.WriteFile(path, manifest.encode(), 0o600))
		_, err := OpenComplete(t.Context(), path, testTimeout)
		assert.ErrorContains(t, err, expected)
	}
}

func TestDataFilesAreReadableWithoutAManifest(t *testing.T) {
	records := makeRecords()
	for _, format := range formats {
		original := writeExport(t, format, records)
		location, truncated := original.Store.String(), original.Files[2]
		require.NoError(t, os.Truncate(filepath.Join(location, truncated.Name), truncated.Size-5))
		require.NoError(t, os.Remove(filepath.Join(location, formatManifestCopyName(original.ManifestSHA256))))
		expected := slices.DeleteFunc(slices.Clone(records), func(record page.Record) bool { return truncated.Interval.Contains(position.OfKey(record.Key)) })
		for _, corruption := range []func(string) error{func(path string) error { return os.Truncate(path, 100) }, os.Remove} {
			require.NoError(t, corruption(filepath.Join(location, ManifestName)))
			export, err := OpenPartial(t.Context(), location, testTimeout)
			require.NoError(t, err)
			assert.ErrorIs(t, export.CheckComplete(), ErrUnfinished)
			assert.True(t, FindMissing(export.Files).Covers(truncated.Interval))
			actual, err := readInterval(t, export, position.All())
			require.NoError(t, err)
			assert.True(t, slices.Equal(formatRecords(expected), actual))
		}
	}
}

func TestFileWithCorruptValuesIsMissingWithoutAManifest(t *testing.T) {
	original := writeExport(t, FormatNative, makeRecords())
	location, corrupt := original.Store.String(), original.Files[2]
	content, err := blob.ReadFile(t.Context(), original.Store, corrupt.Name)
	require.NoError(t, err)
	content[len(content)-1] ^= 1
	require.NoError(t, os.WriteFile(filepath.Join(location, corrupt.Name), content, 0o600))
	require.NoError(t, os.Remove(filepath.Join(location, ManifestName)))
	require.NoError(t, os.Remove(filepath.Join(location, formatManifestCopyName(original.ManifestSHA256))))

	export, err := OpenPartial(t.Context(), location, testTimeout)
	require.NoError(t, err)
	assert.True(t, FindMissing(export.Files).Covers(corrupt.Interval))
	_, err = readInterval(t, export, position.All())
	require.NoError(t, err)
}

func TestNewerNativeFileIsRefused(t *testing.T) {
	assert.ErrorContains(t, new(nativeDecoder).reset(strings.NewReader("TELWICK\x03")), "format version 3")
}

func FuzzDecode(f *testing.F) {
	for _, format := range formats {
		export := writeExport(f, format, selectRecords(makeRecords(), position.OfPrefix([]byte("{7}"))))
		for _, name := range []string{ManifestName, export.FindFiles(position.OfPrefix([]byte("{7}")))[0].Name} {
			content, err := blob.ReadFile(f.Context(), export.Store, name)
			require.NoError(f, err)
			f.Add(content)
		}
	}
	f.Fuzz(func(t *testing.T, content []byte) {
		if manifest, err := decodeDocument[Manifest](ManifestName, content, formatVersion); err == nil && manifest.validate(ManifestName) == nil {
			for _, file := range manifest.Files {
				assert.False(t, strings.Contains(file.Name, "/"))
			}
		}
		for _, decoder := range []rowDecoder{&nativeDecoder{}, &nativeDecoder{skipsValues: true}, &lineDecoder{}} {
			for rowCount, err := 0, decoder.reset(bytes.NewReader(content)); err == nil; rowCount++ {
				require.LessOrEqual(t, rowCount, len(content))
				_, err = decoder.next()
			}
		}
	})
}

func TestLeftoverCheckpointHidesNoDataFileWithoutAManifest(t *testing.T) {
	records, location := makeRecords(), t.TempDir()
	session := startSession(t, openTestStore(t, location), FormatNative)
	first, second := position.Segment(0, 2), position.Segment(1, 2)
	require.NoError(t, session.Commit(t.Context(), []StagedFile{writeFile(t, session, first, selectRecords(records, first))}))
	leftoverName := formatCheckpointName(session.lastSequence)
	leftover, err := blob.ReadFile(t.Context(), session.store, leftoverName)
	require.NoError(t, err)
	original := finishSession(t, session, writeFile(t, session, second, selectRecords(records, second)))
	require.NoError(t, blob.WriteFile(t.Context(), session.store, leftoverName, leftover))
	require.NoError(t, deleteNames(t.Context(), session.store, []string{ManifestName, formatManifestCopyName(original.ManifestSHA256)}))

	export, err := OpenPartial(t.Context(), location, testTimeout)
	require.NoError(t, err)
	actual, err := readInterval(t, export, position.All())
	require.NoError(t, err)
	assert.True(t, slices.Equal(formatRecords(records), actual), "%d of %d records", len(actual), len(records))
}
