// This program is a small photo service whose indexes and quotas stay right through any crash. See README.md.
package main

import (
	"cmp"
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"os/signal"
	"strings"
	"syscall"

	"github.com/telwick/telwick/client"
)

const usage = "usage: photos load|workload|backfill|list|check [FLAGS]"

func main() {
	log.SetFlags(0)
	if len(os.Args) < 2 {
		log.Fatal(usage)
	}
	if err := runCommand(context.Background(), os.Args[1], os.Args[2:]); err != nil {
		log.Fatal(err)
	}
}

func runCommand(ctx context.Context, command string, arguments []string) error {
	flags := flag.NewFlagSet(command, flag.ExitOnError)
	endpoints := flags.String("endpoints", cmp.Or(os.Getenv("TELWICK_ENDPOINTS"), "127.0.0.1:7400"), "the nodes' addresses, separated by commas")
	certsDirectory := flags.String("certs-dir", os.Getenv("TELWICK_CERTS_DIR"), "the directory of the client's certificates (default no TLS)")
	userCount := flags.Int("users", 100, "load, workload: the number of users")
	photoCount := flags.Int("photos", 50, "load: the photos of each user")
	rate := flags.Float64("rate", 0, "workload: actions a second (default 300); backfill: records a second (default no limit)")
	schema := flags.Int("schema", 1, "backfill: the schema to which it raises every photo; workload: the schema of its uploads")
	user := flags.String("user", "u0", "list: the user")
	until := flags.Int64("until", maxTime, "list: the latest time, in Unix milliseconds")
	_ = flags.Parse(arguments) // It exits on an error.
	if flags.NArg() > 0 || *userCount < 1 || *rate < 0 || *until < 0 || *until > maxTime {
		return errors.New(usage + "; -users must be positive, -rate not negative, and -until of up to 13 digits")
	}
	config := client.Config{Endpoints: strings.Split(*endpoints, ",")}
	if *certsDirectory != "" {
		var err error
		if config.TLS, err = client.LoadTLS(*certsDirectory); err != nil {
			return err
		}
	}
	store, err := client.New(config)
	if err != nil {
		return err
	}
	defer store.Close()

	switch command {
	case "load":
		return library{store}.loadUsers(ctx, *userCount, *photoCount)
	case "workload":
		interruption, stop := signal.NotifyContext(ctx, os.Interrupt, syscall.SIGTERM)
		defer stop()
		return library{store}.runWorkload(ctx, interruption.Done(), *userCount, *schema, cmp.Or(*rate, 300))
	case "backfill":
		job := &backfill{store: store, schema: *schema}
		err := job.run(ctx, *rate)
		fmt.Printf("rewrote %d photos after %d conflicts, and skipped %d held ones\n", job.writtenCount.Load(), job.conflictCount.Load(), job.heldCount.Load())
		return err
	case "list":
		photos, err := library{store}.listPhotos(ctx, *user, *until, listingSize)
		for _, p := range photos {
			fmt.Println(p.ID, p.Time, p.Album, p.Size)
		}
		return err
	case "check":
		result, err := checkInvariants(ctx, store)
		if err != nil {
			return err
		}
		if len(result.violations) > 0 {
			return errors.New(strings.Join(result.violations, "\n"))
		}
		fmt.Printf("%d photos, and no violation\n", result.photoCount)
		return nil
	}
	return errors.New(usage)
}
