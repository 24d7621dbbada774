package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/telwick/telwick/internal/kvclient"
)

func init() { registerCommand(newDeleteCommand) }

func newDeleteCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "delete KEY",
		Short: "Delete a key",
		Long:  "Delete a key. Succeeds whether or not the key exists; exits 1 if a condition does not hold.",
		Args:  cobra.ExactArgs(1),
	}
	flags := addClientFlags(command)
	getConditions := addConditionFlags(command)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		return flags.useClient(func(store *kvclient.Client) error {
			if err := store.Delete(command.Context(), []byte(arguments[0]), getConditions()...); err != nil {
				return fmt.Errorf("delete %.80q: %w", arguments[0], err)
			}
			return nil
		})
	}
	return command
}
