package importjob

import (
	"path/filepath"
	"regexp"
	"strconv"

	"github.com/telwick/telwick/internal/encoding/jsonl"
	"github.com/telwick/telwick/internal/job"
	"github.com/telwick/telwick/internal/job/textfile"
	"github.com/telwick/telwick/internal/protocol/pb"
)

// quarantinedFileName matches the names that a node gives to quarantined records, with any further extension such as .gz.
// Its group is the partition ID.
var quarantinedFileName = regexp.MustCompile(`^(?:(?:partition-(\d+)-replica-\d+|unowned-[0-9a-f]{16})-\d+(?:-recent|-lost-writes)?|quarantined-lost-writes)\.jsonl`)

// checkQuarantinedFile refuses a quarantined file at path if it is of the system partition, or if mode is
// ImportDefault, which would replace newer values with those of an outdated replica.
func checkQuarantinedFile(path string, mode ImportMode) error {
	name := filepath.Base(path)
	switch match := quarantinedFileName.FindStringSubmatch(name); {
	case match == nil:
		return nil
	case match[1] == strconv.Itoa(pb.SystemPartitionID):
		return job.NewInputError("%s is a quarantined replica of the system partition, which holds the cluster's metadata and no user keys; "+
			"import only the other files", name)
	case mode == ImportDefault:
		return newQuarantinedError(name)
	}
	return nil
}

// checkQuarantinedRecord is checkQuarantinedFile for the last record of reader, whatever the name of its file.
func checkQuarantinedRecord(reader textfile.RecordReader, mode ImportMode) error {
	if lines, isJSON := reader.(*jsonl.Reader); isJSON && lines.IsQuarantined() && mode == ImportDefault {
		return newQuarantinedError("the input")
	}
	return nil
}

func newQuarantinedError(source string) error {
	return job.NewInputError("%s holds quarantined records, which may be outdated: pass --if-absent to restore only the missing keys, "+
		"or --overwrite to also replace newer values", source)
}
