package dashboard_test

import (
	"net"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/streamjury/streamjury/client"
	"github.com/streamjury/streamjury/internal/cli/dashboard"
	"github.com/streamjury/streamjury/internal/ledger/ledgertest"
)

func TestUnvisitedDashboardLearnsTheLedgerMembers(t *testing.T) {
	t.Parallel()
	cluster := ledgertest.Start(t, ledgertest.Config{NodeCount: 3})
	ledger := cluster.NewClientWith(client.Config{})
	require.NoError(t, ledger.SetMembers(cluster.Genesis.Members[:1]))
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	result := make(chan error)
	go func() { result <- dashboard.Run(t.Context(), dashboard.Config{Client: ledger, Listener: listener}) }()
	t.Cleanup(func() { require.NoError(t, <-result) })
	cluster.WaitUntil("the dashboard knows every member", func() bool { return len(ledger.Members()) == 3 })
}
