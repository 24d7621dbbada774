package main

import (
	"context"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/telwick/telwick/internal/base/limits"
	"github.com/telwick/telwick/internal/kvclient"
)

func init() { registerCommand(newPutCommand) }

func newPutCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "put KEY [VALUE]",
		Short: "Write a key, and print its new version",
		Long: `Write a key, and print its new version. Without VALUE, the value is read from standard input.
Put -- before a key or value that starts with a dash. Exits 1 if a condition does not hold.`,
		Args: cobra.RangeArgs(1, 2),
	}
	flags := addClientFlags(command)
	getConditions := addConditionFlags(command)
	command.RunE = func(command *cobra.Command, arguments []string) (err error) {
		var value []byte
		if len(arguments) == 2 {
			value = []byte(arguments[1])
		} else if value, err = readValue(command.Context(), command.InOrStdin()); err != nil {
			return err
		}
		return flags.useClient(func(store *kvclient.Client) error {
			version, err := store.Put(command.Context(), []byte(arguments[0]), value, getConditions()...)
			if err != nil {
				return fmt.Errorf("put %.80q: %w", arguments[0], err)
			}
			_, err = fmt.Fprintln(command.OutOrStdout(), version)
			return err
		})
	}
	return command
}

// addConditionFlags adds --if-version and --if-absent, and returns a function that reads them.
func addConditionFlags(command *cobra.Command) func() []kvclient.WriteOption {
	ifVersion := command.Flags().Uint64("if-version", 0, "write only if the key is present with version `N`")
	ifAbsent := command.Flags().Bool("if-absent", false, "write only if the key is absent")
	command.MarkFlagsMutuallyExclusive("if-version", "if-absent")
	return func() []kvclient.WriteOption {
		switch {
		case command.Flags().Changed("if-version"):
			return []kvclient.WriteOption{kvclient.IfVersion(*ifVersion)}
		case *ifAbsent:
			return []kvclient.WriteOption{kvclient.IfAbsent()}
		}
		return nil
	}
}

// readValue reads input to its end. It returns early if ctx ends, as on Ctrl-C at a terminal.
func readValue(ctx context.Context, input io.Reader) ([]byte, error) {
	var value []byte
	result := make(chan error, 1)
	go func() {
		var err error
		value, err = io.ReadAll(io.LimitReader(input, limits.MaxValueSize+1))
		result <- err
	}()
	select {
	case <-ctx.Done():
		return nil, ctx.Err()
	case err := <-result:
		if len(value) > limits.MaxValueSize {
			return nil, fmt.Errorf("%w: standard input exceeds the value limit of %d bytes", kvclient.ErrTooLarge, limits.MaxValueSize)
		}
		return value, err
	}
}
