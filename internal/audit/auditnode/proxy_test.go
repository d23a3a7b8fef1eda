package auditnode

import (
	"context"
	"errors"
	"io"
	"net"
	"net/url"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/audit"
	"github.com/streamjury/streamjury/internal/platform/transport"
	"github.com/streamjury/streamjury/internal/protocol"
)

// serveProxyReply accepts a SOCKS5 greeting, and answers the request with replyCode, or not at all if that is 0.
func serveProxyReply(socket net.Conn, replyCode byte) {
	defer socket.Close()
	request := make([]byte, 512)
	_, _ = socket.Read(request)
	_, _ = socket.Write([]byte{5, 0})
	if _, _ = socket.Read(request); replyCode != 0 {
		_, _ = socket.Write([]byte{5, replyCode, 0, 1})
	}
	_, _ = io.Copy(io.Discard, socket)
}

func TestFailureOfTheAuditorsProxyDoesNotCount(t *testing.T) {
	for name, test := range map[string]struct {
		address string
		// replyCode is that of RFC 1928.
		replyCode                              byte
		isProxyDown, lacksRoute, isUnreachable bool
	}{
		"lookup fails as host unreachable": {address: "relay.test:1", replyCode: 4, lacksRoute: true},
		"lookup fails as general failure":  {address: "relay.test:1", replyCode: 1, lacksRoute: true},
		"lookup is unanswered":             {address: "relay.test:1", lacksRoute: true},
		"rules forbid the address":         {address: "127.0.0.1:1", replyCode: 2, lacksRoute: true},
		"no route":                         {address: "[::1]:1", replyCode: 3, lacksRoute: true},
		"no address family":                {address: "[::1]:1", replyCode: 8, lacksRoute: true},
		"proxy is down":                    {address: "127.0.0.1:1", isProxyDown: true},
		"named relay refuses":              {address: "relay.test:1", replyCode: 5, isUnreachable: true},
		"relay's host is down":             {address: "127.0.0.1:1", replyCode: 4, isUnreachable: true},
		"relay does not answer":            {address: "127.0.0.1:1", isUnreachable: true},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				defer time.Sleep(time.Second) // The monitor's goroutine must end.
				dial, err := transport.NewProxyDial(&url.URL{Scheme: "socks5", Host: "proxy.test:1"}, func(context.Context, string, string) (net.Conn, error) {
					if test.isProxyDown {
						return nil, newDialError(syscall.ECONNREFUSED)
					}
					near, far := net.Pipe()
					go serveProxyReply(far, test.replyCode)
					return near, nil
				})
				require.NoError(t, err)
				tested, sample := newTestAuditor(dial), newPeerSample()
				addLedger(t, tested)
				sample.Target.Address = test.address
				tested.runSample(t.Context(), time.Now(), sample, nil)
				require.Equal(t, test.lacksRoute, sample.LacksRoute)
				err = tested.dialRelay(t.Context(), &apiv1.Relay{NodeKey: sample.Target.NodeKey, Address: sample.Target.Address})
				require.Equal(t, test.lacksRoute, errors.Is(err, errNoRoute), err)
				require.Equal(t, test.isUnreachable, errors.Is(err, errUnreachable), err)
			})
		})
	}
}

func TestProbeIsUnreachableOnlyAfterADialWithARoute(t *testing.T) {
	for probeErr, expected := range map[error]bool{
		newDialError(syscall.ECONNREFUSED):                      true,
		&net.OpError{Op: "dial", Err: context.DeadlineExceeded}: true,
		&net.OpError{Op: "dial", Err: &net.DNSError{}}:          false,
		newDialError(syscall.EMFILE):                            false,
		io.EOF:                                                  false,
	} {
		tested := newTestAuditor(nil)
		tested.sendProbe = func(context.Context, protocol.StreamID, protocol.RelayID, protocol.Slot) (*apiv1.Receipt, error) {
			return nil, probeErr
		}
		require.Equal(t, expected, tested.probePeer(t.Context(), audit.Position{}).IsUnreachable, probeErr)
	}
}
