package transport_test

import (
	"bytes"
	"crypto/rand"
	"errors"
	"io"
	"net"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/streamjury/streamjury/internal/platform/transport"
)

func TestBacklogKeepsTheOrderOfWritesToAPeerThatPauses(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	socket, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	peer, err := listener.Accept()
	require.NoError(t, err)
	defer peer.Close()

	connection := transport.NewBacklogConn(socket)
	require.Nil(t, transport.NewBacklogConn(connection), "a wrapper must not be bypassed")
	var written []byte
	writeChunk := func() error {
		chunk := make([]byte, 10_000)
		_, _ = rand.Read(chunk)
		count, err := connection.Write(chunk)
		written = append(written, chunk[:count]...)
		return err
	}
	for err == nil {
		err = writeChunk()
	}
	require.ErrorContains(t, err, "bytes unread")
	require.True(t, connection.HasBacklog())

	drainErrs := make(chan error)
	go func() {
		drainErrs <- errors.Join(connection.Drain(time.Minute), writeChunk(), connection.Gather(func() error { return errors.Join(writeChunk(), writeChunk()) }), connection.Drain(time.Minute), connection.Close())
	}()
	received, err := io.ReadAll(peer)
	require.NoError(t, errors.Join(err, <-drainErrs))
	require.True(t, bytes.Equal(written, received))

	require.NoError(t, writeChunk())
	require.ErrorIs(t, connection.Drain(time.Minute), net.ErrClosed)
}

func TestDrainFailsAtItsTimeout(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	socket, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	defer socket.Close()
	connection := transport.NewBacklogConn(socket)
	_, err = connection.Write(make([]byte, 32<<20))
	require.NoError(t, err)
	require.ErrorIs(t, connection.Drain(10*time.Millisecond), os.ErrDeadlineExceeded)
}
