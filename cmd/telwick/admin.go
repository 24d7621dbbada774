package main

import (
	"context"
	"fmt"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"github.com/telwick/telwick/internal/control/admin"
)

// setAdminAction adds the client flags to command, and makes it call action with a connected client.
func setAdminAction(command *cobra.Command, action func(ctx context.Context, client *admin.Client, arguments []string) error) *cobra.Command {
	flags := addClientFlags(command)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		tlsConfig, err := flags.loadTLS()
		if err != nil {
			return err
		}
		client := admin.New(admin.Config{Endpoints: flags.endpoints, ClusterID: flags.clusterID, TLS: tlsConfig, Timeout: flags.timeout})
		defer client.Close()
		return action(command.Context(), client, arguments)
	}
	return command
}

// setIDAction is setAdminAction for a command whose one argument is the ID of a node or partition.
func setIDAction(command *cobra.Command, action func(ctx context.Context, client *admin.Client, id uint64) error) *cobra.Command {
	command.Args = cobra.ExactArgs(1)
	return setIDsAction(command, func(ctx context.Context, client *admin.Client, ids []uint64) error {
		return action(ctx, client, ids[0])
	})
}

// setIDsAction is setAdminAction for a command whose arguments are all IDs.
func setIDsAction(command *cobra.Command, action func(ctx context.Context, client *admin.Client, ids []uint64) error) *cobra.Command {
	return setAdminAction(command, func(ctx context.Context, client *admin.Client, arguments []string) error {
		var ids []uint64
		for _, argument := range arguments {
			id, err := strconv.ParseUint(strings.TrimSpace(argument), 10, 64)
			if err != nil || id == 0 {
				return withExitCode(exitInvalid, fmt.Errorf("%s ID %q is not a positive integer", command.Parent().Name(), argument))
			}
			ids = append(ids, id)
		}
		return action(ctx, client, ids)
	})
}
