package cli

import (
	"io"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
)

func TestStalledLogReaderBlocksNobodyAndLearnsOfDroppedLines(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		reader, writer := io.Pipe()
		var droppedCount uint64
		queue := startLogQueue(writer, func(lineCount uint64) { droppedCount += lineCount })
		for range maxQueuedLogLines + 11 {
			_, _ = queue.Write([]byte("line\n"))
			synctest.Wait()
		}
		queue.drain()
		go func() { _, _ = io.Copy(io.Discard, reader) }()
		queue.drain()
		require.NoError(t, writer.Close())
		require.EqualValues(t, 10, droppedCount)
	})
}
