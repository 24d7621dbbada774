package main

import (
	"context"
	"fmt"
	"strconv"
	"strings"

	"github.com/telwick/telwick/client"
)

// checker finds the violations of these invariants:
//
//   - Each photo has its entry in the time index and in its album, and there is no other entry.
//   - A user's quota is the sum of the sizes of the photos. So a lost edit shows, too.
//   - The user of each login exists.
type checker struct {
	violations []string
	photoCount int
	// hasQuota holds each user that has a quota or a login.
	hasQuota map[string]bool

	// The other fields are about the user whose keys are being read. A scan returns them together.
	user             string
	quota, totalSize int64
	// entryBalances is 1 for an index key that only a photo implies, and -1 for one that only the index has.
	entryBalances map[string]int
}

// checkInvariants reads a cut, because a plain scan beside writes is no state that the cluster had.
func checkInvariants(ctx context.Context, store *client.Client) (*checker, error) {
	cut, err := store.CreateCut(ctx, client.CutOptions{})
	if err != nil {
		return nil, err
	}
	defer func() { _ = store.DeleteCut(ctx, cut.ID) }() // It also expires.
	c := &checker{hasQuota: map[string]bool{}, entryBalances: map[string]int{}}
	for record, err := range store.Scan(ctx, client.ScanOptions{Cut: cut.ID}) {
		if err == nil {
			err = c.addRecord(record)
		}
		if err != nil {
			return nil, err
		}
	}
	c.finishUser()
	for user, hasQuota := range c.hasQuota {
		if !hasQuota {
			c.addViolation("the user %s has a login, but does not exist", user)
		}
	}
	return c, nil
}

func (c *checker) addViolation(format string, arguments ...any) {
	c.violations = append(c.violations, fmt.Sprintf(format, arguments...))
}

func (c *checker) addRecord(record client.Record) (err error) {
	if strings.HasPrefix(string(record.Key), "login/") {
		if _, isKnown := c.hasQuota[string(record.Value)]; !isKnown {
			c.hasQuota[string(record.Value)] = false
		}
		return nil
	}
	user, kind := splitKey(record.Key)
	if user != c.user && user != "" {
		c.finishUser()
		c.user = user
	}
	switch kind {
	case "quota":
		c.hasQuota[user] = true
		c.quota, err = strconv.ParseInt(string(record.Value), 10, 64)
	case "time", "album":
		c.entryBalances[string(record.Key)]--
	case "photo":
		var p photo
		p, err = decodePhoto(record)
		c.photoCount, c.totalSize = c.photoCount+1, c.totalSize+p.Size
		c.entryBalances[string(p.formatTimeKey())]++
		c.entryBalances[string(p.formatAlbumKey())]++
	}
	return err
}

func (c *checker) finishUser() {
	for key, balance := range c.entryBalances {
		if balance > 0 {
			c.addViolation("the index entry %s is missing", key)
		} else if balance < 0 {
			c.addViolation("the index entry %s belongs to no photo", key)
		}
	}
	if c.quota != c.totalSize {
		c.addViolation("the quota of %s is %d, and its photos have %d bytes", c.user, c.quota, c.totalSize)
	}
	c.quota, c.totalSize = 0, 0
	clear(c.entryBalances)
}
