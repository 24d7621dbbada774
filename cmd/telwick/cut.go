package main

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/telwick/telwick/internal/control/admin"
	"github.com/telwick/telwick/internal/kvclient"
)

func init() { registerCommand(newCutCommand) }

func newCutCommand() *cobra.Command {
	command := &cobra.Command{Use: "cut", Short: "Make, list and delete consistent states of the cluster"}
	command.AddCommand(newCutCreateCommand(), newCutListCommand(), newCutRenewCommand(), newCutDeleteCommand())
	return command
}

// setStoreAction adds the client flags to command, and makes it call action.
func setStoreAction(command *cobra.Command, action func(ctx context.Context, store *kvclient.Client, arguments []string) error) *cobra.Command {
	flags := addClientFlags(command)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		return flags.useClient(func(store *kvclient.Client) error { return action(command.Context(), store, arguments) })
	}
	return command
}

// addTTLFlag returns a function that gives the flag's value.
func addTTLFlag(command *cobra.Command) func() (time.Duration, error) {
	ttl := command.Flags().Duration("ttl", kvclient.DefaultCutTTL, "how long the cut lasts from now, up to the setting max-cut-age")
	return func() (time.Duration, error) {
		if *ttl < kvclient.MinCutTTL {
			return 0, withExitCode(exitInvalid, fmt.Errorf("--ttl is %v; expected at least %v", *ttl, kvclient.MinCutTTL))
		}
		return *ttl, nil
	}
}

// warnOfShorterTTL keeps a script from relying on a TTL that the cluster has lowered.
func warnOfShorterTTL(command *cobra.Command, cut kvclient.Cut, requested time.Duration) {
	if lifetime := cut.Expires.Sub(cut.Time); lifetime < requested {
		fmt.Fprintf(command.ErrOrStderr(), "the setting max-cut-age ends the cut %v after its time, at %s\n", lifetime, cut.Expires.Format(time.RFC3339))
	}
}

func newCutCreateCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "create",
		Short: "Make a cut, and print its ID",
		Long: `Make a cut, and print its ID. Pass it as --cut to scan, export or audit.

The cut holds every write that was acknowledged before this command. If it holds a write, it also
holds each write that was acknowledged or read before that one was sent.`,
		Args: cobra.NoArgs,
	}
	getTTL, isJSON := addTTLFlag(command), addJSONFlag(command)
	prefix := command.Flags().String("prefix", "", "with a whole {tag}: hold only the keys with this prefix, and pause only their leaders")
	return setStoreAction(command, func(ctx context.Context, store *kvclient.Client, _ []string) error {
		ttl, err := getTTL()
		if err != nil {
			return err
		}
		cut, err := store.CreateCut(ctx, kvclient.CutOptions{TTL: ttl, Prefix: []byte(*prefix)})
		if err != nil {
			return err
		}
		warnOfShorterTTL(command, cut, ttl)
		if *isJSON {
			return printJSON(command.OutOrStdout(), cut)
		}
		_, err = fmt.Fprintln(command.OutOrStdout(), cut.ID)
		return err
	})
}

func newCutListCommand() *cobra.Command {
	command := &cobra.Command{Use: "list", Short: "List the cuts, oldest first", Args: cobra.NoArgs}
	isJSON := addJSONFlag(command)
	return setStoreAction(command, func(ctx context.Context, store *kvclient.Client, _ []string) error {
		cuts, err := store.ListCuts(ctx)
		if err != nil {
			return err
		}
		if *isJSON {
			return printJSON(command.OutOrStdout(), cuts)
		}
		rows := []string{"ID\tTIME\tEXPIRES"}
		for _, cut := range cuts {
			rows = append(rows, fmt.Sprintf("%s\t%s\t%s", cut.ID, cut.Time.Format(time.RFC3339), cut.Expires.Format(time.RFC3339)))
		}
		return printTable(command.OutOrStdout(), rows)
	})
}

func newCutRenewCommand() *cobra.Command {
	command := &cobra.Command{Use: "renew ID", Short: "Change when a cut expires", Args: cobra.ExactArgs(1)}
	getTTL := addTTLFlag(command)
	return setStoreAction(command, func(ctx context.Context, store *kvclient.Client, arguments []string) error {
		ttl, err := getTTL()
		if err != nil {
			return err
		}
		cut, err := store.RenewCut(ctx, arguments[0], ttl)
		if err != nil {
			return err
		}
		_, err = fmt.Fprintf(command.OutOrStdout(), "cut %s expires at %s\n", cut.ID, cut.Expires.Format(time.RFC3339))
		return err
	})
}

func newCutDeleteCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "delete ID",
		Short: "Release a cut and its disk space",
		Long:  "Release a cut and its disk space. The command also succeeds if the cut has already ended.",
		Args:  cobra.ExactArgs(1),
	}
	return setStoreAction(command, func(ctx context.Context, store *kvclient.Client, arguments []string) error {
		if err := store.DeleteCut(ctx, arguments[0]); err != nil {
			return err
		}
		_, err := fmt.Fprintf(command.OutOrStdout(), "cut %s is deleted\n", arguments[0])
		return err
	})
}

// cutIDValue is the value of --cut. It refuses an empty ID, with which a script's unset variable would read the live records.
type cutIDValue string

func (v *cutIDValue) String() string { return string(*v) }

func (v *cutIDValue) Type() string { return "ID" }

func (v *cutIDValue) Set(text string) error {
	*v = cutIDValue(strings.TrimSpace(text))
	if err := kvclient.ValidateCutID(string(*v)); !errors.Is(err, kvclient.ErrCutLost) {
		return err
	}
	return nil
}

// describeCuts returns the rows of `cluster status`.
func describeCuts(status *admin.Status) []string {
	if len(status.Cuts) == 0 {
		return nil
	}
	var pinnedBytes uint64
	for _, node := range status.Nodes {
		pinnedBytes += node.PinnedBytes
	}
	return []string{fmt.Sprintf("Cuts: %d, the oldest from %s. They hold %s of disk space, which DISK FREE counts as free.",
		len(status.Cuts), status.Cuts[0].Time.Format(time.RFC3339), humanize.IBytes(pinnedBytes))}
}
