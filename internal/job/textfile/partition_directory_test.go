package textfile

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPartitionValueIsNotReadAsAFileExtension(t *testing.T) {
	for _, directory := range []string{"event=photo.download", "kind=a.PART", "kind=a.crc"} {
		dataPath := directory + "/part-00000.csv"
		paths, defects, err := listDirectory(t, map[string]string{dataPath: "id\n1\n", "_SUCCESS": ""})
		require.NoError(t, errors.Join(defects, err))
		require.Equal(t, []string{dataPath}, paths)
	}
	_, defects, err := listDirectory(t, map[string]string{"day=1/a=b.csv.download": ""})
	require.NoError(t, err)
	require.ErrorContains(t, defects, "has not finished")
}

func TestSparkStreamingTableMayBeNamedLikeAPartition(t *testing.T) {
	for _, tablePrefix := range []string{"", "env=prod/"} {
		for _, partitionPrefix := range []string{"", "day=1/"} {
			firstPath, secondPath := partitionPrefix+"part-00000-0a1b2c3d-c000.json", partitionPrefix+"part-00000-1a1b2c3d-c000.json"
			formatLog := func(path string) string {
				return "v1\n" + `{"path":"s3a://bucket/env=prod/` + path + `","action":"add"}`
			}
			files := map[string]string{tablePrefix + firstPath: "", tablePrefix + "_spark_metadata/0": formatLog(firstPath)}
			paths, defects, err := listDirectory(t, files)
			require.NoError(t, errors.Join(defects, err))
			require.Equal(t, []string{tablePrefix + firstPath}, paths)

			files[tablePrefix+"_spark_metadata/1"] = formatLog(secondPath)
			_, defects, err = listDirectory(t, files)
			require.NoError(t, err)
			require.ErrorContains(t, defects, "lacks "+tablePrefix+secondPath)
		}
	}
}
