package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/telwick/telwick/internal/encoding/jsonl"
	"github.com/telwick/telwick/internal/kvclient"
)

func init() { registerCommand(newGetCommand) }

func newGetCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "get KEY",
		Short: "Print the exact bytes of a key's value",
		Long:  "Print the exact bytes of a key's value, with no newline added. Exits 1 if the key is absent.",
		Args:  cobra.ExactArgs(1),
	}
	flags := addClientFlags(command)
	isJSON := command.Flags().Bool("json", false, "print a JSON Lines record, which includes the version")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		return flags.useClient(func(store *kvclient.Client) error {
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
