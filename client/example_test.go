package client_test

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log"
	"sync"
	"sync/atomic"

	"github.com/telwick/telwick/client"
	"github.com/telwick/telwick/position"
)

func checkError(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func ExampleClient_Put() {
	c := connectToExampleCluster()
	defer c.Close()
	ctx, key := context.Background(), []byte("{u7}/name")

	version, err := c.Put(ctx, key, []byte("first"), client.IfAbsent())
	checkError(err)
	_, err = c.Put(ctx, key, []byte("second"), client.IfVersion(version))
	checkError(err)
	_, err = c.Put(ctx, key, []byte("third"), client.IfVersion(version))
	fmt.Println(errors.Is(err, client.ErrConditionFailed))

	record, err := c.Get(ctx, key)
	checkError(err)
	fmt.Printf("%s\n", record.Value)
	// Output:
	// true
	// second
}

func ExampleClient_Scan() {
	c := connectToExampleCluster()
	defer c.Close()

	for record, err := range c.Scan(context.Background(), client.ScanOptions{Prefix: []byte("{u42}/photo/")}) {
		checkError(err)
		fmt.Printf("%s\n", record.Key)
	}
	// Output:
	// {u42}/photo/0
	// {u42}/photo/1
	// {u42}/photo/2
}

// A token is a string that another process can resume from.
func ExampleClient_ReadPage() {
	c := connectToExampleCluster()
	defer c.Close()

	token, recordCount := position.Start().Token(), 0
	for isDone := false; !isDone; {
		from, err := position.ParseToken(token)
		checkError(err)
		page, err := c.ReadPage(context.Background(), from, client.ScanOptions{PageRecords: 100})
		checkError(err)
		recordCount += len(page.Records)
		token, isDone = page.Interval.End.Token(), page.Done
	}
	fmt.Println(recordCount)
	// Output: 1003
}

func ExampleClient_ScanParallel() {
	c := connectToExampleCluster()
	defer c.Close()

	var recordCount atomic.Int64
	checkError(c.ScanParallel(context.Background(), client.ParallelOptions{Workers: 4}, func(_ context.Context, page *client.Page) error {
		recordCount.Add(int64(len(page.Records)))
		return nil
	}))
	fmt.Println(recordCount.Load())
	// Output: 1003
}

// A resumed scan repeats the pages that the stored checkpoint does not cover, so the work for a
// record must be idempotent, or must commit together with the checkpoint.
func ExamplePage_Checkpoint() {
	c := connectToExampleCluster()
	defer c.Close()
	errInterrupted := errors.New("interrupted")

	var mu sync.Mutex
	var storedCheckpoint []byte
	keys, pageCount := map[string]bool{}, 0
	handle := func(_ context.Context, page *client.Page) (err error) {
		mu.Lock()
		defer mu.Unlock()
		if pageCount++; pageCount == 5 {
			return errInterrupted
		}
		for _, record := range page.Records {
			keys[string(record.Key)] = true
		}
		storedCheckpoint, err = json.Marshal(page.Checkpoint())
		return err
	}
	fmt.Println(c.ScanParallel(context.Background(), client.ParallelOptions{Workers: 2}, handle))

	var checkpoint client.Checkpoint
	checkError(json.Unmarshal(storedCheckpoint, &checkpoint))
	checkError(c.ScanParallel(context.Background(), client.ParallelOptions{Workers: 8, Checkpoint: &checkpoint}, handle))
	fmt.Println(len(keys))
	// Output:
	// interrupted
	// 1003
}
