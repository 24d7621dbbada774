package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"strings"

	"github.com/telwick/telwick/client"
	"github.com/telwick/telwick/position"
)

// The keys of a user share the tag {USER}, so that one Commit changes them together:
//
//	{USER}/photo/ID         the photo, as JSON
//	{USER}/time/TIME/ID     empty; TIME falls as the photo's time rises, so the newest is first
//	{USER}/album/ALBUM/ID   empty
//	{USER}/quota            the sum of the photos' sizes
//	login/LOGIN             USER

// maxTime is the largest time of 13 digits, in Unix milliseconds.
const maxTime = 9_999_999_999_999

// maxAttempts bounds the retries of one change.
const maxAttempts = 20

type photo struct {
	User string `json:"user"`
	ID   string `json:"id"`
	// Time is in Unix milliseconds.
	Time  int64  `json:"time"`
	Album string `json:"album"`
	Size  int64  `json:"size"`
	// Revision counts the user's changes. A backfill changes only Schema.
	Revision int    `json:"revision"`
	Schema   int    `json:"schema"`
	Metadata string `json:"metadata"`

	// version is that of the record from which the photo was read.
	version uint64
}

func formatPhotoKey(user, id string) []byte { return fmt.Appendf(nil, "{%s}/photo/%s", user, id) }
func formatQuotaKey(user string) []byte     { return fmt.Appendf(nil, "{%s}/quota", user) }
func formatTimePrefix(user string) []byte   { return fmt.Appendf(nil, "{%s}/time/", user) }

func formatTimeBound(user string, time int64) []byte {
	return fmt.Appendf(formatTimePrefix(user), "%013d/", maxTime-time)
}

func (p photo) formatKey() []byte     { return formatPhotoKey(p.User, p.ID) }
func (p photo) formatTimeKey() []byte { return append(formatTimeBound(p.User, p.Time), p.ID...) }

func (p photo) formatAlbumKey() []byte {
	return fmt.Appendf(nil, "{%s}/album/%s/%s", p.User, p.Album, p.ID)
}

func (p photo) encode() []byte {
	value, _ := json.Marshal(p) // Strings and integers cannot fail.
	return value
}

func decodePhoto(record client.Record) (photo, error) {
	decoded := photo{version: record.Version}
	if err := json.Unmarshal(record.Value, &decoded); err != nil {
		return decoded, fmt.Errorf("decode %q: %w", record.Key, err)
	}
	return decoded, nil
}

// splitKey returns the user of a key and its kind, such as "photo". Both are empty for a key without a tag.
func splitKey(key []byte) (user, kind string) {
	tag, hasTag := position.FindTag(key)
	if !hasTag {
		return "", ""
	}
	kind, _, _ = strings.Cut(strings.TrimPrefix(string(key), "{"+string(tag)+"}/"), "/")
	return string(tag), kind
}

// library holds the operations of the service. Each leaves the data valid, wherever the process is killed.
type library struct{ store *client.Client }

// createUser writes two tags, so it cannot be atomic. Its order keeps a login from naming an absent user, also in a backup.
func (l library) createUser(ctx context.Context, login, user string) error {
	if _, err := l.store.Put(ctx, formatQuotaKey(user), []byte("0"), client.IfAbsent()); err != nil && !errors.Is(err, client.ErrConditionFailed) {
		return err
	}
	_, err := l.store.Put(ctx, []byte("login/"+login), []byte(user))
	return err
}

// newUploadMutations has a condition, so that a repeated upload does not count twice.
func newUploadMutations(p photo) []client.Mutation {
	return []client.Mutation{
		{Key: p.formatKey(), Value: p.encode(), IfAbsent: true},
		{Key: p.formatTimeKey()},
		{Key: p.formatAlbumKey()},
		{Key: formatQuotaKey(p.User), Add: &p.Size},
	}
}

// uploadPhoto succeeds without a change if the photo's ID exists.
func (l library) uploadPhoto(ctx context.Context, p photo) error {
	_, err := l.store.Commit(ctx, newUploadMutations(p))
	if errors.Is(err, client.ErrConditionFailed) && !errors.Is(err, client.ErrNotInteger) && !errors.Is(err, client.ErrOverflow) {
		return nil
	}
	return err
}

// editPhoto sets the album and the size of p, and returns its new revision, or client.ErrNotFound.
func (l library) editPhoto(ctx context.Context, p photo, album string, size int64) (revision int, err error) {
	err = l.commitOnPhoto(ctx, p, func(current photo) []client.Mutation {
		edited := current
		edited.Album, edited.Size, edited.Revision = album, size, current.Revision+1
		revision = edited.Revision
		mutations := []client.Mutation{
			{Key: edited.formatKey(), Value: edited.encode(), IfVersion: current.version},
			{Key: formatQuotaKey(p.User), Add: new(edited.Size - current.Size)},
		}
		if edited.Album != current.Album {
			mutations = append(mutations, client.Mutation{Key: current.formatAlbumKey(), Delete: true}, client.Mutation{Key: edited.formatAlbumKey()})
		}
		return mutations
	})
	return revision, err
}

// deletePhoto returns client.ErrNotFound if p is already deleted.
func (l library) deletePhoto(ctx context.Context, p photo) error {
	return l.commitOnPhoto(ctx, p, func(current photo) []client.Mutation {
		return []client.Mutation{
			{Key: current.formatKey(), Delete: true, IfVersion: current.version},
			{Key: current.formatTimeKey(), Delete: true},
			{Key: current.formatAlbumKey(), Delete: true},
			{Key: formatQuotaKey(p.User), Add: new(-current.Size)},
		}
	})
}

// commitOnPhoto commits the mutations for p, and after a conflict those for its current state. They must have the
// condition of that version, which also makes a retry safe when the outcome is unknown: at most one attempt on a version applies.
func (l library) commitOnPhoto(ctx context.Context, p photo, buildMutations func(current photo) []client.Mutation) error {
	for attempt := 1; ; attempt++ {
		_, err := l.store.Commit(ctx, buildMutations(p))
		if attempt == maxAttempts || (!errors.Is(err, client.ErrConditionFailed) && !errors.Is(err, client.ErrOutcomeUnknown)) {
			return err
		}
		record, err := l.store.Get(ctx, p.formatKey())
		if err != nil {
			return err
		}
		if p, err = decodePhoto(record); err != nil {
			return err
		}
	}
}

// listPhotos returns up to limit photos of user, newest first, from the time until.
func (l library) listPhotos(ctx context.Context, user string, until int64, limit int) (photos []photo, err error) {
	options := client.ScanOptions{Prefix: formatTimePrefix(user), StartKey: formatTimeBound(user, until), PageRecords: limit}
	var keys [][]byte
	for page := new(client.Page); !page.Done && len(keys) < limit; options.PageRecords = limit - len(keys) {
		if page, err = l.store.ReadPage(ctx, page.Interval.End, options); err != nil {
			return nil, err
		}
		for _, entry := range page.Records {
			keys = append(keys, formatPhotoKey(user, string(entry.Key[len(options.StartKey):])))
		}
	}
	records, err := l.store.GetMany(ctx, keys)
	if err != nil {
		return nil, err
	}
	for _, record := range records {
		if record == nil {
			continue // It was deleted after the index was read.
		}
		decoded, err := decodePhoto(*record)
		if err != nil {
			return nil, err
		}
		photos = append(photos, decoded)
	}
	return photos, nil
}
