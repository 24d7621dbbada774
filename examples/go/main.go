// This program writes every record to a JSON Lines file, and resumes after any interruption.
//
//	go run ./examples/go HOST:PORT OUTPUT [PAGE_RECORDS]
package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"log"
	"os"
	"strconv"
	"syscall"

	"github.com/google/renameio/v2"

	"github.com/telwick/telwick/client"
	"github.com/telwick/telwick/position"
)

// checkpoint says that the first OutputSize bytes of the output hold the records before Token.
type checkpoint struct {
	Token      position.Position `json:"token"`
	ClusterID  string            `json:"cluster_id"`
	OutputSize int64             `json:"output_size"`
	// Start is the state of the partitions before the first page.
	Start *client.Checkpoint `json:"start"`
}

type line struct {
	Key     []byte `json:"key_base64"`
	Value   []byte `json:"value_base64"`
	Version uint64 `json:"version,string"`
}

func main() {
	var err error
	var pageRecords int
	if len(os.Args) == 4 {
		pageRecords, err = strconv.Atoi(os.Args[3])
	}
	if len(os.Args) < 3 || len(os.Args) > 4 || err != nil {
		log.Fatal("arguments: HOST:PORT OUTPUT [PAGE_RECORDS]")
	}
	if err := scanToFile(context.Background(), os.Args[1], os.Args[2], pageRecords); err != nil {
		log.Fatal(err)
	}
}

func scanToFile(ctx context.Context, endpoint, outputPath string, pageRecords int) error {
	store, err := client.New(client.Config{Endpoints: []string{endpoint}})
	if err != nil {
		return err
	}
	defer store.Close()
	output, err := os.OpenFile(outputPath, os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer output.Close()
	// Wait for an earlier run, which outlives a killed `go run`.
	if err := syscall.Flock(int(output.Fd()), syscall.LOCK_EX); err != nil {
		return err
	}
	checkpointPath := outputPath + ".checkpoint"
	state, err := loadCheckpoint(checkpointPath)
	if err != nil {
		return err
	}
	if info, err := output.Stat(); err != nil || info.Size() < state.OutputSize {
		return errors.Join(err, fmt.Errorf("%s is shorter than its checkpoint says", outputPath))
	}
	if state.Start == nil {
		if state.Start, err = fetchStartState(ctx, store); err != nil {
			return err
		}
	}
	// The output of an earlier scan stays until the cluster has answered.
	if err := output.Truncate(state.OutputSize); err != nil {
		return err
	}

	// The client retries through moves and failures, and ends the loop only at the end of the range.
	unread := position.Interval{Start: state.Token, End: position.End()}
	for page, err := range store.ScanPages(ctx, client.ScanOptions{Interval: &unread, PageRecords: pageRecords}) {
		if err != nil {
			return err
		}
		if state.ClusterID != "" && state.ClusterID != page.ClusterID {
			return fmt.Errorf("the checkpoint is of another cluster, %s", state.ClusterID)
		}
		size, err := writeRecords(output, page.Records)
		if err != nil {
			return err
		}
		state.Token, state.ClusterID, state.OutputSize = page.Interval.End, page.ClusterID, state.OutputSize+size
		if err := saveCheckpoint(checkpointPath, state); err != nil {
			return err
		}
	}
	// ScanPages knows nothing of the time before this run.
	rollbacks, err := store.FindRollbacks(ctx, state.Start)
	if err != nil {
		return err
	}
	if len(rollbacks) > 0 {
		return fmt.Errorf("the intervals %v may have lost writes during the scan: delete %s to start again", rollbacks, checkpointPath)
	}
	return os.Remove(checkpointPath)
}

// fetchStartState returns the first checkpoint of a parallel scan, which holds the state of every partition.
func fetchStartState(ctx context.Context, store *client.Client) (start *client.Checkpoint, err error) {
	errStopped := errors.New("the scan has its first checkpoint")
	options := client.ParallelOptions{Workers: 1, ScanOptions: client.ScanOptions{KeysOnly: true, PageRecords: 1}}
	err = store.ScanParallel(ctx, options, func(_ context.Context, page *client.Page) error {
		start = page.Checkpoint()
		return errStopped
	})
	if errors.Is(err, errStopped) {
		return start, nil
	}
	return nil, err
}

// writeRecords appends records durably, and returns the number of bytes written.
func writeRecords(output *os.File, records []client.Record) (int64, error) {
	var lines bytes.Buffer
	encoder := json.NewEncoder(&lines)
	for _, record := range records {
		if err := encoder.Encode(line(record)); err != nil {
			return 0, err
		}
	}
	size, err := lines.WriteTo(output)
	return size, errors.Join(err, output.Sync())
}

func loadCheckpoint(path string) (state checkpoint, err error) {
	content, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return checkpoint{Token: position.Start()}, nil
	} else if err != nil {
		return state, err
	}
	err = json.Unmarshal(content, &state)
	return state, err
}

func saveCheckpoint(path string, state checkpoint) error {
	content, err := json.Marshal(state)
	if err != nil {
		return err
	}
	return renameio.WriteFile(path, content, 0o600)
}
