package main

import (
	"context"
	"errors"
	"maps"
	"regexp"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/telwick/telwick/internal/job"
	"github.com/telwick/telwick/internal/job/archive"
	"github.com/telwick/telwick/internal/job/blob"
	"github.com/telwick/telwick/internal/job/encryption"
)

const (
	identityFlag = "identity"
	// age allocates a buffer for each 64 KiB that it decrypts, so a job with a small heap would collect garbage after each MiB.
	// An unused allocation makes that every 7 MiB; see journal/decisions/encryption.md.
	gcBallastSize = 32 << 20
)

// secretKey matches an identity, which an error would quote if it is given in place of another argument.
var secretKey = regexp.MustCompile(`(?i)AGE-SECRET-KEY-(PQ-)?1[A-Z0-9]+`)

// keyFlags is the value of --identity, and also holds --encrypt-to. Neither is checked while the flags are parsed,
// because that error would quote a secret given by mistake.
type keyFlags struct {
	identityPaths, recipients []string
	// identities is nil until the files are read, which a pipe allows only once.
	identities encryption.Identities
	gcBallast  []byte
}

func (k *keyFlags) Set(path string) error {
	k.identityPaths = append(k.identityPaths, path)
	return nil
}

func (*keyFlags) String() string { return "" }
func (*keyFlags) Type() string   { return "stringArray" }

func addIdentityFlag(command *cobra.Command) {
	if command.Flags().Lookup(identityFlag) == nil {
		command.Flags().Var(&keyFlags{}, identityFlag, "decrypt with the age secret keys in `FILE`; may be repeated")
	}
}

// addEncryptionFlags is for each command that calls openOutput.
func addEncryptionFlags(command *cobra.Command) {
	addIdentityFlag(command)
	command.Flags().Lookup(identityFlag).Usage += ". A key of no recipient is a job key: it can read the new manifests and checkpoints, but no record"
	command.Flags().StringArrayVar(&getKeyFlags(command).recipients, "encrypt-to", nil, "encrypt to the age public key `RECIPIENT`; may be repeated")
}

func getKeyFlags(command *cobra.Command) *keyFlags {
	return command.Flags().Lookup(identityFlag).Value.(*keyFlags)
}

func (k *keyFlags) readIdentities() (_ encryption.Identities, err error) {
	if k.identities == nil {
		k.identities, err = encryption.ReadIdentities(k.identityPaths)
		if len(k.identities) > 0 {
			k.gcBallast = make([]byte, gcBallastSize)
		}
	}
	return k.identities, err
}

// loadOutputKeys takes no recipient of the input for a job key, so that a replaced key cannot read the output.
func loadOutputKeys(command *cobra.Command, inputRecipients encryption.Recipients) (keys encryption.OutputKeys, err error) {
	flags := getKeyFlags(command)
	if keys.Recipients, err = encryption.ParseRecipients(flags.recipients); err != nil {
		return keys, err
	}
	if keys.Identities, err = flags.readIdentities(); err != nil {
		return keys, err
	}
	if len(keys.Recipients) == 0 {
		if len(keys.Identities) > 0 {
			err = withExitCode(exitInvalid, errors.New("--identity does not encrypt the output: give --encrypt-to RECIPIENT as well"))
		}
		return keys, err
	}
	keys.JobRecipients = keys.Identities.ListRecipients(slices.Concat(keys.Recipients, inputRecipients)...)
	if len(keys.JobRecipients) > 0 {
		return keys, nil
	}
	jobKey, err := loadDefaultJobKey(command.Context(), keys.Recipients)
	if err != nil {
		command.PrintErrf("cannot keep a job key, so a resume, another segment or an increment needs the identity of a recipient: %v\n", err)
		jobKey, err = encryption.GenerateJobKey(keys.Recipients)
	}
	maps.Copy(keys.Identities, jobKey)
	keys.JobRecipients = jobKey.ListRecipients()
	return keys, err
}

func loadDefaultJobKey(ctx context.Context, recipients encryption.Recipients) (encryption.Identities, error) {
	directory, err := job.PrepareCacheDirectory()
	if err != nil {
		return nil, err
	}
	return encryption.LoadJobKey(ctx, directory, recipients)
}

// openOutput opens the destination of an export. input, unless nil, is the export whose records it will hold.
func openOutput(command *cobra.Command, location string, timeout time.Duration, input *archive.Export) (blob.Store, error) {
	var inputRecipients encryption.Recipients
	for _, link := range input.ListChain() {
		inputRecipients = append(inputRecipients, link.Recipients...)
	}
	keys, err := loadOutputKeys(command, inputRecipients)
	if err != nil {
		return nil, err
	}
	store, err := blob.Open(command.Context(), location, timeout)
	if err != nil {
		return nil, err
	}
	return encryption.NewOutput(store, keys)
}

// openBase opens the export that an increment continues. That needs its manifest, but not its records.
func openBase(command *cobra.Command, open exportOpener, location string, timeout time.Duration) (*archive.Export, error) {
	keys, err := loadOutputKeys(command, nil)
	if err != nil {
		return nil, err
	}
	ctx := encryption.WithJobKeys(command.Context(), keys.Identities)
	if len(keys.Recipients) == 0 {
		ctx = encryption.WithOutlines(ctx, nil) // The check below then names the missing flag.
	}
	base, err := openExportWith(ctx, command, open, location, timeout)
	if err != nil {
		return nil, err
	}
	return base, encryption.CheckSameRecipients(base.Store, base.Recipients, keys.Recipients)
}
