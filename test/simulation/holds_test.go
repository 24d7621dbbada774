package simulation

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"

	"github.com/telwick/telwick/client"
	"github.com/telwick/telwick/position"
)

// Clients keep writing the keys of a few tags, which legal holds cover at times. Those keys have no part in workload.history.
const (
	heldPrefix    = "{held"
	heldTagCount  = 3
	keyCountOfTag = 6
	heldValueSize = 100
	// meanReadCount reads of its keys precede the removal of a hold.
	meanReadCount = 16
)

func init() {
	requiredCounters = append(requiredCounters, "holds added", "holds removed", "writes refused by a hold", "runs refused by a hold",
		"held keys read again", "holds checked at the end")
}

// heldTag is used by one goroutine at a time.
type heldTag struct {
	// versions is nil unless a hold is acknowledged and its removal is unsent. It has each covered key, with
	// the first version that a read has returned since, or 0.
	versions map[string]uint64
}

func formatHeldKey(tagIndex, keyIndex int) string {
	return fmt.Sprint(heldPrefix, tagIndex, "}/", keyIndex)
}

func omitHeldRecords(records []client.Record) []client.Record {
	return slices.DeleteFunc(records, func(record client.Record) bool { return strings.HasPrefix(string(record.Key), heldPrefix) })
}

func (w *workload) startHolds(ctx context.Context, actors *sync.WaitGroup) {
	for tagIndex := range heldTagCount {
		actors.Go(func() { w.runHolds(ctx, w.clients[tagIndex%len(w.clients)], tagIndex) })
		actors.Go(func() {
			for sleep(ctx, drawDuration(w.random, 4*w.config.MaxThinkTime)) {
				w.writeHeldKeys(ctx, pick(w.random, w.clients...), tagIndex)
			}
		})
	}
}

// runHolds uses a new case for each hold, because a removal of unknown outcome can apply at any later time. The last hold stays.
func (w *workload) runHolds(ctx context.Context, c *client.Client, tagIndex int) {
	tag := &w.heldTags[tagIndex]
	for caseIndex := 0; sleep(ctx, drawDuration(w.random, 8*w.config.MaxThinkTime)); caseIndex++ {
		caseID := fmt.Sprint(tagIndex, "-", caseIndex)
		holds, versions := w.drawHolds(caseID, tagIndex)
		err := c.AddHolds(ctx, holds...)
		w.logger.Debug("add holds", "case", caseID, "error", err)
		if err == nil {
			w.count("holds added")
			tag.versions = versions
		} else if strings.Contains(err.Error(), "needs feature level") {
			continue
		}
		w.checkError(ctx, err)
		for err == nil && w.random.IntN(meanReadCount) != 0 && sleep(ctx, drawDuration(w.random, 4*w.config.MaxThinkTime)) {
			w.checkError(ctx, w.readHeldKeys(ctx, c, tag))
		}
		for isRemoved := false; !isRemoved && ctx.Err() == nil; {
			tag.versions = nil
			_, err := c.RemoveHolds(ctx, caseID)
			w.logger.Debug("remove holds", "case", caseID, "error", err)
			w.checkError(ctx, err)
			if isRemoved = err == nil; isRemoved {
				w.count("holds removed")
			}
			sleep(ctx, w.config.MaxThinkTime)
		}
	}
}

// drawHolds covers the whole tag by a prefix, or some of its keys. It returns the initial heldTag.versions.
func (w *workload) drawHolds(caseID string, tagIndex int) (holds []client.Hold, versions map[string]uint64) {
	isPrefix, versions := w.random.IntN(2) == 0, map[string]uint64{}
	for keyIndex := range keyCountOfTag {
		if key := formatHeldKey(tagIndex, keyIndex); isPrefix || keyIndex == 0 || w.random.IntN(2) == 0 {
			holds, versions[key] = append(holds, client.Hold{Case: caseID, Key: []byte(key)}), 0
		}
	}
	if isPrefix {
		holds = []client.Hold{{Case: caseID, Prefix: fmt.Append(nil, heldPrefix, tagIndex, "}")}}
	}
	return holds, versions
}

// readHeldKeys requires that tag has a hold.
func (w *workload) readHeldKeys(ctx context.Context, c *client.Client, tag *heldTag) error {
	var keys [][]byte
	for _, key := range slices.Sorted(maps.Keys(tag.versions)) {
		keys = append(keys, []byte(key))
	}
	records, err := c.GetMany(ctx, keys)
	for i, record := range records {
		record = cmp.Or(record, &client.Record{})
		switch key := string(keys[i]); tag.versions[key] {
		case 0:
			tag.versions[key] = record.Version
		case record.Version:
			w.count("held keys read again")
		default:
			w.reportFailure("changed under a hold: %s has the version %d; expected %d", key, record.Version, tag.versions[key])
		}
	}
	return err
}

// writeHeldKeys uses any kind of write, and abandons some.
func (w *workload) writeHeldKeys(ctx context.Context, c *client.Client, tagIndex int) {
	if w.random.IntN(20) == 0 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, drawDuration(w.random, 4*w.config.Network.MaxDelay))
		defer cancel()
	}
	var mutations []client.Mutation
	var run client.Run
	for keyIndex := range keyCountOfTag {
		if keyIndex == keyCountOfTag-1 || w.random.IntN(2) == 0 {
			put := client.Mutation{Key: []byte(formatHeldKey(tagIndex, keyIndex)), Value: fmt.Appendf(nil, "%0*d", heldValueSize, keyIndex)}
			run.Add(put.Key, put.Value)
			mutations = append(mutations, pick(w.random, put, put, client.Mutation{Key: put.Key, Delete: true}))
		}
	}
	var err error
	action, key := pick(w.random, "put", "delete", "batch", "commit", "add", "run"), mutations[0].Key
	switch action {
	case "put":
		_, err = c.Put(ctx, key, mutations[0].Value)
	case "delete":
		err = c.Delete(ctx, key)
	case "batch":
		_, err = c.Batch(ctx, mutations)
	case "commit":
		_, err = c.Commit(ctx, mutations)
	case "add":
		_, err = c.Commit(ctx, []client.Mutation{{Key: key, Add: new(int64(1))}})
	default:
		_, err = c.PutRun(ctx, &run, position.OfPrefix(fmt.Append(nil, heldPrefix, tagIndex, "}")))
	}
	w.logger.Debug("write beside holds", "action", action, "key", key, "error", err)
	switch {
	case errors.Is(err, client.ErrHeld) && action == "run":
		w.count("runs refused by a hold")
	case errors.Is(err, client.ErrHeld):
		w.count("writes refused by a hold")
	case err != nil && !errors.Is(err, client.ErrNotAtomic) && !errors.Is(err, client.ErrConditionFailed) && !strings.Contains(err.Error(), "needs feature level"):
		w.checkError(ctx, err)
	}
}

// checkLastHolds tries to delete the keys of the holds that have stayed. It requires that runHolds has returned.
func (w *workload) checkLastHolds(ctx context.Context, c *client.Client) error {
	for i := range w.heldTags {
		tag := &w.heldTags[i]
		if tag.versions == nil {
			continue
		}
		var deletions []client.Mutation
		for _, key := range slices.Sorted(maps.Keys(tag.versions)) {
			deletions = append(deletions, client.Mutation{Key: []byte(key), Delete: true})
		}
		if _, err := c.Batch(ctx, deletions); err != nil && !errors.Is(err, client.ErrHeld) {
			return err
		}
		if err := w.readHeldKeys(ctx, c, tag); err != nil {
			return err
		}
		w.count("holds checked at the end")
	}
	return nil
}
