package archive

import (
	"context"
	"time"

	"github.com/telwick/telwick/internal/job/blob"
	"github.com/telwick/telwick/internal/protocol/watermark"
	"github.com/telwick/telwick/position"
)

// MergeInfo describes the merge that writes an export.
type MergeInfo struct {
	// Time is that of the merge's first start, and in a manifest that of its end.
	Time time.Time `json:"time"`
	// SyncTime and IsStale are those of the state of a continuous backup that this or an earlier merge has read, if any.
	SyncTime time.Time `json:"sync_time,omitzero"`
	IsStale  bool      `json:"stale,omitempty"`
	// The other fields identify the job on a resume. A manifest lacks them, so that it confirms no guess of an erased key.
	InputSHA256      string    `json:"manifest_sha256,omitempty"`
	InputStartTime   time.Time `json:"start_time,omitzero"`
	ExclusionsSHA256 string    `json:"exclusions_sha256,omitempty"`
	// IncludesCatchUp is set if the files have the records of the input's catch-up, which release 0.3.0 wrote separately.
	IncludesCatchUp bool `json:"includes_catch_up,omitempty"`
	// Sequences is set if the input is the state of a continuous backup that was the latest at the first start.
	Sequences []int `json:"sequences,omitempty"`
}

// StartMerge starts a full export with the times of e, or takes over the same merge. It returns the state to read, which is
// earlier than e if a continuous backup has grown since the first start. The caller must Close the session.
func (e *Export) StartMerge(ctx context.Context, store blob.Store, exclusionsSHA256 string) (*Session, *Export, error) {
	if err := e.checkChainUnmarked(ctx); err != nil {
		return nil, nil, err
	}
	info := &MergeInfo{Time: time.Now().UTC(), InputSHA256: e.ManifestSHA256, InputStartTime: e.StartTime, ExclusionsSHA256: exclusionsSHA256}
	info.SyncTime, info.IsStale, info.IncludesCatchUp = e.GetSyncTime(), e.IsStale(), len(e.CatchUpFiles) > 0
	header := Header{Format: FormatNative, ClusterID: e.ClusterID, StartTime: e.StartTime, Prefix: e.Prefix, Merge: info}
	if e.IsContinuous() {
		header.StartTime = e.GetSyncTime()
		if e.GetRequestedTime().IsZero() {
			info.Sequences = e.ListSequences()
		}
	}
	session, err := StartSession(ctx, store, header, func(existing Header) (err error) {
		m := existing.Merge
		if e, err = e.selectResumedState(ctx, m); err != nil {
			return err
		}
		if m == nil || m.InputSHA256 != e.ManifestSHA256 || m.ExclusionsSHA256 != exclusionsSHA256 {
			return newRefusal("%s holds an unfinished export, or a merge of another state or --exclude: choose a new --output", store)
		}
		return nil
	})
	if err != nil {
		return nil, nil, err
	}
	err = e.checkChainUnmarked(ctx) // From here on, a concurrent prune sees that e is needed.
	if err == nil && info.IncludesCatchUp && !session.Header.Merge.IncludesCatchUp {
		session.Header.Merge, session.Files = info, nil
		err = session.commit(ctx, checkpoint{IsSnapshot: true})
	}
	if err != nil {
		session.Close()
		return nil, nil, err
	}
	return session, e, nil
}

// selectResumedState returns the state of e that continues the merge started, which may be nil.
func (e *Export) selectResumedState(ctx context.Context, started *MergeInfo) (*Export, error) {
	if started == nil || started.Sequences == nil || !e.IsContinuous() || !e.GetRequestedTime().IsZero() || !started.InputStartTime.Equal(e.StartTime) {
		return e, nil
	}
	return e.AtSequences(ctx, started.Sequences)
}

// CheckMergedCut is CheckCut for the state that StartMerge would return. It changes nothing.
func (e *Export) CheckMergedCut(ctx context.Context, store blob.Store) error {
	// StartMerge reports a log that is unreadable.
	if log, _, err := readLog(ctx, store, 0); err == nil && log.last != nil {
		if e, err = e.selectResumedState(ctx, log.last.Merge); err != nil {
			return err
		}
	}
	return e.CheckCut(ctx)
}

// FinishMerge is Finish for a session of StartMerge, which returned input. holdFile is from WriteHolds.
func (s *Session) FinishMerge(ctx context.Context, input *Export, holdFile File) (*Manifest, error) {
	manifest := s.BuildManifest()
	manifest.HoldFiles = []File{holdFile}
	manifest.Merge = &MergeInfo{Time: manifest.EndTime, SyncTime: s.Header.Merge.SyncTime, IsStale: s.Header.Merge.IsStale}
	manifest.EndTime, manifest.IsConsistent, manifest.Cut = input.EndTime, input.IsConsistent, input.Cut
	manifest.HostEndTime = input.HostEndTime
	return s.finishWith(ctx, manifest)
}

// FinishWithMarks is Finish for a file whose records are not from pages. The file gets its part of marks, outside omitted.
func (w *FileWriter) FinishWithMarks(ctx context.Context, marks watermark.Marks, omitted *position.Set) (StagedFile, error) {
	file, err := w.Finish(ctx)
	for _, interval := range omitted.Complement(file.Interval).Intervals() {
		file.Marks = append(file.Marks, clipMarks(marks, interval)...)
	}
	return file, err
}
