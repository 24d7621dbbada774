package main

import (
	"context"
	"time"

	"github.com/spf13/cobra"

	"github.com/telwick/telwick/internal/job/archive"
	"github.com/telwick/telwick/internal/job/encryption"
)

const baseDirectoryFlag = "base-dir"

// exportOpener is archive.Open or one of its variants.
type exportOpener func(ctx context.Context, location string, timeout time.Duration, baseDirectories ...string) (*archive.Export, error)

// addBaseDirectoryFlag is for each command that calls openExport.
func addBaseDirectoryFlag(command *cobra.Command) {
	command.Flags().StringArray(baseDirectoryFlag, nil, "also search `DIR_OR_URL` for the bases of an incremental export; may be repeated")
	addIdentityFlag(command)
}

// openExport opens the export at location with its bases, and prints their notices.
func openExport(command *cobra.Command, open exportOpener, location string, timeout time.Duration) (*archive.Export, error) {
	identities, err := getKeyFlags(command).readIdentities()
	if err != nil {
		return nil, err
	}
	export, err := openExportWith(encryption.WithIdentities(command.Context(), identities), command, open, location, timeout)
	if err == nil && export.IsFinished() && !export.IsConsistent && (allowsInconsistent(command) || export.CheckCut(command.Context()) == nil) {
		command.PrintErrf("%s is not a cut: its intervals were read at different times, so a record that moved between keys can be missing or repeated\n", export.Store)
	}
	return export, err
}

// openExportWith is openExport with the keys of ctx.
func openExportWith(ctx context.Context, command *cobra.Command, open exportOpener, location string, timeout time.Duration) (*archive.Export, error) {
	baseDirectories, err := command.Flags().GetStringArray(baseDirectoryFlag)
	if err != nil {
		return nil, err
	}
	if command.Flags().Changed(timeFlag) {
		ctx = archive.WithRequestedTime(ctx, getRequestedTime(command))
	}
	export, err := open(ctx, location, timeout, baseDirectories...)
	if err == nil {
		export, err = selectState(command, export)
	}
	if err != nil {
		return nil, err
	}
	for _, notice := range export.ListNotices() {
		command.PrintErrln(notice)
	}
	return export, nil
}
