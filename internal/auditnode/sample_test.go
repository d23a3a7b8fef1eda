package auditnode

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/identity"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/wire"
	"github.com/streamjury/streamjury/internal/wire/wiretest"
)

func TestControlCannotUseAReplacedPublisherKey(t *testing.T) {
	network, replacedKey := protocol.NetworkID{1}, identity.GenerateKey()
	route := &apiv1.StreamRoute{StreamId: 1, PublisherKey: identity.GenerateKey().Public().Bytes(), PreviousPublisherKey: replacedKey.Public().Bytes()}
	frame := wiretest.Stream{Key: replacedKey, Network: network, Scope: protocol.GetStreamScope(network, route), ID: 1}.StartFirstRun().SignPayloads(time.Now(), "forged")
	_, err := newVerifier(network, route, false).VerifyFrame(frame)
	require.NoError(t, err)
	_, err = newVerifier(network, route, true).VerifyFrame(frame)
	require.ErrorIs(t, err, wire.ErrInvalidSignature)
}
