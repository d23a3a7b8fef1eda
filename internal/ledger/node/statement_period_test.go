package node_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/ledgertest"
	"github.com/streamjury/streamjury/internal/protocol/identity"
)

func TestStatementPeriodHoldsItsMovementsAfterAGenesisFromTheFuture(t *testing.T) {
	t.Parallel()
	cluster := ledgertest.Start(t, ledgertest.Config{AdjustGenesis: func(initial *apiv1.Genesis) { initial.CreatedAtMs += time.Hour.Milliseconds() }})
	key := identity.GenerateKey().Public()
	cluster.Fund(key, 1000)
	movements, err := cluster.Client.ListMovements(cluster.NewContext(), &apiv1.ListMovementsRequest{Key: key.Bytes()})
	require.NoError(t, err)
	statement, err := cluster.Client.GetAccountStatement(cluster.NewContext(), &apiv1.GetAccountStatementRequest{Key: key.Bytes()})
	require.NoError(t, err)
	require.Equal(t, movements.Movements[0].TimeMs, statement.Period.StartMs)
}
