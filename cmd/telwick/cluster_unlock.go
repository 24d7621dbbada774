package main

import (
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/telwick/telwick/internal/job/copyjob"
	"github.com/telwick/telwick/internal/kvclient"
)

func newClusterUnlockCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "unlock",
		Short: "End the locks of an abandoned copy to this cluster",
		Long: `End the locks of an abandoned copy to this cluster, in every segment, so that others can write again.

That copy cannot write or resume afterwards, and the cluster may hold only a part of its records.`,
		Args: cobra.NoArgs,
	}
	flags := addClientFlags(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		return flags.useClient(func(cluster *kvclient.Client) error {
			jobNames, err := copyjob.Unlock(command.Context(), cluster)
			if err != nil {
				return classifyJobError(err, "")
			}
			result := "the cluster was not locked"
			if len(jobNames) > 0 {
				result = "ended the locks of " + strings.Join(jobNames, ", ")
			}
			_, err = fmt.Fprintln(command.OutOrStdout(), result)
			return err
		})
	}
	return command
}
