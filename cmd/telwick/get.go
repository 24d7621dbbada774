package main

import (
	"context"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/telwick/telwick/internal/encoding/jsonl"
	"github.com/telwick/telwick/internal/kvclient"
)

func init() { registerCommand(newGetCommand) }

func newGetCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "get KEY...",
		Short: "Print the exact bytes of a key's value",
		Long: `Print the exact bytes of a key's value, with no newline added. Exits 1 if the key is absent.

With --json, it takes up to 1,000 keys, and reads those of one {tag} at one moment. It prints the
records that are present, in the order of the keys, and exits 1 if any is absent.`,
		Args: cobra.MinimumNArgs(1),
	}
	flags := addClientFlags(command)
	isJSON := command.Flags().Bool("json", false, "print a JSON Lines record, which includes the version")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if len(arguments) > 1 && !*isJSON {
			return withExitCode(exitInvalid, fmt.Errorf("got %d keys, which need --json; quote a key that contains a space", len(arguments)))
		}
		return flags.useClient(func(store *kvclient.Client) error {
			if len(arguments) > 1 {
				return printManyRecords(command.Context(), store, arguments, command.OutOrStdout())
			}
			key := []byte(arguments[0])
			record, err := store.Get(command.Context(), key)
			if err != nil {
				return fmt.Errorf("get %.80q: %w", key, err)
			}
			output := record.Value
			if *isJSON {
				output = jsonl.AppendRecord(nil, key, record.Value, record.Version)
			}
			_, err = command.OutOrStdout().Write(output)
			return err
		})
	}
	return command
}

func printManyRecords(ctx context.Context, store *kvclient.Client, arguments []string, stdout io.Writer) error {
	keys := make([][]byte, len(arguments))
	for i, argument := range arguments {
		keys[i] = []byte(argument)
	}
	records, err := store.GetMany(ctx, keys)
	if err != nil {
		return err
	}
	var lines []byte
	var absentKeys [][]byte
	for _, record := range records {
		if record.Version == 0 {
			absentKeys = append(absentKeys, record.Key)
		} else {
			lines = jsonl.AppendRecord(lines, record.Key, record.Value, record.Version)
		}
	}
	if _, err := stdout.Write(lines); err != nil || len(absentKeys) == 0 {
		return err
	}
	return fmt.Errorf("get %.80q: %w; %d of %d keys are absent", absentKeys[0], kvclient.ErrNotFound, len(absentKeys), len(keys))
}
