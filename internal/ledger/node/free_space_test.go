package node

import (
	"math"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestBackupThatCannotFitIsRefusedWithItsSize(t *testing.T) {
	require.NoError(t, checkFreeSpace(vfs.Default, t.TempDir(), 1))
	require.ErrorContains(t, checkFreeSpace(vfs.Default, t.TempDir(), math.MaxInt64), "needs over 9223372036854775807 bytes")
}
