package main

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"os"
	"strconv"

	"github.com/spf13/cobra"

	"github.com/telwick/telwick/internal/control/admin"
	"github.com/telwick/telwick/internal/job"
	"github.com/telwick/telwick/internal/job/auditjob"
	"github.com/telwick/telwick/internal/job/textfile"
	"github.com/telwick/telwick/internal/kvclient"
	"github.com/telwick/telwick/internal/protocol/hold"
	"github.com/telwick/telwick/internal/protocol/scanrange"
	"github.com/telwick/telwick/position"
)

func init() { registerCommand(newHoldCommand) }

func newHoldCommand() *cobra.Command {
	command := &cobra.Command{Use: "hold", Short: "Add, remove and list the legal holds that keep keys from changing"}
	command.AddCommand(newHoldAddCommand(), newHoldRemoveCommand(), newHoldListCommand())
	return command
}

// caseValue is the value of --case. It refuses an empty ID, such as a script's unset variable.
type caseValue string

func (v *caseValue) String() string { return string(*v) }

func (v *caseValue) Type() string { return "ID" }

func (v *caseValue) Set(text string) error {
	if *v != "" {
		return errors.New("the command takes one case")
	}
	*v = caseValue(text)
	return hold.ValidateCase(text)
}

func addCaseFlag(command *cobra.Command, usage string) *string {
	caseID := new(string)
	command.Flags().Var((*caseValue)(caseID), "case", usage)
	return caseID
}

func newHoldAddCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "add --case ID (--key KEY | --prefix PREFIX | --file FILE)",
		Short: "Keep keys from being overwritten or deleted",
		Long: `Keep keys from being overwritten or deleted, by any client or job.

A key under a held prefix can still be created, and is then held. The command is not atomic: repeat
it until it exits 0. Repeating it changes nothing.`,
		Args: cobra.NoArgs,
	}
	caseID := addCaseFlag(command, "`ID` of the case, by which hold remove releases the keys")
	keys := command.Flags().StringArray("key", nil, "hold this `KEY`; repeatable")
	prefixes := command.Flags().StringArray("prefix", nil, "hold every key under this `PREFIX`, which starts with a whole {tag}; repeatable")
	paths := command.Flags().StringArray("file", nil, "hold the keys and prefixes of this CSV `FILE`, as for audit --holds, or - for standard input; repeatable")
	var dialect textfile.Dialect
	addDialectFlags(command, &dialect)
	requireFlags(command, "case")
	return setStoreAction(command, func(ctx context.Context, store *kvclient.Client, _ []string) error {
		if countNonEmpty(*keys, *prefixes, *paths) != 1 {
			return withExitCode(exitInvalid, errors.New("expected exactly one of --key, --prefix and --file"))
		}
		var holds []hold.Hold
		for _, key := range *keys {
			holds = append(holds, hold.Hold{Case: *caseID, Key: []byte(key)})
		}
		for _, prefix := range *prefixes {
			if err := auditjob.CheckLiteralHold(ctx, store, textfile.Hold{Key: prefix, IsPrefix: true}); err != nil {
				return fmt.Errorf("--prefix: %w", err)
			}
			holds = append(holds, hold.Hold{Case: *caseID, Key: []byte(prefix), IsPrefix: true})
		}
		for _, path := range *paths {
			listed, err := readHoldsFile(command, store, path, *caseID, dialect)
			if err != nil {
				return fmt.Errorf("--file %s: %w", path, err)
			}
			holds = append(holds, listed...)
		}
		holds = hold.Sort(holds)
		if err := store.AddHolds(ctx, holds); err != nil {
			return classifyJobError(err, "Some of the holds may not be enforced: repeat the command.")
		}
		_, err := fmt.Fprintf(command.OutOrStdout(), "%d holds of case %s are enforced\n", len(holds), *caseID)
		return err
	})
}

func countNonEmpty(lists ...[]string) (count int) {
	for _, list := range lists {
		count += min(len(list), 1)
	}
	return count
}

// readHoldsFile returns a valid hold of caseID for each key and prefix of the file at path.
func readHoldsFile(command *cobra.Command, store *kvclient.Client, path, caseID string, dialect textfile.Dialect) ([]hold.Hold, error) {
	input := command.InOrStdin()
	if path != "-" {
		file, err := os.Open(path)
		if err != nil {
			return nil, withExitCode(exitInvalid, err)
		}
		defer file.Close()
		input = file
	}
	var titleRows []textfile.Hold
	dialect.OnTitleHold = func(row textfile.Hold) { titleRows = append(titleRows, row) }
	dialect.OnTitle = func(lineNumber int, text string) {
		job.PrintTitleNotice(command.ErrOrStderr(), fmt.Sprintf("line %d of the holds", lineNumber), text)
	}
	rows, err := textfile.ReadHolds(input, dialect)
	if err != nil {
		return nil, err
	}
	holds := make([]hold.Hold, len(rows))
	for i, row := range rows {
		holds[i] = hold.Hold{Case: caseID, Key: []byte(row.Key), IsPrefix: row.IsPrefix}
		err := holds[i].Validate()
		if err == nil {
			err = auditjob.CheckLiteralHold(command.Context(), store, row)
		}
		if err != nil {
			return nil, fmt.Errorf("line %d: %w", row.LineNumber, err)
		}
	}
	for _, row := range titleRows {
		if row.IsPrefix && position.OfPrefix([]byte(row.Key)) != position.All() {
			return nil, job.NewInputError("line %d: %.80q is above the header, but reads as a prefix: move the header to the top, or pass --header-line", row.LineNumber, row.Key)
		}
	}
	return holds, auditjob.CheckTitleHolds(command.Context(), store, nil, titleRows)
}

func newHoldRemoveCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "remove --case ID",
		Short: "Remove every hold of a case",
		Long:  "Remove every hold of a case. It needs the admin role, and the nodes log it. A key stays held while another case covers it.",
		Args:  cobra.NoArgs,
	}
	caseID := addCaseFlag(command, "`ID` of the case")
	requireFlags(command, "case")
	return setStoreAction(command, func(ctx context.Context, store *kvclient.Client, _ []string) error {
		removedCount, err := store.RemoveCase(ctx, *caseID)
		if err != nil {
			return classifyJobError(err, "Some of the holds may remain.")
		}
		_, err = fmt.Fprintf(command.OutOrStdout(), "removed %d holds of case %s\n", removedCount, *caseID)
		return err
	})
}

func newHoldListCommand() *cobra.Command {
	command := &cobra.Command{Use: "list", Short: "List the holds, in position order", Args: cobra.NoArgs}
	caseID, isJSON := addCaseFlag(command, "list only the holds of the case with this `ID`"), addJSONFlag(command)
	var cutID string
	command.Flags().Var((*cutIDValue)(&cutID), "cut", "list the holds of the cut with this `ID`")
	var bounds scanrange.Parameters
	command.Flags().StringVar(&bounds.Token, "token", "", "list only the holds that cover a position from this token on")
	command.Flags().StringVar(&bounds.End, "end", "", "list only the holds that cover a position before this token")
	return setStoreAction(command, func(ctx context.Context, store *kvclient.Client, _ []string) error {
		interval, err := bounds.Resolve()
		if err != nil {
			return err
		}
		query := kvclient.HoldQuery{Interval: interval, Case: *caseID, Cut: cutID}
		if cutID != "" {
			cut, err := store.GetCut(ctx, cutID)
			if err != nil {
				return err
			}
			query.Interval = interval.Intersect(cut.Interval)
		}
		holds := store.ListHolds(ctx, query)
		if *isJSON {
			return printHoldsAsJSON(command.OutOrStdout(), holds)
		}
		rows := []string{"CASE\tKIND\tKEY\tADDED BY"}
		for h, err := range holds {
			if err != nil {
				return err
			}
			origin := "user"
			if h.SourceID != 0 {
				origin = "copy"
			}
			rows = append(rows, h.Case+"\t"+h.GetKindName()+"\t"+strconv.Quote(string(h.Key))+"\t"+origin)
		}
		return printTable(command.OutOrStdout(), rows)
	})
}

// printHoldsAsJSON leaves the array unterminated after an error.
func printHoldsAsJSON(output io.Writer, holds iter.Seq2[hold.Hold, error]) error {
	buffered, separator, end := bufio.NewWriter(output), "[\n  ", "[]\n"
	for h, err := range holds {
		if err != nil {
			return err
		}
		_, _ = buffered.Write(h.AppendJSON(append(buffered.AvailableBuffer(), separator...))) // Flush reports an error.
		separator, end = ",\n  ", "\n]\n"
	}
	_, _ = buffered.WriteString(end)
	return buffered.Flush()
}

// describeHolds returns the rows of `cluster status`.
func describeHolds(status *admin.Status) []string {
	if status.HoldCount == 0 {
		return nil
	}
	return []string{fmt.Sprintf("Legal holds: %d. `telwick hold list` lists them.", status.HoldCount)}
}
