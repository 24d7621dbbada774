package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math"

	"github.com/spf13/cobra"

	"github.com/telwick/telwick/internal/kvclient"
)

func init() { registerCommand(newDeleteCommand) }

// prefixDeletion holds the flags of `delete --prefix`.
type prefixDeletion struct {
	prefix   string
	isDryRun bool
	// maxCount is math.MaxInt without --max-deletes.
	maxCount int
}

func newDeleteCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "delete (KEY | --prefix PREFIX)",
		Short: "Delete a key, or the keys under a prefix",
		Long: `Delete a key. Succeeds whether or not the key exists; exits 1 if a condition does not hold.

With --prefix, delete the keys under a prefix that contains a whole {tag}, and print their count. That is
not atomic, and the same command continues after an interruption. It skips held keys, and then exits 1.`,
		Args: cobra.MaximumNArgs(1),
	}
	flags := addClientFlags(command)
	getConditions := addConditionFlags(command)
	var deletion prefixDeletion
	command.Flags().StringVar(&deletion.prefix, "prefix", "", "delete the keys with this `PREFIX`, which must contain a whole {tag}")
	command.Flags().BoolVar(&deletion.isDryRun, "dry-run", false, "with --prefix: only count the keys, held ones included")
	command.Flags().IntVar(&deletion.maxCount, "max-deletes", 0, "with --prefix: delete nothing, and exit 2, if it has more than `N` keys")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		hasPrefix, hasLimit := deletion.prefix != "", command.Flags().Changed("max-deletes")
		switch {
		case hasPrefix == (len(arguments) == 1):
			return withExitCode(exitInvalid, errors.New("expected either a KEY or --prefix"))
		case hasPrefix && len(getConditions()) > 0:
			return withExitCode(exitInvalid, errors.New("--prefix takes no condition"))
		case !hasPrefix && (hasLimit || deletion.isDryRun):
			return withExitCode(exitInvalid, errors.New("--dry-run and --max-deletes need --prefix"))
		case deletion.maxCount < 0:
			return withExitCode(exitInvalid, errors.New("--max-deletes must be at least 0"))
		case !hasLimit:
			deletion.maxCount = math.MaxInt
		}
		return flags.useClient(func(store *kvclient.Client) error {
			if hasPrefix {
				return deletion.run(command.Context(), store, command.OutOrStdout())
			}
			if err := store.Delete(command.Context(), []byte(arguments[0]), getConditions()...); err != nil {
				return fmt.Errorf("delete %.80q: %w", arguments[0], err)
			}
			return nil
		})
	}
	return command
}

func (d prefixDeletion) run(ctx context.Context, store *kvclient.Client, stdout io.Writer) error {
	if err := kvclient.ValidateDeletionPrefix([]byte(d.prefix)); err != nil {
		return err
	}
	if d.isDryRun || d.maxCount != math.MaxInt {
		count, err := d.countKeys(ctx, store)
		if err == nil && d.isDryRun {
			_, err = fmt.Fprintln(stdout, count)
		}
		if err == nil && count > d.maxCount {
			err = withExitCode(exitInvalid, fmt.Errorf("the prefix %.80q has %d keys, which is more than --max-deletes %d; nothing was deleted", d.prefix, count, d.maxCount))
		}
		if err != nil || d.isDryRun {
			return err
		}
	}
	result, err := store.DeletePrefix(ctx, []byte(d.prefix), d.maxCount)
	switch {
	case errors.Is(err, kvclient.ErrDeletionLimit):
		return fmt.Errorf("stopped at --max-deletes after %d keys, because others are adding keys under %.80q", result.DeletedCount, d.prefix)
	case errors.Is(err, kvclient.ErrOutcomeUnknown):
		return fmt.Errorf("stopped after at least %d keys; the same command continues: %w", result.DeletedCount, err)
	case err != nil && !kvclient.IsHeld(err):
		return err
	}
	_, printErr := fmt.Fprintln(stdout, result.DeletedCount)
	return cmp.Or(printErr, err)
}

func (d prefixDeletion) countKeys(ctx context.Context, store *kvclient.Client) (count int, err error) {
	for page, err := range store.ScanPages(ctx, kvclient.ScanOptions{Prefix: []byte(d.prefix), KeysOnly: true}) {
		if err != nil {
			return 0, err
		}
		count += len(page.Records)
		page.Release()
	}
	return count, nil
}
