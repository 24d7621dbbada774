package importjob

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/job/textfile"
)

func TestEveryRepeatedKeyIsFoundWithFewerHashesThanRows(t *testing.T) {
	const rowCount, maxHashCount = 60, 8
	rows := []byte("id\n")
	for i := range rowCount {
		rows = fmt.Appendf(rows, "k%d\n", i)
	}
	input := newTextInput(ImportOptions{KeySpec: textfile.KeySpec{Fields: []string{"id"}}})
	input.directory, input.dataFiles = t.TempDir(), []textfile.DataFile{{Path: "a"}}
	for i := range rowCount + 1 {
		require.NoError(t, os.WriteFile(filepath.Join(input.directory, "a"), fmt.Appendf(rows, "k%d\n", i), 0o600))
		recordCount, err := checkUniqueKeys(t.Context(), input, ImportOptions{}, maxHashCount)
		if i < rowCount {
			require.ErrorContains(t, err, fmt.Sprintf(`line %d of a and line 62 of a both have the key "k%d"`, i+2, i))
		} else {
			require.NoError(t, err)
			require.EqualValues(t, rowCount+1, recordCount)
		}
	}
}
