// Package auditnode executes the actions of the cores of package audit on a real network: it fetches tickets, opens
// covert subscriptions, carries loss reports and calls the ledger. It makes no decision about any relay.
package auditnode

import (
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/client"
	"github.com/streamjury/streamjury/internal/audit"
	"github.com/streamjury/streamjury/internal/ledger/view"
	"github.com/streamjury/streamjury/internal/platform/transport"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/identity"
)

const (
	// requestTimeout bounds a ledger query, a probe, a forwarded report and a handshake.
	requestTimeout = 5 * time.Second
	// submitTimeout is the least time for which a transaction is retried.
	submitTimeout = time.Minute
)

// Config holds what every auditor needs.
type Config struct {
	// Key is a relay's node key or a sponsor's service key.
	Key    identity.PrivateKey
	Client *client.Client
	// View follows the role of Key. The caller runs it.
	View *view.View
	// Dial reaches issuers and sentinels.
	Dial transport.DialFunc
	// AuditDial opens covert subscriptions, and defaults to Dial.
	AuditDial transport.DialFunc
	// OnMeasurement, when set, gets each result of a sentinel's sweep.
	OnMeasurement func(protocol.StreamID, *audit.Measurement)
	// HasOtherDaemon, when set, reports whether another process with a relay's Key answers at the address of its record.
	HasOtherDaemon func(context.Context, *apiv1.Relay) bool
	Logger         *slog.Logger
	Metrics        prometheus.Registerer
}

// auditor holds the connections that one process's cores share.
type auditor struct {
	Config
	epochLength time.Duration
	certificate tls.Certificate
	meter       meter
	tickets     *ticketSource
	sentinels   sentinelClients
	forwarder   *reportForwarder
	delays      delayMonitor
	// These belong to watchOwnDials.
	hasAnsweredSample, hasUnansweredSample, isIsolated atomic.Bool
	// updateRequests takes a channel that followNetwork closes after its next update.
	updateRequests chan chan struct{}
	// sendProbe is set for a relay.
	sendProbe ProbeSender
}

func newAuditor(config Config) (*auditor, error) {
	certificate, err := transport.NewCertificate(config.Key)
	if err != nil {
		return nil, err
	}
	if config.AuditDial == nil {
		config.AuditDial = config.Dial
	}
	a := &auditor{Config: config, epochLength: protocol.GetEpochLength(config.Client.Genesis().GetParameters()), certificate: certificate, meter: newMeter(config.Metrics)}
	a.updateRequests = make(chan chan struct{})
	a.AuditDial = a.meter.newCountingDial(config.AuditDial, kindSubscription)
	a.tickets, a.sentinels = newTicketSource(a), newSentinelClients(a)
	a.forwarder = newReportForwarder(a.epochLength, a.sentinels.callSentinel)
	return a, nil
}

func (a *auditor) closeConnections() {
	a.tickets.issuers.Close()
	a.sentinels.clients.Purge()
}

// waitUntilAuditable returns true once network time is known, the network is launched and rules 2 are in force, and false
// if ctx ends first. Under rules 1 some relays may still speak wire version 1, and none may be accused of that.
func (a *auditor) waitUntilAuditable(ctx context.Context) bool {
	var warning sync.Once
	_, err := a.View.WaitUntil(ctx, func(snapshot *view.Snapshot) bool {
		_, isSynchronized := a.View.GetNetworkTime()
		if isSynchronized && snapshot.Status.GetRulesVersion() < 4 {
			warning.Do(func() { a.Logger.Warn("the audit waits until the admin activates rules version 4") })
			return false
		}
		return isSynchronized && snapshot.Status.GetEpoch() > 0
	})
	return err == nil
}

func (a *auditor) newCoreConfig(self protocol.RelayID) audit.Config {
	return audit.Config{EpochLength: a.epochLength, Self: self, Random: rand.New(rand.NewChaCha8(identity.GenerateKey().Seed()))}
}

// executeAction returns the event that answers action, or nil for an action without one. now is the time of its core.
func (a *auditor) executeAction(ctx context.Context, now time.Time, action audit.Action, sendEvent eventSender) audit.Event {
	switch action := action.(type) {
	case audit.FetchTarget:
		return a.fetchTarget(ctx, action.Relay)
	case audit.FetchTickets:
		return audit.TicketsFetched{Request: action, Tickets: a.tickets.fetchTickets(ctx, action)}
	case audit.RunSample:
		a.runSample(ctx, now, action.Sample, sendEvent)
		if measured := action.Sample.GetMeasurement(); measured != nil && a.OnMeasurement != nil {
			a.OnMeasurement(protocol.StreamID(action.Sample.Stream.GetStreamId()), measured)
		}
		return audit.SampleEnded(action)
	case audit.SendProbe:
		return a.probePeer(ctx, action.Position)
	case audit.AttemptHandshake:
		return audit.HandshakeEnded{Relay: action.Relay, IsUnreachable: errors.Is(a.attemptHandshake(ctx, action.Relay), errUnreachable)}
	case audit.SurveyRelays:
		return a.surveyRelays(ctx, action)
	case audit.ForwardReport:
		a.forwarder.deliverReport(ctx, a.View.GetSnapshot, action.Receipt, func() {
			a.requestNetworkUpdate(ctx)
			sendEvent(ctx, audit.ForwardingFailed(action))
		})
	case audit.SettleBudget:
		return a.settleBudget(ctx, action)
	case audit.Submit:
		a.submitTransaction(ctx, action.Body)
	}
	return nil
}

func (a *auditor) fetchTarget(ctx context.Context, relay protocol.RelayID) audit.TargetFetched {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	target, err := a.Client.GetAuditTarget(ctx, relay)
	fetched := audit.TargetFetched{Relay: relay, Target: target}
	if errors.Is(err, client.ErrNotFound) {
		fetched.Target = new(apiv1.AuditTarget)
	} else if err != nil {
		a.Logger.Debug("cannot read an audit target", "relay_id", relay, "error", err)
	}
	return fetched
}

func (a *auditor) submitTransaction(ctx context.Context, body *apiv1.TransactionBody) {
	submitContext, cancel := context.WithTimeout(ctx, max(a.epochLength, submitTimeout))
	defer cancel()
	a.meter.addMessages(kindTransaction, 2)
	a.meter.addBytes(kindTransaction, body.SizeVT())
	logger := a.Logger.With(describeTransaction(body)...)
	if _, err := a.Client.Submit(submitContext, a.Key, body); err == nil {
		logger.Info("audit result recorded")
	} else if ctx.Err() == nil {
		logger.Info("audit result not recorded", "error", err)
	}
}

func describeTransaction(body *apiv1.TransactionBody) []any {
	describeSamples := func(samples *apiv1.SampleSummary) slog.Attr {
		return slog.Group("samples", "count", samples.GetSampleCount(), "miss_count", samples.GetMissCount(),
			"unavailable_count", samples.GetUnavailableCount(), "down_ms", samples.GetDowntime().GetDownMs(), "message_count", samples.GetMessageCount())
	}
	switch flag, vote, record := body.GetFlagRelay(), body.GetCastVote(), body.GetSubmitSentinelRecord(); {
	case flag != nil:
		return []any{"action", "flag", "accused_id", flag.GetAccusedId(), "charge", flag.GetCharge(), describeSamples(flag.GetSamples())}
	case vote.GetAnnouncesRestart():
		return []any{"action", "restart", "case_id", vote.GetCaseId()}
	case vote != nil:
		return []any{"action", "vote", "case_id", vote.GetCaseId(), "finding", vote.GetFinding(), describeSamples(vote.GetSamples())}
	case record != nil:
		return []any{"action", "record", "accused_id", record.GetAccusedId(), "charge", record.GetCharge(), describeSamples(record.GetSamples())}
	case body.GetWithholdPay() != nil:
		return []any{"action", "withhold_pay", "epoch", body.GetWithholdPay().GetEpoch(), "relay_count", len(body.GetWithholdPay().GetClaims())}
	case body.GetReportPublishRates() != nil:
		return []any{"action", "stopped_publisher", "stream_ids", body.GetReportPublishRates().GetStreamIds()}
	default:
		return []any{"action", "delivery_quality", "epoch", body.GetReportDeliveryQuality().GetEpoch()}
	}
}
