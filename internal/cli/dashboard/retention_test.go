package dashboard_test

import (
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/streamjury/streamjury/internal/cli/dashboard"
	"github.com/streamjury/streamjury/internal/ledger/ledgertest"
	"github.com/streamjury/streamjury/internal/ledger/node"
	"github.com/streamjury/streamjury/internal/protocol"
)

func TestPagesOmitOnlyWhatTheRetentionHasPassed(t *testing.T) {
	t.Parallel()
	const epochLength = 2 * time.Second
	coldDirectory := t.TempDir()
	f := &fixture{t: t, Cluster: ledgertest.Start(t, ledgertest.Config{EpochLength: epochLength, AdjustNode: func(_ protocol.ReplicaID, config *node.Config) {
		config.Retention = node.Retention{ColdDirectory: coldDirectory, Period: 2 * epochLength}
		require.NoError(t, os.MkdirAll(filepath.Join(coldDirectory, config.Key.Public().FormatWithChecksum()), 0o700))
	}})}
	f.sponsor = f.AddSponsor("Acme Market Data", "issuer.invalid:7500")
	f.joinRelays(10)
	f.createStreams(3)
	f.Launch()
	f.WaitForEpoch(5)
	url := startDashboard(t, dashboard.Config{Client: f.Client})
	requirePage(t, url+"/settlements/1", http.StatusOK, "Payments by relay", "retention has passed for this epoch")
	for _, path := range []string{"/relays/1", "/relays/1/epochs", "/streams/1", "/streams/1/epochs"} {
		// A settlement during the request moves the first retained epoch.
		f.WaitUntil(path+" has the retained epochs", func() bool {
			status, body := fetchPage(t, http.MethodGet, url+path)
			return status == http.StatusOK && strings.Contains(body, "retention has passed for the epochs before")
		})
	}
	requirePage(t, url+"/relays/1/epochs?page=1", http.StatusBadRequest, "retention has passed for epoch 1")
}
