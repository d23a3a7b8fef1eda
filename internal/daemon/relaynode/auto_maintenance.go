package relaynode

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"strconv"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/client"
	"github.com/streamjury/streamjury/internal/ledger/view"
	"github.com/streamjury/streamjury/internal/platform/durable"
	"github.com/streamjury/streamjury/internal/platform/retry"
	"github.com/streamjury/streamjury/internal/protocol/transaction"
)

const (
	// ledgerTimeout allows for a lossy link. It is also the lifetime of a transaction, which must not apply after the fault has gone.
	ledgerTimeout = 30 * time.Second
	// maintenanceDivisor keeps a fault that many relays share from taking more than a tenth of them off their streams.
	maintenanceDivisor = 10
	// markerName holds autoMaintenance.changeCount in decimal.
	markerName = "auto-maintenance"
)

// autoMaintenance starts and ends a maintenance of the daemon's own. It never ends one that the operator has started or repeated.
type autoMaintenance struct {
	config Config
	ledger *client.Client
	view   *view.View
	// maxDelay spreads the entries of relays that see a fault together, so that each counts the earlier ones.
	maxDelay  time.Duration
	isEntered prometheus.Gauge
	// changeCount is the ledger's just after the entry. The ledger refuses the end after any later SetMaintenance.
	changeCount uint64
}

// resume reports whether an earlier process entered maintenance, and did not leave it.
func (m *autoMaintenance) resume() bool {
	content, err := os.ReadFile(m.config.getDataPath(markerName))
	if err == nil {
		m.changeCount, err = strconv.ParseUint(string(content), 10, 64)
	}
	return err == nil
}

// enter reports whether the relay is now in maintenance.
func (m *autoMaintenance) enter(ctx context.Context, cause string) bool {
	if m.view.GetSnapshot().Relay.GetStatus() != apiv1.RelayStatus_RELAY_STATUS_ACTIVE || m.config.AllowsMaintenance == nil || !m.config.AllowsMaintenance() ||
		retry.Sleep(ctx, rand.N(1+m.maxDelay)) != nil {
		return false
	}
	if err := m.requestEntry(ctx); err != nil {
		m.config.Logger.Error(cause+", and it cannot enter maintenance", "error", err)
		return false
	}
	m.config.Logger.Error(cause + ", so it has entered maintenance to protect its stake")
	return true
}

func (m *autoMaintenance) requestEntry(ctx context.Context) error {
	if err := m.checkRoom(ctx); err != nil {
		return err
	}
	// After a timeout the transaction may have been applied.
	if err := m.submit(ctx, true); client.GetRejectionCode(err) != 0 || !m.isOwn(ctx) {
		return cmp.Or(err, errors.New("the maintenance has already ended"))
	}
	return m.recordEntry(ctx)
}

// checkRoom also sets changeCount, so that the entry yields to a maintenance that the operator starts meanwhile.
func (m *autoMaintenance) checkRoom(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, ledgerTimeout)
	defer cancel()
	network, err := m.ledger.GetNetwork(ctx)
	if err != nil {
		return err
	}
	m.changeCount = network.GetStatus().GetChangeCount()
	paused, err := m.ledger.ListRelays(ctx, &apiv1.ListRelaysRequest{Page: &apiv1.Page{Size: 1}, Status: apiv1.RelayStatus_RELAY_STATUS_MAINTENANCE})
	if limit := network.GetStatus().GetActiveRelayCount() / maintenanceDivisor; err == nil && paused.GetTotalCount() > limit {
		return fmt.Errorf("%d relays are in maintenance, expected at most %d", paused.GetTotalCount(), limit)
	}
	return err
}

func (m *autoMaintenance) submit(ctx context.Context, isEnabled bool) error {
	ctx, cancel := context.WithTimeout(ctx, ledgerTimeout)
	defer cancel()
	body := transaction.NewBody(&apiv1.SetMaintenance{RelayId: m.view.GetSnapshot().Relay.GetId(), Enabled: isEnabled})
	body.KnownChangeCount, body.ExpiresAtMs = &m.changeCount, m.view.Now().Add(ledgerTimeout).UnixMilli()
	_, err := m.ledger.Submit(ctx, m.config.Key, body)
	return err
}

// recordEntry waits for the ledger. A crash before it ends leaves the maintenance to the operator.
func (m *autoMaintenance) recordEntry(ctx context.Context) error {
	network, err := m.ledger.GetNetwork(ctx)
	if err != nil {
		return err
	}
	if m.changeCount = network.GetStatus().GetChangeCount(); m.config.DataDirectory != "" {
		if err := durable.WriteFile(m.config.getDataPath(markerName), strconv.AppendUint(nil, m.changeCount, 10)); err != nil {
			m.config.Logger.Warn("a restart would not end this maintenance", "error", err)
		}
	}
	return nil
}

// isOwn asks the ledger only when the view, which may lag, shows no maintenance.
func (m *autoMaintenance) isOwn(ctx context.Context) bool {
	record := m.view.GetSnapshot().Relay
	if record.GetStatus() != apiv1.RelayStatus_RELAY_STATUS_MAINTENANCE {
		current, err := m.ledger.GetRelayByNodeKey(ctx, m.config.Key.Public())
		if ctx.Err() == nil && (err != nil || current.GetStatus() != apiv1.RelayStatus_RELAY_STATUS_MAINTENANCE) {
			m.forgetEntry()
			return false
		}
	}
	m.isEntered.Set(1)
	return true
}

// leave reports whether the daemon is done with this maintenance.
func (m *autoMaintenance) leave(ctx context.Context) bool {
	switch err := m.submit(ctx, false); {
	case err == nil:
		m.config.Logger.Info("the relay has left its maintenance")
	case client.GetRejectionCode(err) == transaction.Superseded:
		m.config.Logger.Info("the operator has taken over the maintenance, and must end it")
	default:
		m.config.Logger.Warn("cannot end the maintenance yet", "error", err)
		return false
	}
	m.forgetEntry()
	return true
}

func (m *autoMaintenance) forgetEntry() {
	if m.isEntered.Set(0); m.config.DataDirectory != "" {
		_ = os.Remove(m.config.getDataPath(markerName)) // The ledger refuses the changeCount of a marker that remains.
	}
}
