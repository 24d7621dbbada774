package backup

import (
	"errors"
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
	"github.com/telwick/telwick/test/knownissue"
	"github.com/telwick/telwick/test/testcluster"
)

const movingValue = "moving"

// exportMovingRecord moves a record moveCount times, at most twice, each time into a segment that the export has just
// read. It returns an error if the finished export has the record under no key.
func exportMovingRecord(t *testing.T, format string, moveCount int) error {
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
	firstCatchUp := f.blockRequests(t, http.MethodPut, "-segment-0000.json")
	command := f.startCommand(t, append(arguments, "0/2")...)
	if moveCount == 2 {
		firstCatchUp.waitForArrival(t)
		putRecord(thirdKey)
		f.DeleteKeys(t, []string{secondKey})
	}
	firstCatchUp.release()
	require.Contains(t, command.waitForExit(t, 0), "the export is finished")
	if countValues(t, location)[movingValue] == 0 {
		return errors.New("the export lacks a record that the cluster had at every moment")
	}
	return nil
}

func TestNativeExportKeepsARecordThatMovesOnce(t *testing.T) {
	t.Parallel()
	require.NoError(t, exportMovingRecord(t, "native", 1))
}

func TestNativeExportKeepsARecordThatMovesTwice(t *testing.T) {
	t.Parallel()
	knownissue.ExpectFailure(t, exportMovingRecord(t, "native", 2))
}

func TestJSONLinesExportKeepsARecordThatMovesOnce(t *testing.T) {
	t.Parallel()
	require.NoError(t, exportMovingRecord(t, "jsonl", 1))
}

func TestEncryptedJSONLinesExportKeepsARecordThatMovesOnce(t *testing.T) {
	t.Parallel()
	f, location, key := startFixture(t), t.TempDir(), testcluster.GenerateKeyPair(t)
	keys := testcluster.MakeKeys("moving/", 100)
	oldKeys, newKeys, getValue := keys[:1], keys[len(keys)-1:], func(int) []byte { return []byte(movingValue) }
	arguments := []string{"export", "--output", location, "--format", "jsonl", "--encrypt-to", key.Recipient, "--no-wait", "--segment"}
	f.PutKeys(t, oldKeys, getValue)
	f.runCommand(t, 0, append(arguments, "1/2")...)
	f.PutKeys(t, newKeys, getValue)
	f.DeleteKeys(t, oldKeys)
	f.overwriteRecords(t, "second")
	f.runCommand(t, 0, append(arguments, "0/2")...)
	assert.Contains(t, f.runCommand(t, 0, "verify", location, "--identity", key.Path), fmt.Sprintln(recordCount+1))
	f.runCommand(t, 0, "diff", location, "telwick://"+f.Endpoints()[0], "--identity", key.Path)

	t.Run("for other programs", func(t *testing.T) {
		paths, err := filepath.Glob(filepath.Join(location, "*.jsonl"))
		require.NoError(t, err)
		var lines strings.Builder
		for _, path := range paths {
			plaintext, err := age.Decrypt(strings.NewReader(readFile(t, path)), key.Identity)
			require.NoError(t, err)
			_, err = io.Copy(&lines, plaintext)
			require.NoError(t, err)
		}
		movingCount := strings.Count(lines.String(), `"`+movingValue+`"`)
		require.Equal(t, recordCount, strings.Count(lines.String(), "\n")-movingCount)
		var violation error
		if movingCount == 0 {
			violation = errors.New("the *.jsonl files lack a record that the cluster had at every moment")
		}
		knownissue.ExpectFailure(t, violation)
	})
}
