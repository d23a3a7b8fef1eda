package issuer

import (
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"

	"github.com/streamjury/streamjury/internal/ledger/ledgertest"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/identity"
)

func TestRelayIsIdentifiedWhileOthersExhaustLedgerQueries(t *testing.T) {
	ledger := ledgertest.Start(t, ledgertest.Config{})
	relay := ledger.AddRelay("127.0.0.1:9", protocol.Amount(ledger.Genesis.GetParameters().GetMinStake()))

	table := newAuditorTable(ledger.Client, time.Minute)
	table.ledgerQueries = rate.NewLimiter(0, 0)
	identified, err := table.identifyAuditor(ledger.NewContext(), relay.NodeKey.Public())
	require.NoError(t, err)
	require.Equal(t, relay.ID, identified.relay)
	_, err = table.identifyAuditor(ledger.NewContext(), identity.GenerateKey().Public())
	require.Equal(t, connect.CodePermissionDenied, connect.CodeOf(err))
}
