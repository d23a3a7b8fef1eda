package node

import (
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
)

func TestFileChunkArrivesWithinTheWriteTimeoutOnASlowLink(t *testing.T) {
	const linkBytesPerSecond = 1000
	var sentBytes int
	_, err := chunkWriter(func(chunk *apiv1.FileChunk) error {
		require.Less(t, float64(len(chunk.Data)), linkBytesPerSecond*stalledWriteTimeout.Seconds())
		sentBytes += len(chunk.Data)
		return nil
	}).Write(make([]byte, 1<<20))
	require.NoError(t, err)
	require.Equal(t, 1<<20, sentBytes)
}
