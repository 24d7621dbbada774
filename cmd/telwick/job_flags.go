package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"runtime/debug"
	"slices"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"github.com/telwick/telwick/internal/control/jobregistry"
	"github.com/telwick/telwick/internal/job"
	"github.com/telwick/telwick/internal/job/continuity"
	"github.com/telwick/telwick/internal/job/segment"
	"github.com/telwick/telwick/internal/kvclient"
)

// positiveValue is a flag that holds a number above zero and up to limit.
type positiveValue[Number int | time.Duration] struct {
	target   *Number
	limit    Number
	typeName string
	parse    func(string) (Number, error)
}

func (v positiveValue[Number]) Set(text string) error {
	value, err := v.parse(text)
	if err == nil && (value <= 0 || value > v.limit) {
		err = fmt.Errorf("expected a value above 0 and up to %v", v.limit)
	}
	*v.target = value
	return err
}

func (v positiveValue[Number]) String() string { return fmt.Sprint(*v.target) }
func (v positiveValue[Number]) Type() string   { return v.typeName }

func addWorkersFlag(command *cobra.Command, workers *int, defaultCount int) {
	*workers = defaultCount
	command.Flags().Var(positiveValue[int]{workers, kvclient.MaxWorkers, "N", strconv.Atoi}, "workers", "intervals to process in parallel")
}

func addCheckpointAgeFlag(command *cobra.Command, maxAge *time.Duration) {
	*maxAge = kvclient.DefaultMaxCheckpointAge
	command.Flags().Var(positiveValue[time.Duration]{maxAge, math.MaxInt64, "DURATION", time.ParseDuration},
		"max-checkpoint-age", "refuse to resume a job that started longer ago")
}

// rateValue is a flag that holds records per second. Zero means no limit.
type rateValue float64

func (r *rateValue) Set(text string) error {
	rate, err := strconv.ParseFloat(text, 64)
	if err != nil || rate < 0 || math.IsNaN(rate) || rate > math.MaxFloat32 {
		return errors.New("expected a number of records per second")
	}
	*r = rateValue(rate)
	return nil
}

func (r *rateValue) String() string { return fmt.Sprint(float64(*r)) }
func (*rateValue) Type() string     { return "RECORDS_PER_SECOND" }

func addRateFlag(command *cobra.Command, maxRate *float64) {
	command.Flags().Var((*rateValue)(maxRate), "max-rate", "limit the whole job, with all of its segments, to this rate (default no limit)")
}

// classifyJobError keeps exit code 1 for results: a job that failed has either refused its input
// or could not finish. In the second case it adds advice, if there is any.
func classifyJobError(err error, advice string) error {
	switch {
	case err == nil || getExitCode(err) == exitInvalid || kvclient.IsHeld(err):
		return err
	case errors.As(err, new(*continuity.RollbackError)): // It has its own advice.
	case errors.Is(err, job.ErrSuperseded): // The job goes on elsewhere.
	case advice != "":
		err = fmt.Errorf("%w\n%s", err, advice)
	}
	return withExitCode(exitIncomplete, err)
}

// addJobFlags is addClientFlags for a job. It also keeps the job's peak memory near its live
// buffers, so that a long run needs no more than a short one: it limits idle buffers, and collects
// garbage early unless GOGC is set. The buffers hold no pointers, so collections cost little.
func addJobFlags(command *cobra.Command) *clientFlags {
	flags := addClientFlags(command)
	flags.idleBufferSize = 12 << 20
	command.PreRunE = func(*cobra.Command, []string) error {
		if os.Getenv("GOGC") == "" {
			debug.SetGCPercent(20)
		}
		return flags.complete()
	}
	return flags
}

const resumeAdvice = "Run the same command to resume."

// segmentValue is a flag that holds I/N.
type segmentValue struct{ *segment.Segment }

func (v segmentValue) Set(text string) (err error) {
	*v.Segment, err = segment.Parse(text)
	return err
}

func (segmentValue) Type() string { return "I/N" }

// controlFlags holds what job control knows of a process.
type controlFlags struct {
	job.Description
	command *cobra.Command
	// jobID is set only by addWriteJobFlags.
	jobID string
}

// addControlFlags adds --job-name and --segment.
func addControlFlags(command *cobra.Command) *controlFlags {
	flags := addJobNameFlag(command)
	command.Flags().Var(segmentValue{&flags.Segment}, "segment", "do only part I of N equal parts of the job, counted from 0")
	return flags
}

// addWriteJobFlags is addControlFlags with --job-id, for a job that has a record in its destination.
func addWriteJobFlags(command *cobra.Command) *controlFlags {
	flags := addControlFlags(command)
	command.Flags().Func("job-id", "`ID` of the job in the cluster that it writes to: the same for all its segments and resumes, "+
		"and new for each job; required with --segment", func(id string) error {
		flags.jobID = id
		return jobregistry.ValidateName(id)
	})
	return flags
}

func (f *controlFlags) checkJobID() error {
	if f.command.Flags().Changed("segment") && f.jobID == "" {
		return withExitCode(exitInvalid, errors.New("--segment requires --job-id: pass one ID to every segment of this job, and a new one to the next job"))
	}
	return nil
}

func addJobNameFlag(command *cobra.Command) *controlFlags {
	flags := &controlFlags{Description: job.Description{Kind: command.Name()}, command: command}
	command.Flags().Func("job-name", "`NAME` of the job in job list and in metrics; the same for all segments", func(name string) error {
		flags.Name = name
		return jobregistry.ValidateName(name)
	})
	return flags
}

// run is job.RunControlled with progress on standard error.
func (f *controlFlags) run(cluster *kvclient.Client, work func(context.Context, job.Process) error) error {
	return f.runWithOutput(cluster, f.command.ErrOrStderr(), work)
}

func (f *controlFlags) runWithOutput(cluster *kvclient.Client, progressOutput io.Writer, work func(context.Context, job.Process) error) error {
	f.Operands = slices.Concat(f.Operands, f.command.Flags().Args())
	for _, name := range []string{"output", "to", "holds", "key", "prefix"} {
		if flag := f.command.Flags().Lookup(name); flag != nil {
			f.Operands = append(f.Operands, flag.Value.String())
		}
	}
	if f.jobID != "" {
		f.Operands = append(f.Operands, f.jobID)
	}
	return job.RunControlled(f.command.Context(), cluster, f.Description, progressOutput, work)
}
