package encryption

import (
	"bytes"
	"context"
	"errors"
	"io"
	"maps"
	"slices"
	"strings"

	"filippo.io/age"

	"github.com/telwick/telwick/internal/job/blob"
)

// headSize is the part of a file that shows whether it is encrypted.
const headSize = 128

// scope is what a reader needs from an encrypted export.
type scope int

const (
	scopeRecords scope = iota
	scopeDocuments
	scopeOutlines
)

// access is the credentials of the readers that a context opens.
type access struct {
	identities Identities
	scope      scope
}

type accessKey struct{}

// WithIdentities makes NewReader decrypt with identities, and refuse the documents of an export whose records they cannot read.
func WithIdentities(ctx context.Context, identities Identities) context.Context {
	return context.WithValue(ctx, accessKey{}, access{identities, scopeRecords})
}

// WithJobKeys is WithIdentities for a reader that can do without the records.
func WithJobKeys(ctx context.Context, identities Identities) context.Context {
	return context.WithValue(ctx, accessKey{}, access{identities, scopeDocuments})
}

// WithOutlines makes NewReader return the outline of each document that identities, which may be empty, cannot decrypt.
func WithOutlines(ctx context.Context, identities Identities) context.Context {
	return context.WithValue(ctx, accessKey{}, access{identities, scopeOutlines})
}

// keyError reports a file that is intact, but is not encrypted to the keys of the store.
type keyError struct{ error }

func (e keyError) Unwrap() error { return e.error }

// IsKeyMismatch reports whether err means that a file was written for other keys.
func IsKeyMismatch(err error) bool { return errors.As(err, new(keyError)) }

type damageError struct{ error }

// IsDamage reports whether err means that an encrypted file was changed or truncated.
func IsDamage(err error) bool { return errors.As(err, new(damageError)) }

// store lists, publishes and deletes the stored files as they are, so a listing has the encrypted sizes.
type store struct {
	blob.Store
	access
	// isOutput requires that each document is encrypted to exactly recipients, or is plaintext if there is none.
	isOutput                  bool
	recipients, jobRecipients Recipients
	dataKeys, documentKeys    []age.Recipient
}

// NewReader returns a view of stored that decrypts with the identities of ctx. Plaintext files pass through.
func NewReader(ctx context.Context, stored blob.Store) blob.Store {
	credentials, _ := ctx.Value(accessKey{}).(access)
	return &store{Store: stored, access: credentials}
}

// OutputKeys configures NewOutput. The zero value writes plaintext.
type OutputKeys struct {
	Recipients Recipients
	// JobRecipients can read the documents only.
	JobRecipients Recipients
	// Identities must include that of a recipient or of a job recipient.
	Identities Identities
}

// NewOutput returns a view of stored that encrypts each new file. It refuses to open a document that was written with
// other recipients, so no writer continues such an export.
func NewOutput(stored blob.Store, keys OutputKeys) (_ blob.Store, err error) {
	output := &store{
		Store: stored, access: access{keys.Identities, scopeDocuments}, isOutput: true, recipients: keys.Recipients, jobRecipients: keys.JobRecipients,
	}
	if len(keys.Recipients) == 0 {
		return output, nil
	}
	if output.dataKeys, err = keys.Recipients.parse(); err != nil {
		return nil, err
	}
	if output.documentKeys, err = slices.Concat(keys.Recipients, keys.JobRecipients).parse(); err != nil {
		return nil, err
	}
	return output, nil
}

// CanDecryptOutput reports whether the writer of output can read its own data files.
func CanDecryptOutput(output blob.Store) bool {
	s, isWrapped := output.(*store)
	return !isWrapped || len(s.recipients) == 0 || len(s.identities.selectMatching(s.recipients)) > 0
}

func isDocument(name string) bool { return strings.HasSuffix(name, ".json") }

func (s *store) Create(name string) (blob.Writer, error) {
	output, err := s.Store.Create(name)
	switch {
	case err != nil || len(s.recipients) == 0:
		return output, err
	case isDocument(name):
		return s.newDocumentWriter(output), nil
	}
	return newDataWriter(output, s.dataKeys)
}

// storedFile takes the ciphertext of a file. It calls flush before the file ends.
type storedFile struct {
	blob.Writer
	size  int64
	flush func() error
}

func (f *storedFile) Write(data []byte) (int, error) {
	f.size += int64(len(data))
	return f.Writer.Write(data)
}

func (f *storedFile) Commit(ctx context.Context) error {
	if err := f.flush(); err != nil {
		f.Abort()
		return err
	}
	return f.Writer.Commit(ctx)
}

func (f *storedFile) Stage(ctx context.Context) (string, error) {
	if err := f.flush(); err != nil {
		f.Abort()
		return "", err
	}
	return f.Writer.Stage(ctx)
}

func (s *store) Open(ctx context.Context, name string) (io.ReadSeekCloser, error) {
	file, err := s.Store.Open(ctx, name)
	if err != nil {
		return nil, err
	}
	content, err := s.decryptFile(name, file)
	if err != nil {
		file.Close()
		return nil, err
	}
	return content, nil
}

func (s *store) decryptFile(name string, file io.ReadSeekCloser) (io.ReadSeekCloser, error) {
	head, err := io.ReadAll(io.LimitReader(file, headSize))
	if err == nil {
		_, err = file.Seek(0, io.SeekStart)
	}
	switch {
	case err != nil:
		return nil, err
	case !isDocument(name) && bytes.HasPrefix(head, []byte(ageIntro)):
		return s.openData(name, file)
	case !isDocument(name):
		return file, nil
	case isEnvelope(head):
		return s.openEnvelope(file)
	case len(s.recipients) > 0:
		return nil, keyError{CheckSameRecipients(s, nil, s.recipients)}
	}
	return file, nil
}

func (s *store) openData(name string, file io.ReadSeekCloser) (io.ReadSeekCloser, error) {
	header, err := age.ExtractHeader(file)
	if err != nil {
		return nil, classifyReadError(err)
	}
	fileKey, err := age.DecryptHeader(header, slices.Collect(maps.Values(s.identities))...)
	if len(s.identities) == 0 || errors.As(err, new(*age.NoIdentityMatchError)) {
		return nil, keyError{newRefusal("%s/%s is encrypted, and no --identity decrypts it", s, name)}
	} else if err != nil {
		return nil, damageError{err}
	}
	return &dataReader{source: file, Closer: file, fileKey: fileKey}, nil
}

// CheckSameRecipients refuses to continue the export in location, which is encrypted to existing, with requested.
func CheckSameRecipients(location blob.Store, existing, requested Recipients) error {
	switch {
	case slices.Equal(existing, requested):
		return nil
	case len(existing) == 0:
		return newRefusal("the export in %s is not encrypted, so --encrypt-to cannot continue it: start a new full export", location)
	case len(requested) == 0:
		return newRefusal("the export in %s is encrypted, and this would continue it in plaintext: give --encrypt-to with %s", location, existing)
	}
	return newRefusal("the export in %s is encrypted to %s, not to %s: give the same --encrypt-to, or start a new full export", location, existing, requested)
}
