package main

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"os"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/term"

	"github.com/telwick/telwick/internal/control/admin"
	"github.com/telwick/telwick/internal/control/loss"
	"github.com/telwick/telwick/internal/protocol/pb"
)

func newClusterRecoverCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "recover",
		Short: "Continue without every node that does not answer; can lose writes",
		Long: `Continue without every node that does not answer, and wait until every partition
serves. An interval whose quorum is present loses nothing, unless a disk was
restored or damaged. One whose quorum is lost lacks the writes that only absent nodes hold.
The absent nodes never rejoin with their data, so first start every node that can.
A node runs the recovery, which continues if this command is killed.
If every partition serves, the command changes nothing and exits 1.`,
		Args: cobra.NoArgs,
	}
	var options admin.RecoverOptions
	isJSON, flags := addJSONFlag(command), command.Flags()
	isConfirmed := flags.BoolP("yes", "y", false, "do not ask for a confirmation")
	isDryRun := flags.Bool("dry-run", false, "list the absent nodes and the intervals to rebuild, and change nothing")
	flags.BoolVar(&options.AbandonsIntervals, "abandon-intervals", false, "give up the intervals of which no node that answers has a replica; they then refuse requests")
	flags.BoolVar(&options.CreatesCluster, "new-cluster-id", false, "continue as another cluster; required where the absent nodes could still serve")
	flags.BoolVar(&options.IsReadOnly, "read-only", false, "refuse writes from the start, until the setting read-only is turned off")
	return setAdminAction(command, func(ctx context.Context, client *admin.Client, _ []string) (err error) {
		var result *admin.RecoveryResult
		options.OnStep = func(step string) { command.PrintErrln(step) }
		if *isDryRun {
			result, err = client.PreviewRecovery(ctx)
		} else {
			if !*isConfirmed {
				if input, isFile := command.InOrStdin().(*os.File); !isFile || !term.IsTerminal(int(input.Fd())) {
					return withExitCode(exitInvalid, errors.New("a recovery can lose acknowledged writes; review it with --dry-run, and confirm it with --yes"))
				}
				options.Confirm = func(preview *admin.RecoveryResult) error { return confirmRecovery(ctx, command, preview) }
			}
			result, err = client.RecoverCluster(ctx, options)
		}
		switch {
		case result == nil:
			return err
		case *isJSON:
			return errors.Join(err, printJSON(command.OutOrStdout(), result))
		case *isDryRun:
			return printTable(command.OutOrStdout(), append(describeRecoveryResult(result), concludePreview(result)))
		}
		lines := describeRecoveryResult(result)
		if options.CreatesCluster {
			lines = append(lines, describeNewCluster(result.ClusterID)...)
		}
		if err == nil {
			lines = append(lines, "The recovery is complete. Repair now adds the missing replicas; `telwick cluster status` shows its progress.")
		}
		return errors.Join(err, printTable(command.OutOrStdout(), lines))
	})
}

func confirmRecovery(ctx context.Context, command *cobra.Command, preview *admin.RecoveryResult) error {
	if err := printTable(command.ErrOrStderr(), describeRecoveryResult(preview)); err != nil {
		return err
	}
	command.PrintErr("The absent nodes will never rejoin with their data. Type yes to continue: ")
	// The read cannot be cancelled, and Ctrl-C must still end the command.
	answers := make(chan string, 1)
	go func() {
		scanner := bufio.NewScanner(command.InOrStdin())
		scanner.Scan()
		answers <- scanner.Text()
	}()
	select {
	case answer := <-answers:
		if answer = strings.ToLower(strings.TrimSpace(answer)); answer != "yes" && answer != "y" {
			return withExitCode(exitInvalid, errors.New("the recovery was not confirmed, and nothing changed"))
		}
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

func describeRecoveryResult(result *admin.RecoveryResult) []string {
	lines := []string{"Absent nodes: none"}
	if len(result.AbsentNodeIDs) > 0 {
		lines[0] = "Absent nodes: " + formatIDs(result.AbsentNodeIDs)
	}
	switch result.SystemQuorum {
	case "":
	case pb.Quorum_QUORUM_PRESENT.Name():
		lines = append(lines, "System partition: quorum present")
	default:
		lines = append(lines, fmt.Sprintf("System partition: quorum %s; the last changes of nodes and settings may be lost", result.SystemQuorum),
			"That includes read-only mode, as after a cut-over. Only --read-only is sure to keep it.")
	}
	if len(result.Intervals) > 0 {
		lines = append(lines, "START\tEND\tQUORUM\tEFFECT")
	}
	var uncommitted []string
	for _, interval := range result.Intervals {
		lines = append(lines, fmt.Sprintf("%s\t%s\t%s\t%s", interval.Start.Token(), interval.End.Token(), interval.Quorum, describeEffect(interval)))
		if interval.UncommittedRecordCount > 0 {
			keys := make([]string, len(interval.UncommittedKeys))
			for index, key := range interval.UncommittedKeys {
				keys[index] = strconv.Quote(string(key))
			}
			uncommitted = append(uncommitted, fmt.Sprintf("The interval from %s keeps %d writes whose callers may have seen a failure. Keys: %s",
				interval.Start.Token(), interval.UncommittedRecordCount, strings.Join(keys, " ")),
				fmt.Sprintf("After the recovery, node %d lists all of them in v1/store/set-aside/uncommitted-*.keys of its data directory.", interval.SourceNodeID))
		}
	}
	return append(lines, uncommitted...)
}

func describeEffect(interval admin.RecoveredInterval) string {
	switch {
	case interval.Quorum == pb.Quorum_QUORUM_PRESENT.Name():
		return "no write is lost, unless a disk was restored or damaged"
	case interval.Quorum == pb.Quorum_QUORUM_NONE.Name():
		return "abandoned: it refuses requests"
	case interval.LastWriteTime.IsZero():
		return "acknowledged writes may be lost"
	}
	return fmt.Sprintf("writes acknowledged after %s may be lost", interval.LastWriteTime.Format(time.RFC3339Nano))
}

func concludePreview(preview *admin.RecoveryResult) string {
	if len(preview.Intervals) == 0 && preview.SystemQuorum == "" && !preview.NeedsNewClusterID {
		return "No partition needs a recovery."
	}
	arguments := "--yes"
	if preview.NeedsNewClusterID {
		arguments += " --new-cluster-id"
	}
	for _, interval := range preview.Intervals {
		if interval.Quorum == pb.Quorum_QUORUM_NONE.Name() {
			arguments += " --abandon-intervals"
			break
		}
	}
	return fmt.Sprintf("Nothing changed. `telwick cluster recover %s` performs this recovery.", arguments)
}

func describeNewCluster(clusterID string) []string {
	return []string{
		fmt.Sprintf("The present nodes are now cluster %s, which is also its name. The absent nodes remain the former cluster.", clusterID),
		"1. Keep the absent nodes stopped, and remove their addresses from --endpoints and --join: they can still serve the former cluster.",
		fmt.Sprintf("2. Restart every client. Give those that are pinned --cluster-id %s.", clusterID),
		fmt.Sprintf("3. Start empty nodes with --cluster-name %s. Set it for the present nodes too, which need it after a disk is replaced.", clusterID),
		"4. Start each backup chain again with a full export in a new location. Checkpoints and watermarks of the former cluster are refused.",
		"5. Audit the legal holds against each former baseline with --allow-foreign-baseline, and export a new baseline.",
	}
}

func describeRecovery(recovery loss.Recovery) string {
	var action string
	switch {
	case recovery.Kind == loss.KindFailedCheck:
		return fmt.Sprintf("Failed check at %s: exports, copies and reads since %s may have wrong records in the positions from %s to %s",
			recovery.Time.Format(time.RFC3339), recovery.Since.Format(time.RFC3339), recovery.Start.Token(), recovery.End.Token())
	case recovery.Kind == loss.KindForcedLoss:
		action = fmt.Sprintf("node %d was declared lost with --force", recovery.NodeID)
	case recovery.Kind == loss.KindSystemPartition:
		action = "the system partition was rebuilt, quorum " + recovery.Quorum
	case recovery.Quorum == pb.Quorum_QUORUM_NONE.Name():
		action = fmt.Sprintf("the positions from %s to %s were abandoned", recovery.Start.Token(), recovery.End.Token())
	default:
		action = fmt.Sprintf("the positions from %s to %s were rebuilt, quorum %s", recovery.Start.Token(), recovery.End.Token(), recovery.Quorum)
	}
	return fmt.Sprintf("Recovery at %s: %s", recovery.Time.Format(time.RFC3339), action)
}
