package membership

import (
	"context"
	"errors"
	"io/fs"
	"math/rand/v2"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/telwick/telwick/internal/base/durable"
	"github.com/telwick/telwick/internal/base/wakeup"
	"github.com/telwick/telwick/internal/protocol/pb"
)

const (
	identityFileName  = "identity"
	directoryFileName = "directory"

	// The whole directory is saved at once, so the time between saves grows with its size, and the
	// rate of writing does not.
	minSaveSpacing          = time.Second
	saveSpacingPerPartition = 5 * time.Millisecond
)

func (m *Member) loadState() error {
	state := &pb.MemberState{}
	err := m.readFile(identityFileName, state)
	if errors.Is(err, fs.ErrNotExist) {
		state.StoreId = rand.Uint64()
		err = m.createIdentityFile(state)
	}
	m.state.Store(state)
	return err
}

func (m *Member) createIdentityFile(state *pb.MemberState) error {
	if err := durable.CreateDirectory(m.config.FS, m.config.Directory); err != nil {
		return err
	}
	return m.writeFile(identityFileName, state)
}

// lockState returns the function that unlocks it.
func (m *Member) lockState() func() {
	m.stateLock <- struct{}{}
	return func() { <-m.stateLock }
}

// updateState calls update on a copy of the state and, unless it fails, saves and stores the copy.
func (m *Member) updateState(update func(*pb.MemberState) error) error {
	defer m.lockState()()
	state := proto.CloneOf(m.state.Load())
	if err := update(state); err != nil {
		return err
	}
	if err := m.writeFile(identityFileName, state); err != nil {
		return err
	}
	m.state.Store(state)
	return nil
}

// loadDirectory tolerates a missing or damaged copy, which other nodes replace.
func (m *Member) loadDirectory() error {
	state := m.state.Load()
	if state.ClusterId == "" {
		return nil
	}
	update := &pb.DirectoryUpdate{}
	err := m.readFile(directoryFileName, update)
	switch {
	case errors.Is(err, ErrDamagedFile):
		m.logger.Warn("ignoring the saved directory", "error", err)
	case err != nil && !errors.Is(err, fs.ErrNotExist):
		return err
	case err == nil && update.ClusterId == state.ClusterId:
		m.applyUpdate(update)
		return nil
	}
	if state.Founding != nil {
		m.applyUpdate(buildFirstDirectory(state.Founding))
	}
	return nil
}

// saveDirectory returns the number of routes. A failure costs only a longer catch-up after a restart.
func (m *Member) saveDirectory() int {
	defer m.lockState()()
	update := m.table.Export()
	if err := m.writeFile(directoryFileName, update); err != nil {
		m.logger.Warn("cannot save the directory", "error", err)
	}
	return len(update.Routes)
}

// runSaves saves the directory after it changes, and before it returns.
func (m *Member) runSaves(ctx context.Context) {
	savedVersion, routeCount := m.table.GetVersion(), len(m.table.Export().Routes)
	for ctx.Err() == nil {
		select {
		case <-m.saveSignal:
		case <-ctx.Done():
		}
		spacing := max(minSaveSpacing, time.Duration(routeCount)*saveSpacingPerPartition)
		_ = wakeup.Sleep(ctx, spacing/2+rand.N(spacing)) // The last save follows a cancellation.
		if version := m.table.GetVersion(); version != savedVersion {
			savedVersion, routeCount = version, m.saveDirectory()
		}
	}
}
