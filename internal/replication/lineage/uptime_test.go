package lineage

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/protocol/pb"
)

// runProcess runs a Manager without peers for duration, and returns its uptime.
func runProcess(t *testing.T, markers MarkerStore, files Files, duration time.Duration, afterOpen func()) Uptime {
	marker, release, err := markers.OpenMarker(1)
	require.NoError(t, err)
	defer func() { require.NoError(t, release()) }()
	manager, err := Open(Config{NodeID: 1, Files: files, Marker: marker, ListNodes: func() []*pb.NodeRecord { return nil }, Logger: slog.New(slog.DiscardHandler)})
	require.NoError(t, err)
	afterOpen()
	ctx, cancel := context.WithTimeout(t.Context(), duration)
	defer cancel()
	manager.Run(ctx, nil)
	return marker.GetUptime()
}

func TestUptimeOutlastsOnlyARestartOfTheProcess(t *testing.T) {
	for _, event := range []string{"restart", "reboot", "restore of an idle disk"} {
		synctest.Test(t, func(t *testing.T) {
			markers, files := &MemoryMarkers{}, &failingFiles{}
			var snapshot failingFiles
			first := runProcess(t, markers, files, 2*idleSaveInterval+time.Millisecond, func() { snapshot = *files })
			time.Sleep(time.Minute)
			switch event {
			case "reboot":
				markers = &MemoryMarkers{}
			case "restore of an idle disk":
				files = &snapshot
			}
			startTime := time.Now()
			second := runProcess(t, markers, files, time.Second, func() {})
			if event == "restart" {
				require.Equal(t, first, second)
			} else {
				require.NotEqual(t, first.ID, second.ID, event)
				require.Equal(t, startTime, second.StartTime, event)
			}
		})
	}
}

// That release can find a restored disk, and leave a marker that matches it.
func TestUptimeInAFileEndsAtAProcessOfThePreviousRelease(t *testing.T) {
	const previousFileSize = 48
	directory, files := createMarkerDirectory(t), &failingFiles{}
	first := runProcess(t, directory, files, 0, func() {})
	require.Equal(t, first.ID, runProcess(t, directory, files, 0, func() {}).ID)

	marker, release, err := directory.OpenMarker(1)
	require.NoError(t, err)
	file, err := os.OpenFile(fmt.Sprintf("%s/telwick-%016x", directory, 1), os.O_WRONLY, 0)
	require.NoError(t, err)
	_, err = file.WriteAt([]byte{0}, previousFileSize)
	require.NoError(t, err)
	require.NoError(t, file.Close())
	require.False(t, marker.uptime.isValid)
	require.NoError(t, release())
	require.NotEqual(t, first.ID, runProcess(t, directory, files, 0, func() {}).ID)
}
