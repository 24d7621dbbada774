package main

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"regexp"

	"github.com/spf13/pflag"
	"golang.org/x/sys/unix"

	"github.com/telwick/telwick/internal/job/archive"
	"github.com/telwick/telwick/internal/job/auditjob"
	"github.com/telwick/telwick/internal/job/importjob"
	"github.com/telwick/telwick/internal/job/textfile"
)

// reportFile is the --report of a running audit.
type reportFile struct {
	file *os.File
	// findings is a file without a name that collects the audit's output, which may exceed memory.
	findings *os.File
}

// createReportFile empties the report first, so that an earlier one cannot pass for this audit's.
func createReportFile(path, holdsPath string, identityPaths []string) (_ *reportFile, err error) {
	reportInfo, _ := os.Stat(path)
	if holdsInfo, _ := os.Stat(holdsPath); os.SameFile(reportInfo, holdsInfo) {
		return nil, errors.New("--report and --holds name the same file")
	}
	for _, identityPath := range identityPaths {
		if identityInfo, _ := os.Stat(identityPath); os.SameFile(reportInfo, identityInfo) {
			return nil, errors.New("--report and --identity name the same file")
		}
	}
	isRegular := reportInfo == nil || reportInfo.Mode().IsRegular()
	if name := filepath.Base(path); archive.IsReservedName(name) || archive.IsPruneFileName(name) || (isRegular && isHoldsFile(path)) {
		return nil, fmt.Errorf("--report %s names a holds file or a file of an export", path)
	}
	report := &reportFile{}
	report.file, err = os.OpenFile(path, os.O_WRONLY|os.O_CREATE, 0o600)
	if err == nil && isRegular {
		err = truncateExclusively(report.file)
	}
	if err == nil {
		report.findings, err = importjob.CreateSpoolFile()
	}
	if err != nil {
		report.close()
		return nil, err
	}
	return report, nil
}

// reportStart matches the first fields of a job.AuditReport.
var reportStart = regexp.MustCompile(`^\{\s*"format_version":\s*\d+,\s*"complete":`)

// emptyEarlierReport keeps an audit that fails before createReportFile from leaving a report. It spares any
// other file, because the arguments are not checked yet and may be swapped.
func emptyEarlierReport(path, holdsPath string) error {
	if !isReportFile(path) {
		return nil
	}
	report, err := createReportFile(path, holdsPath, nil)
	if err == nil {
		report.close()
	}
	return err
}

// emptyReportAfterUsageError parses only --report, since the parser of the command may have stopped before it.
func emptyReportAfterUsageError(arguments []string) error {
	flags := pflag.NewFlagSet("audit", pflag.ContinueOnError)
	flags.SetOutput(io.Discard)
	flags.ParseErrorsAllowlist.UnknownFlags = true
	path := flags.String("report", "", "")
	_ = flags.Parse(arguments) // The caller reports the usage error.
	return emptyEarlierReport(*path, "")
}

func isReportFile(path string) bool {
	if info, err := os.Stat(path); err != nil || !info.Mode().IsRegular() {
		return false
	}
	file, err := os.Open(path)
	if err != nil {
		return false
	}
	defer file.Close()
	return reportStart.MatchReader(bufio.NewReader(file))
}

// truncateExclusively keeps two audits from mixing their reports. A file system without locks gives no such protection.
func truncateExclusively(file *os.File) error {
	if errors.Is(unix.Flock(int(file.Fd()), unix.LOCK_EX|unix.LOCK_NB), unix.EWOULDBLOCK) {
		return fmt.Errorf("another audit is writing %s: give each audit and each segment its own --report", file.Name())
	}
	return file.Truncate(0)
}

func isHoldsFile(path string) bool {
	file, err := os.Open(path)
	if err != nil {
		return false
	}
	defer file.Close()
	return textfile.HasHoldsHeader(file)
}

func (r *reportFile) write(report *auditjob.AuditReport) error {
	if _, err := r.findings.Seek(0, io.SeekStart); err != nil {
		return err
	}
	return errors.Join(report.WriteJSON(r.file, r.findings), r.file.Close())
}

func (r *reportFile) close() {
	r.file.Close()
	r.findings.Close()
}
