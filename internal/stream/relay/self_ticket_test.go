package relay_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/identity"
	"github.com/streamjury/streamjury/internal/protocol/ticket"
	"github.com/streamjury/streamjury/internal/stream/relay"
)

func TestSelfIssuedTicketAdmitsOnlyAtItsRelayAndGetsNoProbe(t *testing.T) {
	t.Parallel()
	f, key := newFixture(t, 2), identity.GenerateKey()
	stream, expiry := ticket.NewStream(testNetwork, f.route), protocol.NewTimestamp(f.getTime().Add(time.Hour))
	holder := credentials{key: key, ticket: stream.IssueSelf(f.relayKeys[1], key.Public(), expiry)}
	_, err := f.trySubscribe(0, holder, &apiv1.Subscribe{})
	requireCloseCode(t, apiv1.CloseCode_CLOSE_CODE_UNAUTHORIZED, err)
	_, err = f.trySubscribe(1, credentials{key: key, ticket: stream.Issue(f.relayKeys[1], ticket.SelfSlot, key.Public(), expiry)}, &apiv1.Subscribe{})
	requireCloseCode(t, apiv1.CloseCode_CLOSE_CODE_UNAUTHORIZED, err)

	f.subscribeAs(1, holder, nil)
	_, err = f.servers[0].SendProbe(f.newContext(), testStream, 2, 0)
	require.ErrorIs(t, err, relay.ErrNoSubscriber)
}
