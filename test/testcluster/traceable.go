package testcluster

import (
	"crypto/rand"
	"encoding/binary"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

const fingerprintSize = 16

// TraceableValues are incompressible, so that a search finds them in any stored or sent form.
type TraceableValues [][]byte

// MakeTraceableValues returns count distinct values of size bytes.
func MakeTraceableValues(count, size int) TraceableValues {
	values := make(TraceableValues, count)
	for i := range values {
		values[i] = make([]byte, size)
		_, _ = rand.Read(values[i]) // It never fails.
	}
	return values
}

// Get returns the value with index. It suits Cluster.PutKeys.
func (v TraceableValues) Get(index int) []byte { return v[index] }

// CountIn returns how many of the values start somewhere in data.
func (v TraceableValues) CountIn(data []byte) int {
	absent := map[[fingerprintSize]byte]bool{}
	var isFirstPair [1 << 16]bool
	for _, value := range v {
		absent[[fingerprintSize]byte(value)], isFirstPair[binary.BigEndian.Uint16(value)] = true, true
	}
	for ; len(data) >= fingerprintSize; data = data[1:] {
		if isFirstPair[binary.BigEndian.Uint16(data)] {
			delete(absent, [fingerprintSize]byte(data))
		}
	}
	return len(v) - len(absent)
}

// ReadFiles returns the joined contents of the files under directory, which may be changing.
func ReadFiles(t testing.TB, directory string) (contents []byte) {
	t.Helper()
	WaitUntil(t, "no file is renamed or removed during a pass", func() bool {
		contents = contents[:0]
		err := filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
			if err != nil || entry.IsDir() {
				return err
			}
			content, err := os.ReadFile(path)
			contents = append(contents, content...)
			return err
		})
		if errors.Is(err, fs.ErrNotExist) {
			return false
		}
		require.NoError(t, err)
		return true
	})
	return contents
}
