package importjob

import (
	"context"
	"fmt"

	"github.com/telwick/telwick/internal/job/writejob"
	"github.com/telwick/telwick/internal/kvclient"
	"github.com/telwick/telwick/internal/protocol/pb"
)

// inspectFormerJob sets c.formerRecord. Release 0.4.0 derives the identity of a job from inputIdentity.id, and a process of
// that release may still be running. It reports whether that job has finished or started again since it saved stored.
func (c *importCheckpoint) inspectFormerJob(ctx context.Context, cluster *kvclient.Client, input inputIdentity, stored storedCheckpoint,
	options ImportOptions) (isObsolete bool, err error) {
	if options.JobID != "" || options.DryRun || input.id == input.jobID {
		return false, nil
	}
	if c.formerRecord, err = writejob.NewRecord(ctx, cluster, writejob.RecordOptions{}); err != nil {
		return false, err
	}
	identity := writejob.ChooseIdentity("", describeImport(input.id, options))
	c.formerRecord.Identify(identity, "", &pb.JobTakeover{})
	err = c.formerRecord.Inspect(ctx)
	return stored.Identity == identity && c.formerRecord.IsObsolete(stored.Generation), err
}

// stopFormerJob must follow the first save. Afterwards no write of a process of c.formerRecord applies.
func (c *importCheckpoint) stopFormerJob(ctx context.Context) error {
	if c.formerRecord == nil || c.formerRecord.GetUnfinishedState() == nil {
		return nil
	}
	_, err := c.formerRecord.TakeOver(ctx, &pb.SegmentState{}, nil)
	if err == nil {
		err = c.formerRecord.NewGrant().Open(ctx, c.Scan.Interval)
	}
	if err != nil {
		return fmt.Errorf("stop the process of release 0.4.0 that imports the same input: %w", err)
	}
	return c.formerRecord.Finish(ctx, c.destination, nil)
}
