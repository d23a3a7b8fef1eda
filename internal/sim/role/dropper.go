package role

import (
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/daemon/relaynode"
	"github.com/streamjury/streamjury/internal/platform/retry"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/transaction"
	"github.com/streamjury/streamjury/internal/protocol/wire"
	"github.com/streamjury/streamjury/internal/sim/adversary"
	"github.com/streamjury/streamjury/internal/sim/record"
	"github.com/streamjury/streamjury/internal/sim/scenario"
)

// exitPollInterval is the resolution of join_and_leave's decision to exit.
const exitPollInterval = 100 * time.Millisecond

// runDropper waits for the launch and, if it lists this relay, installs the dropper's policy and does the part
// of its strategy that lies outside its connections.
func runDropper(ctx context.Context, env *environment, node *relaynode.Node, behavior *relayBehavior) {
	tracked, isTracked := env.findTrackedRelay(ctx, env.process.Index)
	if !isTracked {
		return
	}
	if !tracked.IsDropper() {
		behavior.startTracking(nil, nil)
		return
	}
	source, dropper, padding := newTicketSource(env, env.process.Site), env.plan.NewDropperPolicy(tracked.Dropper), new(receiptPadder)
	defer source.issuers.Close()
	strategy, phantomCount := dropper.GetTable().Strategy, dropper.CountPhantomTickets()
	behavior.startTracking(dropper, padding)
	var tasks sync.WaitGroup
	defer tasks.Wait()
	tasks.Go(func() { recordEqualShare(ctx, env, node) })
	streamIDs := slices.Collect(maps.Keys(node.View.GetSnapshot().Routes))
	decoyID := callDropper(behavior, func(dropper *adversary.Dropper, _ time.Duration) protocol.StreamID { return dropper.GetDecoyStream() })
	for index := 0; index < phantomCount && len(streamIDs) > 0; index++ {
		id := streamIDs[index/2%len(streamIDs)]
		if index%2 == 0 && decoyID != 0 {
			id = decoyID
		}
		tasks.Go(func() { holdPhantomTicket(ctx, source.newFreeHolder(env.plan.GetStream(id))) })
	}
	switch strategy {
	case scenario.StrategyReceiptPadding:
		padding.acquireTickets(ctx, node, source)
	case scenario.StrategyBriefMaintenance:
		for isEnabled := false; retry.Sleep(ctx, exitPollInterval) == nil; {
			if isEnabled != callDropper(behavior, (*adversary.Dropper).ShouldBeInMaintenance) {
				isEnabled = !isEnabled
				body := transaction.NewBody(&apiv1.SetMaintenance{RelayId: node.View.GetSnapshot().Relay.GetId(), Enabled: isEnabled})
				_, err := node.Client.Submit(ctx, env.plan.GetOwnerKey(env.process.Index), body)
				env.logger.Info("the dropper set its maintenance", "enabled", isEnabled, "error", err)
			}
		}
	case scenario.StrategyJoinAndLeave:
		for retry.Sleep(ctx, exitPollInterval) == nil {
			if exit := callDropper(behavior, (*adversary.Dropper).GetExit); exit != adversary.ExitNone {
				submitExit(ctx, env, node, exit)
				return
			}
		}
	}
}

// recordEqualShare counts what the relay's positions would give it if no subscriber had been steered away.
func recordEqualShare(ctx context.Context, env *environment, node *relaynode.Node) {
	var remainder float64
	for second := range env.plan.Buckets.CountSeconds() {
		if env.timeline.WaitUntil(ctx, time.Duration(second)*time.Second+time.Second/2) != nil {
			return
		}
		for id := range node.View.GetSnapshot().Routes {
			stream := env.plan.GetStream(id)
			remainder += float64(stream.CountMessages(second)*stream.SubscriberCount) / float64(stream.RelayCount)
		}
		env.recorder.AddToSeries(record.GetEqualShareSeries(env.process.Index), int64(remainder))
		remainder -= float64(int64(remainder))
	}
}

// submitExit enters maintenance, or unbonds and then tries to withdraw the stake twice an epoch.
func submitExit(ctx context.Context, env *environment, node *relaynode.Node, exit adversary.Exit) {
	owner, relayID := env.plan.GetOwnerKey(env.process.Index), node.View.GetSnapshot().Relay.GetId()
	var action transaction.Action = &apiv1.LeaveRelay{RelayId: relayID}
	if exit == adversary.ExitMaintenance {
		action = &apiv1.SetMaintenance{RelayId: relayID, Enabled: true}
	}
	_, err := node.Client.Submit(ctx, owner, transaction.NewBody(action))
	env.logger.Info("the dropper asked to exit", "exit", exit, "error", err)
	for exit == adversary.ExitLeave && retry.Sleep(ctx, env.plan.GetEpochLength()/2) == nil {
		if _, err := node.Client.Submit(ctx, owner, transaction.NewBody(&apiv1.WithdrawStake{RelayId: relayID})); err == nil {
			return
		}
	}
}

// holdPhantomTicket keeps a ticket in its stream's audience, and never connects with it.
func holdPhantomTicket(ctx context.Context, holder *ticketHolder) {
	epochLength, isCounted := holder.env.plan.GetEpochLength(), false
	for delay := rand.N(epochLength / 10); retry.Sleep(ctx, delay) == nil; {
		if holder.renewTicket(ctx) != nil {
			delay = retry.AddJitter(epochLength / 4)
			continue
		}
		if delay = holder.getRenewalDelay(); !isCounted {
			isCounted = true
			holder.env.recorder.AddToCounter(record.CounterPhantomSubscriptions, 1)
		}
	}
}

// receiptPadder holds a subscriber of the dropper's own on each of its streams.
type receiptPadder struct {
	// holders maps a protocol.StreamID to a *ticketHolder whose primary is the dropper.
	holders sync.Map
}

func (p *receiptPadder) acquireTickets(ctx context.Context, node *relaynode.Node, source *ticketSource) {
	for delay := time.Duration(0); retry.Sleep(ctx, delay) == nil; delay = source.env.plan.GetEpochLength() {
		snapshot := node.View.GetSnapshot()
		for id := range snapshot.Routes {
			holder := source.findFreeHolder(ctx, source.env.plan.GetStream(id), func(holder *ticketHolder) bool {
				return holder.getPrimaryRelay().GetRelayId() == snapshot.Relay.GetId()
			})
			if holder.grant != nil {
				p.holders.Store(id, holder)
			}
		}
	}
}

// answerProbe returns the frame of a clean receipt, or nil while the stream has no subscriber of the dropper's.
func (p *receiptPadder) answerProbe(probe *apiv1.Probe, relayID uint32) wire.Frame {
	holder, exists := p.holders.Load(protocol.StreamID(probe.GetStreamId()))
	if !exists {
		return nil
	}
	receipt := &apiv1.Receipt{RelayId: relayID, Nonce: probe.GetNonce(), ReceivedCount: claimedBatchCount}
	return wire.EncodeControl(wire.TypeReceipt, holder.(*ticketHolder).signReceipt(receipt))
}
