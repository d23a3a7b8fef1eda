package node

import (
	"bytes"
	"io"
	"log/slog"
	"slices"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/streamjury/streamjury/internal/ledger/historystore"
)

// badBlockReader fails every read that touches its second block.
type badBlockReader struct{ *bytes.Reader }

func (r badBlockReader) ReadAt(buffer []byte, offset int64) (int, error) {
	if offset < 2*historystore.DiskBlockBytes && offset+int64(len(buffer)) > historystore.DiskBlockBytes {
		return 0, syscall.EIO
	}
	return r.Reader.ReadAt(buffer, offset)
}

func TestCopyLosesOnlyTheUnreadableBlock(t *testing.T) {
	content := bytes.Repeat([]byte{1}, 3*historystore.DiskBlockBytes+5)
	reader := zeroingReader{badBlockReader{bytes.NewReader(content)}, slog.New(slog.DiscardHandler)}
	actual, err := io.ReadAll(io.NewSectionReader(reader, 0, int64(len(content))))
	require.NoError(t, err)
	require.Equal(t, slices.Concat(content[:historystore.DiskBlockBytes], make([]byte, historystore.DiskBlockBytes), content[2*historystore.DiskBlockBytes:]), actual)
}
