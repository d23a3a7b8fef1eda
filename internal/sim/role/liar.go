package role

import (
	"context"
	"errors"
	"math/rand/v2"
	"os"
	"slices"
	"time"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/audit"
	"github.com/streamjury/streamjury/internal/relayclient"
	"github.com/streamjury/streamjury/internal/retry"
	"github.com/streamjury/streamjury/internal/sim/adversary"
	"github.com/streamjury/streamjury/internal/sim/record"
	"github.com/streamjury/streamjury/internal/wire"
)

// claimedMessageCount is the number of messages that a false receipt claims to cover.
const claimedMessageCount = 100

// liar is a subscriber of the cartel. It denies every delivery of the relays that the cartel does not protect,
// in its receipts and in loss reports, and vouches for the others.
type liar struct {
	*ticketHolder
	directory relayDirectory
	// reportAt is the time of the next false loss report.
	reportAt time.Time
}

// runLiar subscribes from traffic start until ctx ends.
func runLiar(ctx context.Context, holder *ticketHolder, directory relayDirectory) {
	interval := adversary.GetFalseReportInterval(holder.env.plan.GetEpochLength())
	if holder.env.timeline.WaitUntil(ctx, rand.N(interval)) != nil {
		return
	}
	subscriber := liar{ticketHolder: holder, directory: directory, reportAt: time.Now()}
	for {
		if err := subscriber.runSubscription(ctx); err != nil {
			holder.env.logger.Debug("a lying subscriber reconnects", "error", err)
		}
		if retry.Sleep(ctx, retry.AddJitter(interval)) != nil {
			return
		}
	}
}

// runSubscription returns after an epoch, so that the ticket and the route stay current.
func (l *liar) runSubscription(ctx context.Context) error {
	if err := l.renewTicket(ctx); err != nil {
		return err
	}
	relay := l.getPrimaryRelay()
	connection, err := l.openSubscription(ctx, relay, &apiv1.Subscribe{})
	if err != nil {
		return err
	}
	defer connection.Close()
	defer context.AfterFunc(ctx, connection.Close)()
	for renewAt := time.Now().Add(l.env.plan.GetEpochLength()); time.Now().Before(renewAt); {
		connection.SetReadDeadline(l.reportAt)
		if err := l.answerProbes(ctx, connection, relay); !errors.Is(err, os.ErrDeadlineExceeded) {
			return err
		}
		l.reportAt = time.Now().Add(adversary.GetFalseReportInterval(l.env.plan.GetEpochLength()))
		l.sendFalseReport(ctx)
	}
	return nil
}

func (l *liar) answerProbes(ctx context.Context, connection *relayclient.Connection, relay *apiv1.RelayEndpoint) error {
	for {
		frame, err := connection.ReadFrame()
		if err != nil {
			return err
		}
		var probe apiv1.Probe
		if frame.Type() != wire.TypeProbe || frame.DecodeControl(&probe) != nil {
			continue
		}
		receipt := &apiv1.Receipt{RelayId: relay.GetRelayId(), Nonce: probe.GetNonce(), MissedCount: claimedMessageCount}
		if l.directory.describePeer(ctx, relay).IsProtected() {
			receipt.MissedCount, receipt.ReceivedCount = 0, claimedMessageCount
		}
		if err := connection.WriteControl(wire.TypeReceipt, l.signReceipt(receipt)); err != nil {
			return err
		}
	}
}

// sendFalseReport accuses one unprotected relay to another. Half of the reports name the ticket's primary relay,
// which is the most credible; the others name a flag target if the stream has one.
func (l *liar) sendFalseReport(ctx context.Context) {
	var unprotected []*apiv1.RelayEndpoint
	for _, position := range rand.Perm(len(l.grant.Route.Relays)) {
		relay := l.grant.Route.Relays[position]
		if peer := l.directory.describePeer(ctx, relay); relay.GetRelayId() != 0 && !peer.IsProtected() {
			if unprotected = append(unprotected, relay); peer.IsFlagTarget {
				unprotected[0], unprotected[len(unprotected)-1] = relay, unprotected[0]
			}
		}
	}
	if len(unprotected) < 2 {
		return
	}
	if index := slices.Index(unprotected, l.getPrimaryRelay()); index > 0 && rand.IntN(2) == 0 {
		unprotected[0], unprotected[index] = unprotected[index], unprotected[0]
	}
	report := l.signReceipt(&apiv1.Receipt{RelayId: unprotected[0].RelayId, MissedCount: claimedMessageCount})
	if l.sendLossReport(ctx, unprotected[1], report) == nil {
		l.env.recorder.AddToCounter(record.CounterFalseReports, 1)
		l.env.observeAudit(audit.KindLossReport, 1)
	}
}
