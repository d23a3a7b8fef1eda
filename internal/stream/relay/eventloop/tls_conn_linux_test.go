package eventloop

import (
	"crypto/tls"
	"io"
	"net"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestTransportClosesItsSocketOnlyUntilItIsDetached(t *testing.T) {
	for _, isDetached := range []bool{false, true} {
		server, client := net.Pipe()
		require.NoError(t, client.SetDeadline(time.Unix(1, 0)))
		transport, expectedErr := NewTLSConn(MeteredConn{Conn: server}, new(tls.Config)).transport, io.EOF
		if isDetached {
			transport.detachSocket(new([]byte))
			expectedErr = os.ErrDeadlineExceeded
		}
		require.NoError(t, transport.Close())
		_, err := client.Read(make([]byte, 1))
		require.ErrorIs(t, err, expectedErr)
	}
}
