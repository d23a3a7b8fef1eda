package auditnode

import (
	"context"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/platform/transport"
	"github.com/streamjury/streamjury/internal/stream/issuerclient"
)

func TestSilentIssuerCostsOneTimeoutAnEpoch(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		tested := newTestAuditor(nil)
		source := newTicketSource(tested)
		var calledAddresses []string
		for _, delay := range []time.Duration{0, tested.epochLength / 2, tested.epochLength} {
			time.Sleep(delay)
			_, err := source.callWithFailover(issuerclient.Issuer{Address: "home"}, func() ([]string, error) { return []string{"home", "other"}, nil },
				func(address string) (*apiv1.IssueAuditTicketsResponse, error) {
					if calledAddresses = append(calledAddresses, address); address == "home" {
						return nil, context.DeadlineExceeded
					}
					return new(apiv1.IssueAuditTicketsResponse), nil
				})
			require.NoError(t, err)
		}
		require.Equal(t, []string{"home", "other", "other", "home", "other"}, calledAddresses)
	})
}

func TestAuditorNoticesTheFailureAndTheReturnOfItsProxy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		repairedAt := time.Now().Add(time.Minute)
		tested := newTestAuditor(func(context.Context, string, string) (net.Conn, error) {
			if time.Now().Before(repairedAt) {
				return nil, transport.ErrProxyUnreachable
			}
			socket, _ := net.Pipe()
			return socket, nil
		})
		addLedger(t, tested)
		go tested.watchOwnDials(t.Context(), func() []string { return []string{"127.0.0.1:1"} })
		tested.runSample(t.Context(), time.Now(), newPeerSample(), nil)
		time.Sleep(time.Minute / 2)
		require.False(t, tested.canDial())
		time.Sleep(time.Minute)
		require.True(t, tested.canDial())
	})
}
