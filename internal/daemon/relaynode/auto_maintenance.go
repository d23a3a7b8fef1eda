package relaynode

import (
	"context"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/client"
	"github.com/streamjury/streamjury/internal/ledger/view"
	"github.com/streamjury/streamjury/internal/platform/retry"
	"github.com/streamjury/streamjury/internal/protocol/transaction"
)

const (
	// ledgerTimeout allows for a lossy link. It is also the lifetime of a transaction, which must not apply after the fault has gone.
	ledgerTimeout = 30 * time.Second
	// maxRejectionsPerEpoch saves the relay's free fee units, which a rejected entry uses too.
	maxRejectionsPerEpoch = 4
)

// autoMaintenance starts and ends a maintenance of the daemon's own. The ledger records whose a maintenance is, and limits their number.
type autoMaintenance struct {
	config    Config
	ledger    *client.Client
	view      *view.View
	isEntered prometheus.Gauge
	// checkRegistration refuses a daemon at a former or a spare address, whose faults and recoveries are not the relay's.
	checkRegistration func(context.Context, *apiv1.Relay) error
}

func (m *autoMaintenance) isInView() bool {
	return m.view.GetSnapshot().Relay.GetInAutomaticMaintenance()
}

// enter reports whether the relay is now in an automatic maintenance. One that applies after a timeout shows in the view later.
func (m *autoMaintenance) enter(ctx context.Context, cause string) bool {
	if m.view.GetSnapshot().Relay.GetStatus() != apiv1.RelayStatus_RELAY_STATUS_ACTIVE || m.config.AllowsMaintenance == nil || !m.config.AllowsMaintenance() {
		return false
	}
	if err := m.submit(ctx, true); err != nil {
		m.config.Logger.Error(cause+", and it cannot enter maintenance", "error", err)
		if client.GetRejectionCode(err) != 0 {
			_ = retry.Sleep(ctx, m.config.getEpochLength()/maxRejectionsPerEpoch) // The caller ends with ctx.
		}
		return false
	}
	m.isEntered.Set(1)
	m.config.Logger.Error(cause + ", so it has entered maintenance to protect its stake")
	return true
}

func (m *autoMaintenance) submit(ctx context.Context, isEnabled bool) error {
	ctx, cancel := context.WithTimeout(ctx, ledgerTimeout)
	defer cancel()
	network, err := m.ledger.GetNetwork(ctx)
	if err != nil {
		return err
	}
	record, err := m.ledger.GetRelayByNodeKey(ctx, m.config.Key.Public()) // The view of a host with a lossy link may lack a move.
	if err != nil {
		return err
	}
	if err := m.checkRegistration(ctx, record); err != nil {
		return err
	}
	body := transaction.NewBody(&apiv1.SetMaintenance{RelayId: record.GetId(), Enabled: isEnabled, IsAutomatic: true})
	body.ExpiresAtMs, body.KnownChangeCount = m.view.Now().Add(ledgerTimeout).UnixMilli(), &network.GetStatus().ChangeCount
	_, err = m.ledger.Submit(ctx, m.config.Key, body)
	return err
}

// isOwn asks the ledger only when the view, which may lag, shows no automatic maintenance.
func (m *autoMaintenance) isOwn(ctx context.Context) bool {
	if !m.isInView() {
		if current, _ := m.ledger.GetRelayByNodeKey(ctx, m.config.Key.Public()); !current.GetInAutomaticMaintenance() {
			m.isEntered.Set(0)
			return false
		}
	}
	m.isEntered.Set(1)
	return true
}

// leave reports whether the daemon has ended the maintenance.
func (m *autoMaintenance) leave(ctx context.Context) bool {
	if err := m.submit(ctx, false); err != nil {
		m.config.Logger.Warn("cannot end the maintenance", "error", err)
		return false
	}
	m.isEntered.Set(0)
	m.config.Logger.Info("the relay has left its maintenance")
	return true
}
