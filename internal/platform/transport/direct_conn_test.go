package transport_test

import (
	"bytes"
	"crypto/rand"
	"io"
	"net"
	"os"
	"syscall"
	"testing"
	"testing/iotest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/streamjury/streamjury/internal/platform/transport"
)

func connectDirectPair(t *testing.T) (dialed, accepted net.Conn) {
	t.Helper()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	dialed, err = transport.ResolveDial(nil)(t.Context(), "tcp", listener.Addr().String())
	require.NoError(t, err)
	accepted, err = transport.DirectListener{Listener: listener}.Accept()
	require.NoError(t, err)
	t.Cleanup(func() { _, _ = dialed.Close(), accepted.Close() })
	return dialed, accepted
}

func TestDirectCallsCarryMoreThanTheSocketBuffersAndThenTheEnd(t *testing.T) {
	t.Parallel()
	dialed, accepted := connectDirectPair(t)
	sent := make([]byte, 16<<20)
	_, _ = rand.Read(sent)
	var writer errgroup.Group
	writer.Go(func() error {
		defer dialed.Close()
		_, err := io.Copy(dialed, bytes.NewReader(sent))
		return err
	})
	received, err := io.ReadAll(io.MultiReader(io.LimitReader(iotest.OneByteReader(accepted), 1000), accepted))
	require.NoError(t, err)
	require.NoError(t, writer.Wait())
	require.True(t, bytes.Equal(sent, received))
}

func TestDirectCallsFailAsThoseOfATCPConnection(t *testing.T) {
	t.Parallel()
	dialed, accepted := connectDirectPair(t)
	buffer := make([]byte, 1<<20)
	require.NoError(t, dialed.SetDeadline(time.Now().Add(50*time.Millisecond)))
	var err error
	for err == nil {
		_, err = dialed.Write(buffer)
	}
	require.ErrorIs(t, err, os.ErrDeadlineExceeded)
	_, err = dialed.Read(buffer)
	require.True(t, os.IsTimeout(err))
	require.EqualError(t, err, "read tcp "+dialed.LocalAddr().String()+"->"+dialed.RemoteAddr().String()+": i/o timeout")

	require.NoError(t, dialed.SetDeadline(time.Time{}))
	require.NoError(t, accepted.(interface{ SetLinger(int) error }).SetLinger(0))
	require.NoError(t, accepted.Close())
	_, err = dialed.Read(buffer)
	require.ErrorIs(t, err, syscall.ECONNRESET)
	_, err = dialed.Write(buffer)
	require.ErrorIs(t, err, syscall.EPIPE)
	_, err = accepted.Read(buffer)
	require.ErrorIs(t, err, net.ErrClosed)
}
