package blockfile

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/base/osfs"
)

func TestWriterKeepsItsSettingsForTheNextFile(t *testing.T) {
	files := &Set{}
	foreground, rewrite := files.NewForegroundWriter(), files.NewRewriteWriter(func() uint64 { return 1 })
	foreground.Abort()
	rewrite.Abort()
	require.Equal(t, osfs.ForegroundWrite, foreground.category)
	require.NotNil(t, rewrite.getReleasableBytes)
}
