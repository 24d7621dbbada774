package simulation

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/telwick/telwick/client"
	"github.com/telwick/telwick/internal/control/setting"
	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/protocol/wire"
	"github.com/telwick/telwick/position"
)

// A ledger is a tag whose accounts sum to 0, and that has a counter of the transfers of each client. Its keys
// have no part in workload.history.
const (
	ledgerPrefix   = "{ledger"
	accountInfix   = "/account"
	accountCount   = 4
	maxLedgerCount = 8
)

func init() {
	requiredCounters = append(requiredCounters, "transfers applied", "transfers with a failed condition", "transfers with an unknown outcome",
		"transfers in a divided tag", "ledgers in one page", "ledgers in several pages of a cut", "splits refused within a tag")
}

func formatLedgerTag(index int) string { return fmt.Sprint(ledgerPrefix, index, "}") }

// transferCounter bounds the stored count of one client's transfers in one ledger.
type transferCounter struct {
	key string
	// lastCount is from the last applied transfer. maxCount counts the transfers that may have applied.
	lastCount, maxCount int64
}

// ledgers is the state of the transfers.
type ledgers struct {
	mu       sync.Mutex
	counters []*transferCounter
}

// runTransfers goes on to the next ledger once a split has divided the current one.
func (w *workload) runTransfers(ctx context.Context, c *client.Client, clientIndex int) {
	for ledgerIndex := range maxLedgerCount {
		tag := formatLedgerTag(ledgerIndex)
		counter := &transferCounter{key: fmt.Sprint(tag, "/transfers", clientIndex)}
		w.ledgers.mu.Lock()
		w.ledgers.counters = append(w.ledgers.counters, counter)
		w.ledgers.mu.Unlock()
		for err := error(nil); !errors.Is(err, client.ErrNotAtomic); err = w.transfer(ctx, c, tag, counter) {
			if !sleep(ctx, drawDuration(w.random, 2*w.config.MaxThinkTime)) {
				return
			}
		}
	}
}

// runLedgerSplits divides the ledgers in turn, which a split near the median seldom does. Under faults, any request may fail.
func (w *workload) runLedgerSplits(ctx context.Context) {
	pool, endpoints := wire.NewPool(&wire.Dialer{Network: w.network.StartHost("splitter")}), listEndpoints(w.machines)
	defer pool.Close()
	for ledgerIndex := 0; ledgerIndex < maxLedgerCount-1 && sleep(ctx, drawDuration(w.random, faultDuration)); {
		key := fmt.Append(nil, formatLedgerTag(ledgerIndex), accountInfix, accountCount/2)
		partition, err := w.admin.LocatePartition(ctx, key)
		if err != nil {
			continue
		}
		request := &pb.SplitRequest{PartitionId: partition.ID, Epoch: partition.Epoch, Position: position.OfKey(key).Encode()}
		for _, address := range endpoints { // Only the leader accepts it.
			callCtx, cancel := context.WithTimeout(ctx, time.Second)
			_, err = wire.MethodSplit.Call(callCtx, pool, wire.Target{Address: address}, request)
			cancel()
			if err != nil && strings.Contains(err.Error(), setting.MaxAtomicTagSize.Name) {
				w.count("splits refused within a tag")
			}
		}
		if partition, err = w.admin.LocatePartition(ctx, key); err == nil && partition.Start == position.OfKey(key) {
			ledgerIndex++
		}
	}
}

func (w *workload) transfer(ctx context.Context, c *client.Client, tag string, counter *transferCounter) error {
	mutations, err := w.drawTransfer(ctx, c, tag)
	if w.checkError(ctx, err); err != nil {
		return err
	}
	if w.random.IntN(20) == 0 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, drawDuration(w.random, 4*w.config.Network.MaxDelay))
		defer cancel()
	}
	counterIndex := w.random.IntN(len(mutations) + 1)
	result, err := c.Commit(ctx, slices.Insert(mutations, counterIndex, client.Mutation{Key: []byte(counter.key), Add: new(int64(1))}))
	w.logger.Debug("transfer", "counter", counter.key, "result", result, "error", err)
	switch {
	case err == nil:
		w.count("transfers applied")
		counter.maxCount++
		count := result.Sums[counterIndex]
		if count <= counter.lastCount || count > counter.maxCount {
			w.reportFailure("miscounted: %s is %d after a transfer; expected %d to %d", counter.key, count, counter.lastCount+1, counter.maxCount)
		}
		counter.lastCount = count
	case errors.Is(err, client.ErrOutcomeUnknown):
		w.count("transfers with an unknown outcome")
		counter.maxCount++
	case errors.Is(err, client.ErrConditionFailed):
		w.count("transfers with a failed condition")
	case errors.Is(err, client.ErrNotAtomic):
		w.count("transfers in a divided tag")
		if w.config.hasWholeTags() {
			w.reportFailure("divided: %s is below the default max-atomic-tag-size: %v", tag, err)
		}
	case !strings.Contains(err.Error(), "needs feature level"):
		w.checkError(ctx, err)
	}
	return err
}

// drawTransfer credits one account by an add. It debits another by an add, which a check may guard, or by a conditional put or delete.
func (w *workload) drawTransfer(ctx context.Context, c *client.Client, tag string) ([]client.Mutation, error) {
	indexes, amount := w.random.Perm(accountCount), 1+w.random.Int64N(1000)
	formatKey := func(rank int) []byte { return fmt.Append(nil, tag, accountInfix, indexes[rank]) }
	credit := client.Mutation{Key: formatKey(0), Add: &amount}
	action := pick(w.random, "add", "add", "check", "put", "delete")
	if action == "add" {
		return []client.Mutation{credit, {Key: formatKey(1), Add: new(-amount)}}, nil
	}
	record, err := c.Get(ctx, formatKey(1))
	if err != nil && !errors.Is(err, client.ErrNotFound) {
		return nil, err
	}
	balance, debit := w.parseLedgerValue(record), client.Mutation{Key: formatKey(1), IfVersion: record.Version, IfAbsent: record.Version == 0}
	switch action {
	case "check":
		debit.CheckOnly = true
		return []client.Mutation{credit, debit, {Key: formatKey(2), Add: new(-amount)}}, nil
	case "delete":
		debit.Delete, amount = true, balance
	default: // Leading zeros let the client encode the value.
		debit.Value = fmt.Appendf(nil, "%0*d", pick(w.random, 1, 90), balance-amount)
	}
	return []client.Mutation{credit, debit}, nil
}

// parseLedgerValue returns 0 for an absent record.
func (w *workload) parseLedgerValue(record client.Record) int64 {
	value, err := strconv.ParseInt(string(record.Value), 10, 64)
	if err != nil && record.Version != 0 {
		w.reportFailure("damaged: %s: %v", record.Key, err)
	}
	return value
}

// ledgerSums holds, by tag, the sum of the accounts in each page that has any.
type ledgerSums map[string][]int64

// takeLedgerRecords checks the ledgers that page covers, and returns its other records.
func (r *scanRecorder) takeLedgerRecords(page *client.Page) (others []client.Record) {
	sums := map[string]int64{}
	for _, record := range page.Records {
		if !strings.HasPrefix(string(record.Key), ledgerPrefix) {
			others = append(others, record)
		} else if tag, _, isAccount := strings.Cut(string(record.Key), accountInfix); isAccount && !r.scan.KeysOnly {
			sums[tag] += r.parseLedgerValue(record)
		}
	}
	r.pagesMu.Lock()
	defer r.pagesMu.Unlock()
	for tag, sum := range sums {
		r.ledgerSums[tag] = append(r.ledgerSums[tag], sum)
		if interval := position.OfPrefix([]byte(tag + accountInfix)); page.Interval.Intersect(interval) == interval {
			r.count("ledgers in one page")
			r.checkLedgerSum(tag, sum)
		}
	}
	return others
}

// checkLedgersOfCut follows a complete scan of a cut.
func (r *scanRecorder) checkLedgersOfCut() {
	for tag, pageSums := range r.ledgerSums {
		var sum int64
		for _, pageSum := range pageSums {
			sum += pageSum
		}
		if len(pageSums) > 1 {
			r.count("ledgers in several pages of a cut")
		}
		r.checkLedgerSum(tag, sum)
	}
}

func (r *scanRecorder) checkLedgerSum(tag string, sum int64) {
	if sum != 0 {
		r.reportFailure("unbalanced: the accounts of %s sum to %d in %s; expected 0", tag, sum, r.scan.Name)
	}
}

// checkTransferCounters requires that runTransfers has returned.
func (w *workload) checkTransferCounters(ctx context.Context, c *client.Client) error {
	var reads errgroup.Group
	for _, counter := range w.ledgers.counters {
		reads.Go(func() error {
			record, err := c.Get(ctx, []byte(counter.key))
			if err != nil && !errors.Is(err, client.ErrNotFound) {
				return err
			}
			if count := w.parseLedgerValue(record); count < counter.lastCount || count > counter.maxCount {
				w.reportFailure("miscounted: %s is %d; expected %d to %d", counter.key, count, counter.lastCount, counter.maxCount)
			}
			return nil
		})
	}
	return reads.Wait()
}
