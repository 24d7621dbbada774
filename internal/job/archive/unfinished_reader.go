package archive

import (
	"context"
	"fmt"
	"slices"

	"github.com/telwick/telwick/internal/job/blob"
)

// openUnfinished describes an export without a manifest by the logs of all its parts.
func openUnfinished(ctx context.Context, store blob.Store) (*Export, error) {
	log, _, err := readLog(ctx, store, 0)
	if err != nil {
		return nil, err
	}
	export := &Export{Store: store}
	if log.header == nil {
		return export, nil
	}
	// A running export may have committed files that the first listing lacks.
	listing, err := store.List(ctx)
	if err != nil {
		return nil, err
	}
	export.Header, export.Files = *log.header, log.selectPresentFiles(listing)
	if log.last != nil {
		export.Header = log.last.Header
	}
	laterLogs, err := readLaterLogs(ctx, store, listing)
	if err != nil {
		return nil, err
	}
	export.logs = append([]*checkpointLog{log}, laterLogs...)
	export.HoldFiles = selectLatest(export.listLoggedHoldFiles())
	if err := export.validate("checkpoints"); err != nil {
		return nil, err
	}
	// The records of the catch-ups and updates may be the only copy of writes that the cluster has lost.
	for _, log := range laterLogs {
		files := slices.DeleteFunc(log.selectPresentFiles(listing), func(file File) bool { return file.RecordCount == 0 })
		if err := validateFiles("checkpoints", files); err != nil {
			return nil, err
		}
		export.addSalvagedFiles(files...)
	}
	return export, nil
}

// readLaterLogs returns the logs of the catch-ups and of the updates in listing, in the order in which they were written.
func readLaterLogs(ctx context.Context, store blob.Store, listing map[string]int64) (logs []*checkpointLog, err error) {
	catchUps, err := readCatchUpLogs(ctx, store, listing)
	if err != nil {
		return nil, err
	}
	for _, log := range catchUps {
		logs = append(logs, log.checkpointLog)
	}
	lastNumber := 0
	for name := range listing {
		lastNumber = max(lastNumber, findUpdateNumber(name))
	}
	for number := 1; number <= lastNumber; number++ {
		log, _, err := readLog(ctx, store, number)
		if err != nil {
			return nil, err
		}
		logs = append(logs, log)
	}
	return logs, nil
}

// listLoggedHoldFiles returns each once, oldest first. An update can repeat the hold file of the pass until it has its own.
func (e *Export) listLoggedHoldFiles() (files []File) {
	isListed := map[string]bool{}
	for _, log := range e.logs {
		for _, file := range log.holdFiles {
			if id := fmt.Sprint(file.Name, file.CutID, file.Interval); !isListed[id] {
				files, isListed[id] = append(files, file), true
			}
		}
	}
	return files
}
