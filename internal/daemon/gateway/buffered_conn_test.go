package gateway

import (
	"bytes"
	"io"
	"net"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestBufferedConnWritesAheadOfItsPeerInOrderUntilClose(t *testing.T) {
	pipe, peer := net.Pipe()
	connection, received := newBufferedConn(pipe), make(chan []byte)
	var expected []byte
	for index := range 10 * bufferCount {
		if index == bufferCount { // The peer reads nothing until then.
			go func() { data, _ := io.ReadAll(peer); received <- data }()
		}
		chunk := bytes.Repeat([]byte{byte(index)}, 1+index)
		_, err := connection.Write(chunk)
		require.NoError(t, err)
		expected = append(expected, chunk...)
	}
	require.NoError(t, connection.Close())
	require.Equal(t, expected, <-received)
}

func TestBufferedConnFailsOnceItsPeerHasClosed(t *testing.T) {
	pipe, peer := net.Pipe()
	connection := newBufferedConn(pipe)
	require.NoError(t, peer.Close())
	var err error
	for range bufferCount + 1 {
		_, err = connection.Write([]byte{1})
	}
	require.ErrorIs(t, err, net.ErrClosed)
	require.NoError(t, connection.Close())
}
