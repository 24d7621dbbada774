package recoverytest

import (
	"errors"
	"fmt"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/kvclient"
	"github.com/telwick/telwick/test/virtualcluster"
)

const LostKey = "acknowledged-by-two-nodes"

const HistoryKeyCount = 20

// PutHistoryKeys writes enough keys that each side of a split has some.
func (c *Cluster) PutHistoryKeys(prefix string) {
	for index := range HistoryKeyCount {
		_, err := c.Store.Put(c.Context(), fmt.Appendf(nil, "%s-%02d", prefix, index), []byte("value"))
		require.NoError(c, err)
	}
}

// FindMissingHistoryKey returns the first error of a get of the keys of PutHistoryKeys.
func (c *Cluster) FindMissingHistoryKey(prefix string) error {
	for index := range HistoryKeyCount {
		if _, err := c.Store.Get(c.NewTimeoutContext(20*time.Second), fmt.Appendf(nil, "%s-%02d", prefix, index)); err != nil {
			return fmt.Errorf("get of the acknowledged key %s-%02d: %w", prefix, index, err)
		}
	}
	return nil
}

// PutRecordsWithin returns an error unless every record is written within timeout.
func (c *Cluster) PutRecordsWithin(timeout time.Duration) error {
	ctx := c.NewTimeoutContext(timeout)
	for index := range virtualcluster.RecordCount {
		if _, err := c.Store.Put(ctx, fmt.Append(nil, "key", index), []byte("value")); err != nil {
			return fmt.Errorf("put with a timeout of %v: %w", timeout, err)
		}
	}
	return nil
}

func (c *Cluster) CountScannedRecords() (count int) {
	for _, err := range c.Store.Scan(c.Context(), kvclient.ScanOptions{}) {
		require.NoError(c, err)
		count++
	}
	return count
}

// FindLostWrite returns an error if the cluster answers that LostKey is absent. A refusal to answer is no loss.
func (c *Cluster) FindLostWrite() error {
	if _, err := c.Store.Get(c.NewTimeoutContext(20*time.Second), []byte(LostKey)); errors.Is(err, kvclient.ErrNotFound) {
		return fmt.Errorf("get of the acknowledged key %q: %w", LostKey, err)
	}
	return nil
}

// RequireNoticedLoss requires that LostKey is lost, and that the scan with checkpoint notices that.
func (c *Cluster) RequireNoticedLoss(checkpoint *kvclient.Checkpoint) {
	c.Helper()
	c.WriteRecords() // The version counter passes its earlier value.
	require.Error(c, c.FindLostWrite())
	rollbacks, err := c.Store.FindRollbacks(c.Context(), checkpoint)
	require.NoError(c, err)
	require.NotEmpty(c, rollbacks)
}
