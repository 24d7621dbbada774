package main

import (
	"context"
	cryptorand "crypto/rand"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/telwick/telwick/client"
)

const (
	// Generated photos are from the three years after firstTime.
	firstTime, timeSpan = 1_700_000_000_000, 100_000_000_000
	listingSize         = 20
	// maxConcurrentActions bounds the memory of a workload whose cluster is unavailable.
	maxConcurrentActions = 1000
)

func formatUser(index int) string { return fmt.Sprint("u", index) }
func generateID() string          { return cryptorand.Text()[:16] }
func generateAlbum() string       { return fmt.Sprint("a", rand.N(5)) }
func generateSize() int64         { return 1<<20 + rand.Int64N(8<<20) }

// generatePhoto returns a photo of about 0.9 KB.
func generatePhoto(user string) photo {
	var metadata strings.Builder
	for field := range 40 {
		fmt.Fprintf(&metadata, "exif.field%d=%d;", field, rand.N(100_000))
	}
	return photo{User: user, ID: generateID(), Time: firstTime + rand.Int64N(timeSpan), Album: generateAlbum(), Size: generateSize(), Metadata: metadata.String()}
}

// loadUsers creates userCount users, and uploads photoCount photos for each.
func (l library) loadUsers(ctx context.Context, userCount, photoCount int) error {
	users, ctx := errgroup.WithContext(ctx)
	users.SetLimit(128)
	for index := 0; index < userCount && ctx.Err() == nil; index++ {
		users.Go(func() error {
			err := l.createUser(ctx, generateID(), formatUser(index))
			for count := 0; count < photoCount && err == nil; count++ {
				err = l.uploadPhoto(ctx, generatePhoto(formatUser(index)))
			}
			return err
		})
	}
	return users.Wait()
}

// runWorkload starts actionRate actions of users a second, until stop is closed or one fails.
func (l library) runWorkload(ctx context.Context, stop <-chan struct{}, userCount, schema int, actionRate float64) error {
	actions, ctx := errgroup.WithContext(ctx)
	actions.SetLimit(maxConcurrentActions)
	for startTime := time.Now(); ; {
		startTime = startTime.Add(time.Duration(rand.ExpFloat64() / actionRate * float64(time.Second)))
		select {
		case <-stop:
			return actions.Wait()
		case <-ctx.Done():
			return actions.Wait()
		case <-time.After(time.Until(startTime)):
			actions.Go(func() error { return l.performAction(ctx, formatUser(rand.N(userCount)), schema) })
		}
	}
}

// performAction lists photos and makes one random change. Once that is acknowledged, it prints the
// action, the key, the photo's revision and the latency of the change in microseconds.
func (l library) performAction(ctx context.Context, user string, schema int) error {
	photos, err := l.listPhotos(ctx, user, firstTime+rand.Int64N(timeSpan), listingSize)
	if err != nil {
		return err
	}
	var action string
	var key []byte
	var revision int
	uploaded, startTime := generatePhoto(user), time.Now()
	uploaded.Schema = schema
	switch choice := rand.N(20); {
	case choice == 0:
		login := generateID()
		action, key, err = "register", []byte("login/"+login), l.createUser(ctx, login, generateID())
	case choice < 5 || len(photos) == 0:
		action, key, err = "upload", uploaded.formatKey(), l.uploadPhoto(ctx, uploaded)
	case choice < 10:
		p := photos[rand.N(len(photos))]
		action, key, err = "delete", p.formatKey(), l.deletePhoto(ctx, p)
	default:
		p := photos[rand.N(len(photos))]
		action, key = "edit", p.formatKey()
		revision, err = l.editPhoto(ctx, p, generateAlbum(), generateSize())
	}
	if errors.Is(err, client.ErrNotFound) || (errors.Is(err, client.ErrHeld) && !errors.Is(err, client.ErrOutcomeUnknown)) {
		return nil // Another action has deleted the photo, or it is under a legal hold.
	} else if err != nil {
		return fmt.Errorf("%s %s: %w", action, key, err)
	}
	_, err = fmt.Printf("%s %s %d %d\n", action, key, revision, time.Since(startTime).Microseconds())
	return err
}
