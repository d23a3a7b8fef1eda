// Package watcher drives an audit.Selector for a stream peer or a sentinel: reports go in, and accusations that its
// own samples support go to the ledger.
package watcher

import (
	"context"
	"encoding/binary"
	"log/slog"
	"sync"
	"time"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/client"
	"github.com/streamjury/streamjury/internal/audit"
	"github.com/streamjury/streamjury/internal/audit/covert"
	"github.com/streamjury/streamjury/internal/identity"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/retry"
	"github.com/streamjury/streamjury/internal/view"
)

// Role is what differs between a peer and a sentinel.
type Role interface {
	GetTraffic(snapshot *view.Snapshot) audit.Traffic
	// CanAddEvidence reports whether an accusation would still advance the open case.
	CanAddEvidence(openCase *apiv1.Case) bool
	// NewTransaction returns the transaction that files accusation.
	NewTransaction(accusation audit.Accusation) *apiv1.TransactionBody
}

// Config configures a Watcher. Every field is required.
type Config struct {
	Selector audit.Selector
	Role     Role
	// Key signs the accusations.
	Key     identity.PrivateKey
	Client  *client.Client
	View    *view.View
	Sampler *covert.Sampler
	Logger  *slog.Logger
}

// Watcher is safe for concurrent use. It keeps nothing on disk: a filed accusation lives on the ledger, and an
// audit that a restart interrupts begins again with the next reports.
type Watcher struct {
	config      Config
	epochLength time.Duration
	// mutex guards config.Selector, its audits, and wakeAt, at which timer fires.
	mutex  sync.Mutex
	wakeAt protocol.Timestamp
	timer  *time.Timer
}

// New returns a Watcher that queues reports until Run is called.
func New(config Config) *Watcher {
	epochLength := protocol.GetEpochLength(config.Client.Genesis().GetParameters())
	return &Watcher{config: config, epochLength: epochLength, timer: time.NewTimer(0)}
}

// NewReport converts a verified receipt of subscriber about a relay of route.
func NewReport(route *apiv1.StreamRoute, subscriber identity.PublicKey, receipt *apiv1.Receipt) audit.Report {
	const maxAge = 24 * time.Hour
	relays := route.GetRelays()
	primary := relays[protocol.GetPrimaryPosition(protocol.Slot(receipt.GetTicket().GetSlot()), len(relays))]
	return audit.Report{
		Accused: protocol.RelayID(receipt.GetRelayId()), Source: binary.BigEndian.Uint64(subscriber[:]),
		Unavailable: receipt.GetUnavailable(), ReceivedCount: receipt.GetReceivedCount(), MissedCount: receipt.GetMissedCount(),
		IsSecondary:     primary.GetRelayId() != receipt.GetRelayId(),
		SubscriptionAge: time.Duration(min(max(0, receipt.GetSubscriptionAgeMs()), maxAge.Milliseconds())) * time.Millisecond,
	}
}

// AddReport returns false for a report that counts for nothing. Before the launch and during a shared outage no
// accusation could stand, so reports of that time are ignored.
func (w *Watcher) AddReport(report audit.Report) bool {
	status := w.config.View.GetSnapshot().Status
	if status.GetEpoch() == 0 || (report.Unavailable && status.GetSharedOutage()) {
		return false
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	// The traffic tells a peer whether to defer to a sentinel, which it decides when it queues the suspect.
	w.config.Selector.SetTraffic(w.config.Sampler.GetTime(), w.config.Role.GetTraffic(w.config.View.GetSnapshot()))
	isCounted := w.config.Selector.AddReport(w.config.Sampler.GetTime(), report)
	w.rescheduleLocked()
	return isCounted
}

// UpdateSelector calls update, which may call the Selector, with the lock that guards it.
func (w *Watcher) UpdateSelector(update func(now protocol.Timestamp)) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	update(w.config.Sampler.GetTime())
	w.rescheduleLocked()
}

// rescheduleLocked wakes Run when the Selector has work earlier than Run expects.
func (w *Watcher) rescheduleLocked() {
	now := w.config.Sampler.GetTime()
	if nextTime := w.config.Selector.GetNextTime(now); nextTime < w.wakeAt {
		w.wakeAt = nextTime
		w.timer.Reset(nextTime.Sub(now))
	}
}

// Run audits suspects until ctx ends. It runs no timer while no suspect is queued.
func (w *Watcher) Run(ctx context.Context) {
	var audits sync.WaitGroup
	defer audits.Wait()
	for {
		select {
		case <-w.timer.C:
		case <-ctx.Done():
			return
		}
		for !w.config.View.IsConnected() {
			if retry.Sleep(ctx, time.Second) != nil {
				return
			}
		}
		traffic := w.config.Role.GetTraffic(w.config.View.GetSnapshot())
		w.mutex.Lock()
		now := w.config.Sampler.GetTime()
		w.config.Selector.SetTraffic(now, traffic)
		for relay, isSelected := w.config.Selector.SelectSuspect(now); isSelected; relay, isSelected = w.config.Selector.SelectSuspect(now) {
			audits.Go(func() { w.examineSuspect(ctx, relay) })
		}
		w.wakeAt = audit.Never
		w.rescheduleLocked()
		w.mutex.Unlock()
	}
}
