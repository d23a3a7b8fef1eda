package issuer

import (
	"context"
	"net"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// lossyConnection discards its writes while isDead is set, as after a failover of a NAT.
type lossyConnection struct {
	net.Conn
	isDead atomic.Bool
}

func (c *lossyConnection) Write(data []byte) (int, error) {
	if c.isDead.Load() {
		return len(data), nil
	}
	return c.Conn.Write(data)
}

func TestKeySetClientReplacesADeadHTTP2Connection(t *testing.T) {
	t.Parallel()
	provider := httptest.NewUnstartedServer(http.NotFoundHandler())
	provider.EnableHTTP2 = true
	provider.StartTLS()
	defer provider.Close()
	client := newJWKSClient(200 * time.Millisecond)
	defer client.CloseIdleConnections()
	var latest atomic.Pointer[lossyConnection]
	pool := client.Transport.(*http.Transport)
	pool.TLSClientConfig.RootCAs = provider.Client().Transport.(*http.Transport).TLSClientConfig.RootCAs
	pool.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
		socket, err := new(net.Dialer).DialContext(ctx, network, address)
		latest.Store(&lossyConnection{Conn: socket})
		return latest.Load(), err
	}
	fetchOverHTTP2 := func() bool {
		response, err := client.Get(provider.URL)
		return err == nil && response.Body.Close() == nil && response.ProtoMajor == 2
	}
	require.Eventually(t, fetchOverHTTP2, jwksTimeout, time.Millisecond)
	latest.Load().isDead.Store(true)
	require.Eventually(t, fetchOverHTTP2, jwksTimeout, time.Millisecond)
}
