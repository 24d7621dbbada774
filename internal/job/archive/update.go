package archive

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"regexp"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/telwick/telwick/internal/protocol/watermark"
)

// An update brings the passes, which have not all read one cut, up to a cut that was made after them. A native
// update has the changes since the previous one, which has read on without its cut, or else since the passes. So
// updates get shorter until one fits into the life of a cut. One of JSON Lines has every record, and only the last counts.
// An export of JSON Lines can also have native updates, which start from no record. A rewrite then stores their result as JSON Lines.
//
// Its plan is created only once every part before it is finished, and a finished part never changes unless it loses
// a file. So every process finds the same result. If that is no cut, the next step depends on --allow-inconsistent, and the
// writer of a manifest deletes the files that it does not list. So that writer first takes the name of the next plan with a
// final plan, which has no parts.

const (
	updatePlanPrefix = segmentManifestPrefix + "update-"
	// updateVersion is the format version of a manifest with update_files, of a plan, and of the manifest of a part.
	updateVersion = 4
	// rewriteVersion is that of the plan of a rewrite, or of a native update in an export of JSON Lines.
	rewriteVersion = 6
)

// UpdateKind says what the parts of an update read and store.
type UpdateKind int

const (
	// UpdateNative stores the changes since the previous native update, or since the native passes.
	UpdateNative UpdateKind = iota
	// UpdateJSONLines stores every record of the cluster.
	UpdateJSONLines
	// UpdateRewrite stores every record of the previous native updates as JSON Lines. It needs no cut that still exists.
	UpdateRewrite
)

var updatePlanName = regexp.MustCompile(`^` + updatePlanPrefix + `(\d\d)\.json$`)

func formatUpdatePlanName(number int) string {
	return fmt.Sprintf("%s%02d.json", updatePlanPrefix, number)
}

// Cut identifies the state of the cluster that an export reads.
type Cut struct {
	ID   string    `json:"id"`
	Time time.Time `json:"time"`
	// IsNamed marks the cut of --cut, which the export neither renews, releases nor replaces.
	IsNamed bool `json:"named,omitempty"`
}

// GetNamedCutID returns the --cut of the export, which is usually empty.
func (h *Header) GetNamedCutID() string {
	if h.Cut == nil || !h.Cut.IsNamed {
		return ""
	}
	return h.Cut.ID
}

// updatePlan has the cut of an update in its Header, with the watermarks of the whole order.
type updatePlan struct {
	Header
	// PassID changes if a pass is repeated, which voids a native update.
	PassID string `json:"pass_id"`
	// BaseNumbers holds the updates whose files precede those of this one, in order.
	BaseNumbers []int `json:"base_updates,omitempty"`
	// IsRewrite marks an UpdateRewrite. Once it is finished, its base updates no longer matter.
	IsRewrite bool `json:"rewrite,omitempty"`
	// IsFinal marks the decision to write the manifest of the previous result, in place of an update.
	IsFinal bool `json:"final,omitempty"`
}

func computePassID(passes *Manifest) string {
	digest := xxh3.New()
	fmt.Fprint(digest, passes.StartTime.UnixNano())
	for _, file := range passes.Files {
		fmt.Fprint(digest, file.Name, file.Checksum)
	}
	return fmt.Sprintf("%016x", digest.Sum64())
}

// isOwnPlan is false for a plan that a discarded export has left.
func (u *Unfinished) isOwnPlan(plan *updatePlan) bool {
	return plan.StartTime.Equal(u.header.StartTime)
}

// isPassReplaced reports whether an export of JSON Lines has a plan or a manifest. Its passes then never continue, and their
// absent files count as gaps: the writer of the manifest deletes those first, and every process must still find its result.
func (u *Unfinished) isPassReplaced(ctx context.Context) (bool, error) {
	if u.header.Format != FormatJSONLines {
		return false, nil
	}
	status, err := u.ReadStatus(ctx)
	if err != nil || status.IsFinished || status.UpdateNumber == 0 {
		return err == nil && status.IsFinished, err
	}
	plan, err := u.readUpdatePlan(ctx, status.UpdateNumber)
	if errors.Is(err, fs.ErrNotExist) {
		return hasFile(ctx, u.store, ManifestName)
	}
	return err == nil && u.isOwnPlan(plan), err
}

// PlanUpdate starts the update that follows result, unless another process has done so. cut may be nil, and is that of result for a rewrite.
func (u *Unfinished) PlanUpdate(ctx context.Context, result *Result, kind UpdateKind, cut *Cut, watermarks *watermark.Set) (isPlanned bool, err error) {
	if result.updateNumber == maxUpdateNumber {
		return false, newRefusal("the export in %s has lost %d cuts: choose a new --output", u.store, maxUpdateNumber)
	}
	plan := updatePlan{Header: u.header, BaseNumbers: result.baseNumbers, IsRewrite: kind == UpdateRewrite}
	plan.Cut, plan.Watermarks = cut, watermarks
	switch kind {
	case UpdateNative:
		plan.Format = FormatNative
	case UpdateJSONLines:
		plan.BaseNumbers = nil
	case UpdateRewrite:
	}
	return u.createPlan(ctx, result, plan)
}

// RuleOutUpdate must precede the manifest of a result that is no cut. It returns false if another process has
// planned an update or finished the export.
func (u *Unfinished) RuleOutUpdate(ctx context.Context, result *Result) (isFinal bool, err error) {
	if result.IsFinal || result.updateNumber == maxUpdateNumber {
		return true, nil
	}
	if err := u.KeepLease(ctx); err != nil { // A process that was taken over leaves the decision to its successor.
		return false, err
	}
	plan := updatePlan{Header: u.header, IsFinal: true}
	plan.Cut, plan.Watermarks = nil, nil
	return u.createPlan(ctx, result, plan)
}

// createPlan reports whether plan has become the one that follows result.
func (u *Unfinished) createPlan(ctx context.Context, result *Result, plan updatePlan) (bool, error) {
	plan.FormatVersion, plan.PassID = updateVersion, result.passID
	if plan.IsRewrite || plan.Format != u.header.Format {
		plan.FormatVersion = rewriteVersion
	}
	name := formatUpdatePlanName(result.updateNumber + 1)
	err := createExclusively(ctx, u.store, name, encodeDocument(plan))
	if errors.Is(err, ErrFenced) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	// A finished export has no plans, so the name may have been free for that reason.
	isFinished, err := hasFile(ctx, u.store, ManifestName)
	if isFinished {
		return false, u.store.Delete(ctx, name)
	}
	return err == nil, err
}

func (u *Unfinished) readUpdatePlan(ctx context.Context, number int) (*updatePlan, error) {
	plans, err := readDocuments[updatePlan](ctx, u.store, []string{formatUpdatePlanName(number)}, rewriteVersion)
	return plans[0], err
}

// ReadUpdateKind returns that of the update with number.
func (u *Unfinished) ReadUpdateKind(ctx context.Context, number int) (UpdateKind, error) {
	switch plan, err := u.readUpdatePlan(ctx, number); {
	case err != nil || plan.Format == FormatNative:
		return UpdateNative, err
	case plan.IsRewrite:
		return UpdateRewrite, nil
	}
	return UpdateJSONLines, nil
}

// StartUpdate takes over one segment's share of the update with number, or returns ErrPartFinished.
func (u *Unfinished) StartUpdate(ctx context.Context, number, segmentIndex int) (*Session, error) {
	plan, err := u.readUpdatePlan(ctx, number)
	if err != nil {
		return nil, err
	}
	header := u.header
	header.Format, header.Cut, header.Watermarks = plan.Format, plan.Cut, plan.Watermarks
	return u.startPart(ctx, partID{segmentIndex, number}, header)
}

// OpenStateBefore returns the state of one segment before the native update or the rewrite with number, or a *LostFileError. base is nil
// for a full export. The result is nil if the input of a rewrite has lost a file.
func (u *Unfinished) OpenStateBefore(ctx context.Context, number, segmentIndex int, base *Export) (*Export, error) {
	state, err := u.openPass(ctx, segmentIndex, base)
	if err != nil {
		return nil, err
	}
	plan, err := u.readUpdatePlan(ctx, number)
	if err != nil {
		return nil, err
	}
	var names []string
	for _, baseNumber := range plan.BaseNumbers {
		names = append(names, partID{segmentIndex, baseNumber}.formatManifestName())
	}
	parts, err := readDocuments[Manifest](ctx, u.store, names, updateVersion)
	if err != nil {
		return nil, err
	}
	listing, err := u.store.List(ctx)
	if err != nil {
		return nil, err
	}
	for _, part := range parts {
		if isLost := findLostFile(part.Files, listing) != nil; isLost && plan.IsRewrite {
			return nil, nil
		} else if isLost {
			break // ReadResult then voids the update.
		}
		state.applyUpdate(part)
	}
	return state, nil
}

func (u *Unfinished) openPass(ctx context.Context, segmentIndex int, base *Export) (*Export, error) {
	pass := &Export{Store: u.store, base: base}
	if u.header.Format == FormatJSONLines { // Its native updates do not build on the pass.
		pass.Header = u.header
		return pass, nil
	}
	if u.whole != nil {
		pass.Manifest = *u.buildWholePass()
		return pass, nil
	}
	view := partStore{u.store, partID{segmentIndex: segmentIndex}}
	manifests, err := readDocuments[Manifest](ctx, u.store, []string{view.formatManifestName()}, updateVersion)
	if err != nil {
		return nil, err
	}
	pass.Manifest = *manifests[0]
	listing, err := view.List(ctx)
	if err != nil {
		return nil, err
	}
	return pass, u.checkPassFiles(pass.Files, listing)
}

// listUpdates returns the files of each update, in the order in which they apply.
func (m *Manifest) listUpdates() [][]File {
	if len(m.UpdateFiles) == 0 {
		return nil
	}
	return append(slices.Clone(m.EarlierUpdates), m.UpdateFiles)
}

// ListUpdateFiles returns the files of all updates.
func (m *Manifest) ListUpdateFiles() []File { return slices.Concat(m.listUpdates()...) }

// listOwnFiles returns the files that an increment needs of m, which excludes a catch-up.
func (m *Manifest) listOwnFiles() []File { return slices.Concat(m.Files, m.ListUpdateFiles()) }

// listAllFiles returns every data file of m.
func (m *Manifest) listAllFiles() []File {
	return slices.Concat(m.listOwnFiles(), m.CatchUpFiles)
}

// ListMarks returns the watermarks from which an increment of m starts.
func (m *Manifest) ListMarks() (marks watermark.Marks) {
	files := m.UpdateFiles
	if len(files) == 0 {
		files = m.Files
	}
	for _, file := range files {
		marks = append(marks, file.Marks...)
	}
	return marks
}
