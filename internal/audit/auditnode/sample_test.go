package auditnode

import (
	"context"
	"net"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/identity"
	"github.com/streamjury/streamjury/internal/protocol/wire"
	"github.com/streamjury/streamjury/internal/protocol/wire/wiretest"
)

func TestControlCannotUseAReplacedPublisherKey(t *testing.T) {
	network, replacedKey := protocol.NetworkID{1}, identity.GenerateKey()
	route := &apiv1.StreamRoute{StreamId: 1, PublisherKey: identity.GenerateKey().Public().Bytes()}
	route.FormerPublishers = []*apiv1.FormerPublisher{{Key: replacedKey.Public().Bytes(), LastGeneration: uint64(wire.MinGeneration)}}
	frame := wiretest.Stream{Key: replacedKey, Network: network, Scope: protocol.GetStreamScope(network, route), ID: 1}.StartFirstRun().SignPayloads(time.Now(), "forged")
	_, err := newVerifier(network, route, false).VerifyFrame(frame)
	require.NoError(t, err)
	_, err = newVerifier(network, route, true).VerifyFrame(frame)
	require.ErrorIs(t, err, wire.ErrInvalidSignature)
}

func TestControlWithoutAWebSocketURLIsDialedOverTLS(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var addresses sync.Map
		tested := newTestAuditor(func(_ context.Context, _, address string) (net.Conn, error) {
			addresses.Store(address, true)
			return nil, newDialError(syscall.ECONNREFUSED)
		})
		addLedger(t, tested)
		sample := newPeerSample()
		sample.UseWebSocket, sample.Target.WebsocketUrl = true, "ws://127.0.0.1:5"
		tested.runSample(t.Context(), time.Now(), sample, nil)
		for address, isExpected := range map[string]bool{"127.0.0.1:1": false, "127.0.0.1:5": true, "127.0.0.1:2": true} {
			_, isDialed := addresses.Load(address)
			require.Equal(t, isExpected, isDialed, address)
		}
		time.Sleep(time.Second) // The monitor's goroutine must end.
	})
}
