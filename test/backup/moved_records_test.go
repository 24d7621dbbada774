package backup

import (
	"fmt"
	"io"
	"net/http"
	"path/filepath"
	"strings"
	"testing"

	"filippo.io/age"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/position"
	"github.com/telwick/telwick/test/testcluster"
)

const movingValue = "moving"

// checkMovingRecord moves a record moveCount times, at most twice, each time into a segment that the export has just
// read. If losesCut, the export ends with an update, during which the second move happens.
func checkMovingRecord(t *testing.T, format string, moveCount int, losesCut bool) {
	f := startFixture(t)
	keys := testcluster.MakeKeys("moving/", 100)
	firstKey, secondKey, thirdKey := keys[0], keys[len(keys)-1], keys[1]
	require.True(t, position.Segment(0, 2).Contains(position.OfKey([]byte(thirdKey))) && position.Segment(1, 2).Contains(position.OfKey([]byte(secondKey))))
	putRecord := func(key string) { f.PutKeys(t, []string{key}, func(int) []byte { return []byte(movingValue) }) }
	location := f.bucket.NewURL()
	arguments := []string{"export", "--output", location, "--format", format, "--no-wait", "--segment"}

	putRecord(firstKey)
	f.runCommand(t, 0, append(arguments, "1/2")...)
	putRecord(secondKey)
	f.DeleteKeys(t, []string{firstKey})
	lastPartOfSegment0 := "/segment-0000.json"
	if losesCut {
		f.deleteCuts(t)
		lastPartOfSegment0 = "/segment-update-01-0000.json"
	}
	finish := f.blockRequests(t, http.MethodPut, lastPartOfSegment0)
	command := f.startCommand(t, append(arguments, "0/2")...)
	finish.waitForArrival(t)
	if moveCount == 2 {
		putRecord(thirdKey)
		f.DeleteKeys(t, []string{secondKey})
	}
	finish.release()
	require.Contains(t, command.waitForExit(t, 0), "the export is finished")
	assert.Equal(t, 1, countValues(t, location)[movingValue], "the cluster had the record under one key at the moment of each cut")
}

func checkMovingRecordWithEachCut(t *testing.T, format string, moveCount int) {
	t.Parallel()
	t.Run("first cut", func(t *testing.T) { checkMovingRecord(t, format, moveCount, false) })
	t.Run("later cut", func(t *testing.T) { checkMovingRecord(t, format, moveCount, true) })
}

func TestNativeExportKeepsARecordThatMovesOnce(t *testing.T) {
	checkMovingRecordWithEachCut(t, "native", 1)
}

func TestNativeExportKeepsARecordThatMovesTwice(t *testing.T) {
	checkMovingRecordWithEachCut(t, "native", 2)
}

func TestJSONLinesExportKeepsARecordThatMovesOnce(t *testing.T) {
	checkMovingRecordWithEachCut(t, "jsonl", 1)
}

func TestJSONLinesExportKeepsARecordThatMovesTwice(t *testing.T) {
	checkMovingRecordWithEachCut(t, "jsonl", 2)
}

func TestEncryptedJSONLinesExportKeepsARecordThatMovesOnce(t *testing.T) {
	t.Parallel()
	f, key := startFixture(t), testcluster.GenerateKeyPair(t)
	keys := testcluster.MakeKeys("moving/", 100)
	oldKeys, newKeys, getValue := keys[:1], keys[len(keys)-1:], func(int) []byte { return []byte(movingValue) }
	for _, losesCut := range []bool{false, true} {
		location := t.TempDir()
		arguments := []string{"export", "--output", location, "--format", "jsonl", "--encrypt-to", key.Recipient, "--no-wait", "--segment"}
		f.PutKeys(t, oldKeys, getValue)
		f.DeleteKeys(t, newKeys)
		f.runCommand(t, 0, append(arguments, "1/2")...)
		f.PutKeys(t, newKeys, getValue)
		f.DeleteKeys(t, oldKeys)
		f.overwriteRecords(t, location)
		expectedDiffCode := 1
		if losesCut {
			f.deleteCuts(t)
			expectedDiffCode = 0
		}
		f.runCommand(t, 0, append(arguments, "0/2")...)
		assert.Contains(t, f.runCommand(t, 0, "verify", location, "--identity", key.Path), fmt.Sprintln(recordCount+1))
		f.runCommand(t, expectedDiffCode, "diff", location, "telwick://"+f.Endpoints()[0], "--identity", key.Path)

		// Other programs read only the *.jsonl files.
		paths, err := filepath.Glob(filepath.Join(location, "*.jsonl"))
		require.NoError(t, err)
		var lines strings.Builder
		for _, path := range paths {
			plaintext, err := age.Decrypt(strings.NewReader(readFile(t, path)), key.Identity)
			require.NoError(t, err)
			_, err = io.Copy(&lines, plaintext)
			require.NoError(t, err)
		}
		assert.Equal(t, recordCount+1, strings.Count(lines.String(), "\n"))
		assert.Equal(t, 1, strings.Count(lines.String(), `"`+movingValue+`"`))
	}
}
