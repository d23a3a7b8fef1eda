package publisher

import (
	"log/slog"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestLockIDOutlastsARestartButNoCopy(t *testing.T) {
	getLockID := func(path string) uint64 {
		state, err := openStateDirectory(path, slog.Default())
		require.NoError(t, err)
		defer state.close()
		return state.lockID
	}
	original, copied := t.TempDir(), t.TempDir()
	lockID := getLockID(original)
	require.NotZero(t, lockID)
	require.Equal(t, lockID, getLockID(original))
	require.NoError(t, os.CopyFS(copied, os.DirFS(original)))
	require.NotEqual(t, lockID, getLockID(copied))
	require.NotEqual(t, getLockID(""), getLockID(""))
}
