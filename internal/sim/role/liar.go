package role

import (
	"context"
	"errors"
	"math"
	"math/rand/v2"
	"os"
	"time"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/platform/retry"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/ticket"
	"github.com/streamjury/streamjury/internal/protocol/wire"
	"github.com/streamjury/streamjury/internal/sim/adversary"
	"github.com/streamjury/streamjury/internal/sim/record"
	"github.com/streamjury/streamjury/internal/sim/scenario"
	"github.com/streamjury/streamjury/internal/sim/workload"
	"github.com/streamjury/streamjury/internal/stream/relayclient"
)

// claimedBatchCount is the number of batches that a false receipt claims to cover.
const claimedBatchCount = 100

// liar is a subscriber of the cartel. It denies every delivery of a primary that the cartel does not protect, in its
// answers to probes, its loss reports and its withholding receipts, and vouches for the others.
type liar struct {
	*ticketHolder
	directory *relayDirectory
	// reportAt is the time of the next false loss report.
	reportAt time.Time
	// claimedEpoch is the last epoch for which it has sent a withholding receipt.
	claimedEpoch uint64
}

// runLiar subscribes from traffic start until ctx ends.
func runLiar(ctx context.Context, source *ticketSource, planned workload.Subscriber, directory *relayDirectory) {
	env := source.env
	interval := adversary.GetFalseReportInterval(env.plan.GetEpochLength())
	if env.timeline.WaitUntil(ctx, rand.N(interval)) != nil {
		return
	}
	stream, victimID := planned.Subscriptions[0].Stream, uint32(0)
	if env.plan.Scenario.Cartel.SubscriberPlacement == scenario.PlacementChase {
		if targets := directory.listFlagTargets(ctx); len(targets) > 0 {
			target := targets[planned.Index%len(targets)]
			stream, victimID = env.plan.GetStream(protocol.StreamID(target.Streams[rand.IntN(len(target.Streams))].StreamId)), target.Relay.RelayId
		}
	}
	subscriber := liar{ticketHolder: source.newFreeHolder(stream), directory: directory, reportAt: time.Now()}
	// Free accounts cost nothing, so a liar tries them until the victim is its primary.
	if subscriber.isBilled = planned.IsBilled; victimID != 0 && !planned.IsBilled {
		subscriber.ticketHolder = source.findFreeHolder(ctx, stream, func(holder *ticketHolder) bool { return holder.getPrimaryRelay().RelayId == victimID })
	}
	for ctx.Err() == nil {
		if err := subscriber.runSubscription(ctx); err != nil {
			env.logger.Debug("a lying subscriber reconnects", "error", err)
			_ = retry.Sleep(ctx, retry.AddJitter(interval))
		}
	}
}

// runSubscription returns when the ticket is due for renewal.
func (l *liar) runSubscription(ctx context.Context) error {
	if err := l.renewTicket(ctx); err != nil {
		return err
	}
	primary := l.directory.describePeer(ctx, l.getPrimaryRelay())
	connection, err := l.openSubscription(ctx, l.getPrimaryRelay(), &apiv1.Subscribe{})
	if err != nil {
		return err
	}
	defer connection.Close()
	defer context.AfterFunc(ctx, connection.Close)()
	for {
		connection.SetReadDeadline(l.reportAt)
		if err := l.answerProbes(connection, primary); !errors.Is(err, os.ErrDeadlineExceeded) {
			return err
		}
		if l.reportAt = time.Now().Add(adversary.GetFalseReportInterval(l.env.plan.GetEpochLength())); !primary.IsProtected() {
			l.accusePrimary(ctx, uint32(primary.RelayID))
		}
		if l.getRenewalDelay() <= 0 {
			return nil
		}
	}
}

func (l *liar) answerProbes(connection *relayclient.Connection, primary adversary.Peer) error {
	for {
		frame, err := connection.ReadFrame()
		if err != nil {
			return err
		}
		var probe apiv1.Probe
		if frame.Type() != wire.TypeProbe || frame.DecodeControl(&probe) != nil {
			continue
		}
		receipt := &apiv1.Receipt{RelayId: uint32(primary.RelayID), Nonce: probe.GetNonce(), MissedCount: claimedBatchCount}
		if primary.IsProtected() {
			receipt.MissedCount, receipt.ReceivedCount = 0, claimedBatchCount
		}
		if err := connection.WriteControl(wire.TypeReceipt, l.signReceipt(receipt)); err != nil {
			return err
		}
	}
}

// accusePrimary uses each right that the grant gives.
func (l *liar) accusePrimary(ctx context.Context, relayID uint32) {
	if l.grant.ReportRight != nil {
		report := &apiv1.Receipt{RelayId: relayID, MissedCount: claimedBatchCount, Unavailable: adversary.AllegesFalseOutage(rand.Float64())}
		if l.sendLossReport(ctx, l.signReceipt(report)) == nil {
			l.env.recorder.AddToCounter(record.CounterFalseReports, 1)
		}
	}
	epochLength := l.env.plan.GetEpochLength()
	if endedEpoch := uint64(l.env.timeline.GetElapsed() / epochLength); l.isBilled && endedEpoch > l.claimedEpoch {
		receipt := &apiv1.WithholdingReceipt{
			RelayId: relayID, Epoch: endedEpoch, DurationMs: epochLength.Milliseconds(), LossMillionths: ticket.Million, LostMessageCount: math.MaxUint32,
		}
		if l.session.SubmitReceipt(ctx, receipt) == nil {
			l.claimedEpoch = endedEpoch
			l.env.recorder.AddToCounter(record.GetFalseReceiptCounter(protocol.RelayID(relayID)), 1)
		}
	}
}
