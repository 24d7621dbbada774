// This program is built with the Go client of the last release. It starts two scans of the cluster at the
// endpoints in its arguments, and prints a checkpoint. At the end of its input, it prints which scans report a loss.
package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"iter"
	"log"
	"os"

	"github.com/telwick/telwick/client"
)

func exitOnError(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func main() {
	ctx, errStopped := context.Background(), errors.New("stopped")
	store, err := client.New(client.Config{Endpoints: os.Args[1:]})
	exitOnError(err)
	var checkpoint *client.Checkpoint
	if err := store.ScanParallel(ctx, client.ParallelOptions{Workers: 1}, func(_ context.Context, page *client.Page) error {
		checkpoint = page.Checkpoint()
		return errStopped
	}); !errors.Is(err, errStopped) {
		log.Fatalf("ScanParallel returned %v", err)
	}
	readPage, _ := iter.Pull2(store.ScanPages(ctx, client.ScanOptions{PageRecords: 10}))
	_, scanErr, hasPage := readPage()
	exitOnError(scanErr)
	exitOnError(json.NewEncoder(os.Stdout).Encode(checkpoint))

	_, err = io.Copy(io.Discard, os.Stdin)
	exitOnError(err)
	for hasPage && scanErr == nil {
		_, scanErr, hasPage = readPage()
	}
	if !errors.Is(scanErr, client.ErrRolledBack) {
		exitOnError(scanErr)
	}
	intervals, err := store.FindRollbacks(ctx, checkpoint)
	exitOnError(err)
	fmt.Printf("ScanPages=%t FindRollbacks=%t", scanErr != nil, len(intervals) > 0)
}
