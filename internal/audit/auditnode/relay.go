package auditnode

import (
	"context"
	"iter"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/audit"
	"github.com/streamjury/streamjury/internal/ledger/court"
	"github.com/streamjury/streamjury/internal/ledger/rpc"
	"github.com/streamjury/streamjury/internal/ledger/view"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/ticket"
)

// probeMessageCount is two hops each for a probe and its receipt.
const probeMessageCount = 4

// ProbeSender sends a probe through a stream peer, and returns the verified receipt of the subscriber nearest to a slot.
type ProbeSender func(context.Context, protocol.StreamID, protocol.RelayID, protocol.Slot) (*apiv1.Receipt, error)

// Relay audits a relay's stream peers, and serves its seats on panels.
type Relay struct {
	auditor     *auditor
	peer, juror *coreLoop
	// self is nil without EnableSelfSamples.
	self *coreLoop
}

// NewRelay opens no connection.
func NewRelay(config Config) (*Relay, error) {
	auditor, err := newAuditor(config)
	if err != nil {
		return nil, err
	}
	return &Relay{auditor: auditor, peer: newCoreLoop(auditor), juror: newCoreLoop(auditor)}, nil
}

// AddReport takes a verified loss report about a relay of route.
func (r *Relay) AddReport(route *apiv1.StreamRoute, report *apiv1.Receipt) {
	r.auditor.meter.addMessages(kindLossReport, 1)
	r.auditor.meter.addBytes(kindLossReport, report.SizeVT())
	if snapshot := r.auditor.View.GetSnapshot(); isAboutPrimary(route, report) && isRecipient(route, report, snapshot.Relay.GetId()) {
		r.peer.sendReport(audit.LossReported{Receipt: report, HasSentinel: hasSentinel(snapshot, route.GetSponsorId())})
	}
}

// isRecipient reports whether relayID is one of the reporter's first two backups. A liar could otherwise use one report
// right at every relay of the stream.
func isRecipient(route *apiv1.StreamRoute, report *apiv1.Receipt, relayID uint32) bool {
	relays := ticket.ListRelays(route, protocol.Slot(report.GetTicket().GetSlot()))
	rank := slices.IndexFunc(relays, func(relay *apiv1.RelayEndpoint) bool { return relay.GetRelayId() == relayID })
	return rank == 1 || rank == 2
}

func isAboutPrimary(route *apiv1.StreamRoute, report *apiv1.Receipt) bool {
	primary := ticket.GetPrimaryRelay(route, protocol.Slot(report.GetTicket().GetSlot()))
	return primary != nil && primary.GetRelayId() == report.GetRelayId()
}

func hasSentinel(snapshot *view.Snapshot, sponsorID uint32) bool {
	sponsor := snapshot.Sponsors[protocol.SponsorID(sponsorID)]
	return len(sponsor.GetServices().GetSentinelAddresses()) > 0 && !sponsor.GetRestricted()
}

// Run audits until ctx ends.
func (r *Relay) Run(ctx context.Context, sendProbe ProbeSender) {
	a := r.auditor
	a.sendProbe = sendProbe
	defer a.closeConnections()
	if a.waitUntilAuditable(ctx) {
		runForCurrentID(ctx, a.View.Follow(ctx), getRelayID, r.runCores)
	}
}

func getRelayID(snapshot *view.Snapshot) uint32 { return snapshot.Relay.GetId() }

func (r *Relay) runCores(ctx context.Context, relayID uint32) {
	a, self := r.auditor, protocol.RelayID(relayID)
	var tasks sync.WaitGroup
	tasks.Go(func() { r.peer.runCore(ctx, audit.NewPeer(a.newCoreConfig(self))) })
	tasks.Go(func() { r.juror.runCore(ctx, audit.NewJuror(a.newCoreConfig(self))) })
	if r.self != nil {
		tasks.Go(func() { r.self.runCore(ctx, audit.NewSelf(a.newCoreConfig(self))) })
	}
	tasks.Go(func() { r.followPeers(ctx, self) })
	tasks.Go(func() { r.followCases(ctx, self) })
	tasks.Go(func() { r.announceRestart(ctx) })
	tasks.Wait()
}

// announceRestart tells a jury that samples this relay that its process has just started.
func (r *Relay) announceRestart(ctx context.Context) {
	if announcement := r.auditor.newRestartAnnouncement(ctx, r.auditor.View.GetSnapshot()); announcement != nil {
		r.auditor.submitTransaction(ctx, &apiv1.TransactionBody{Action: &apiv1.TransactionBody_CastVote{CastVote: announcement}})
	}
}

// newRestartAnnouncement returns nil for a second daemon at another address, because a jury takes only one.
func (a *auditor) newRestartAnnouncement(ctx context.Context, snapshot *view.Snapshot) *apiv1.CastVote {
	announcement := court.NewRestartAnnouncement(snapshot.Cases[protocol.CaseID(snapshot.Relay.GetOpenCaseId())])
	if announcement == nil || a.HasOtherDaemon != nil && a.HasOtherDaemon(ctx, snapshot.Relay) {
		return nil
	}
	return announcement
}

func (r *Relay) followPeers(ctx context.Context, self protocol.RelayID) {
	readDeliveries := func(ctx context.Context, snapshot *view.Snapshot) (audit.NetworkUpdated, error) {
		own, err := r.auditor.Client.GetAuditTarget(ctx, self)
		if err == nil && r.self != nil {
			r.self.sendEvent(ctx, audit.TargetFetched{Relay: self, Target: own})
		}
		return sumDeliveries(snapshot, own, r.auditor.forwarder), err
	}
	r.auditor.followNetwork(ctx, r.peer, readDeliveries, func(snapshot *view.Snapshot) []audit.Position {
		return listPositions(snapshot, func(relay protocol.RelayID) bool { return relay != self })
	})
}

// sumDeliveries counts a sentinel that does not answer as absent.
func sumDeliveries(snapshot *view.Snapshot, own *apiv1.AuditTarget, forwarder *reportForwarder) (sum audit.NetworkUpdated) {
	for _, stream := range own.GetStreams() {
		switch deliveries := stream.GetMessagesPerEpoch() * uint64(stream.GetSubscriberCount()); {
		case !hasSentinel(snapshot, stream.GetSponsorId()):
			sum.UnwatchedDeliveries += deliveries
		case forwarder.isUnanswered(stream.GetSponsorId()):
			sum.UnwatchedDeliveries, sum.UnansweredDeliveries = sum.UnwatchedDeliveries+deliveries, sum.UnansweredDeliveries+deliveries
		default:
			sum.WatchedDeliveries += deliveries
		}
	}
	return sum
}

// followRounds yields the view's snapshots. Once no round has been sealed for a while it tells the juror, and yields
// nothing until one is.
func (r *Relay) followRounds(ctx context.Context) iter.Seq[*view.Snapshot] {
	return func(yield func(*view.Snapshot) bool) {
		current, sealedAt := r.auditor.View.GetSnapshot(), time.Now()
		timeout := 2 * (rpc.GetHeartbeatInterval(current.Parameters) + time.Duration(current.Parameters.GetRoundMs())*time.Millisecond)
		for yield(current) {
			round := current.Status.GetSealedRound()
			waitContext, cancel := context.WithDeadline(ctx, sealedAt.Add(timeout))
			next, err := r.auditor.View.WaitUntil(waitContext, func(snapshot *view.Snapshot) bool { return snapshot != current })
			if cancel(); err != nil {
				r.juror.sendEvent(ctx, audit.LedgerStalled{Since: r.auditor.View.Now().Add(-time.Since(sealedAt))})
				if next, err = r.auditor.View.WaitUntil(ctx, func(snapshot *view.Snapshot) bool { return snapshot.Status.GetSealedRound() != round }); err != nil {
					return
				}
			}
			if current = next; current.Status.GetSealedRound() != round {
				sealedAt = time.Now()
			}
		}
	}
}

// followCases repeats every case with each snapshot, because a ledger outage moves the deadlines.
func (r *Relay) followCases(ctx context.Context, self protocol.RelayID) {
	var previous map[protocol.CaseID]*apiv1.Case
	for snapshot := range r.followRounds(ctx) {
		for id, known := range previous {
			if snapshot.Cases[id] == nil { // It is closed, or has a later panel without this relay.
				ended := known.CloneVT()
				ended.Status = apiv1.CaseStatus_CASE_STATUS_CLOSED
				r.juror.sendEvent(ctx, audit.CaseUpdated{Case: ended})
			}
		}
		previous = map[protocol.CaseID]*apiv1.Case{}
		for id, current := range snapshot.Cases {
			panels := current.GetPanels()
			if !slices.ContainsFunc(panels, func(panel *apiv1.Panel) bool { return slices.Contains(panel.GetSeats(), uint32(self)) }) {
				continue
			}
			previous[id] = current
			roundCount := int64(panels[len(panels)-1].GetDeadlineRound()) - int64(snapshot.Status.GetSealedRound())
			r.juror.sendEvent(ctx, audit.CaseUpdated{Case: current, Deadline: time.UnixMilli(snapshot.Status.GetTimeMs() + roundCount*snapshot.Parameters.GetRoundMs())})
		}
	}
}

func (a *auditor) probePeer(ctx context.Context, position audit.Position) audit.ProbeEnded {
	ctx, cancel := context.WithTimeout(ctx, 2*requestTimeout)
	defer cancel()
	receipt, err := a.sendProbe(ctx, position.Stream, position.Relay, protocol.Slot(rand.Uint64()))
	a.meter.addMessages(kindProbe, probeMessageCount)
	a.meter.addBytes(kindProbe, 2*receipt.SizeVT())
	if err != nil {
		return audit.ProbeEnded{Relay: position.Relay, IsUnreachable: isRemoteDialError(err)}
	}
	return audit.ProbeEnded{Relay: position.Relay, Receipt: receipt}
}
