package main

import (
	"fmt"
	"runtime"

	"github.com/spf13/cobra"

	"github.com/telwick/telwick/internal/base/version"
)

func init() { registerCommand(newVersionCommand) }

func newVersionCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "version",
		Short: "Print the version",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			_, err := fmt.Fprintln(command.OutOrStdout(), describeBuild())
			return err
		},
	}
}

func describeBuild() string {
	return fmt.Sprintf("telwick %s %s %s/%s", version.Get(), runtime.Version(), runtime.GOOS, runtime.GOARCH)
}
