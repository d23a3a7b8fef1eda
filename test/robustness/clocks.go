package main

import (
	"context"
	"errors"
	"time"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/test/robustness/history"
)

var clockOffsets = []time.Duration{6 * time.Second, -6 * time.Second, time.Hour, -time.Hour, 24 * time.Hour, -24 * time.Hour}

// stepClocks steps a minority's clocks, with a restart in half of the draws, and then those of a running majority.
func (l *ledgerInjector) stepClocks(ctx context.Context, nodes []*ledgerNode) error {
	for _, node := range nodes {
		node.Binary = l.clockBinary
	}
	if err := errors.Join(l.killAndRestart(ctx, "kill of all nodes", nodes, 0), l.waitForNodes(ctx)); err != nil {
		return err
	}
	minority, _ := l.splitMinority(l.shuffleNodes(ctx))
	offset, hasRestart := drawElement(l.random, clockOffsets), l.random.IntN(2) == 0
	end, err := l.startClockStep("clock step on a minority", minority, offset, hasRestart)
	if hasRestart {
		err = errors.Join(err, l.killAndRestart(ctx, "kill of a minority", minority, 0))
	}
	l.sleepBetween(ctx, 1, 3)
	if err := errors.Join(err, l.waitForRounds(ctx, minority[0], 4), l.waitForClockOffset(ctx, minority[0], offset), end()); err != nil {
		return err
	}
	for _, offset := range []time.Duration{drawElement(l.random, clockOffsets).Abs(), -drawElement(l.random, clockOffsets).Abs()} {
		// The nodes must have read the corrected clocks, or a restarted one would still count as started with a wrong one.
		if err := l.waitForClockOffset(ctx, minority[0], 0); err != nil {
			return err
		}
		end, err := l.startClockStep("clock step on a majority", nodes[:3+l.random.IntN(3)], offset, false)
		l.sleepBetween(ctx, 1, 4)
		if err := errors.Join(err, end()); err != nil {
			return err
		}
	}
	return l.waitForRounds(ctx, nodes[0], 4)
}

func (l *ledgerInjector) startClockStep(kind string, nodes []*ledgerNode, offset time.Duration, hasRestart bool) (end func() error, err error) {
	setClocks := func(offset time.Duration) (err error) {
		for _, node := range nodes {
			err = errors.Join(err, node.SetClockOffset(offset))
		}
		return err
	}
	endFault := l.startLedgerFault(kind, nodes)
	l.logProgress("clock offset: %v", offset)
	return func() error {
		err := setClocks(0)
		appendRecord(l.run, &l.history.ClockSteps, history.ClockStep{Interval: endFault(), Offset: offset, IsMajority: len(nodes) > ledgerNodeCount/2, HasRestart: hasRestart})
		return err
	}, setClocks(offset)
}

// waitForClockOffset also proves that the binary has the clock overlay.
func (l *ledgerInjector) waitForClockOffset(ctx context.Context, node *ledgerNode, expected time.Duration) error {
	return l.waitUntil(ctx, node.Name+" reports the clock offset "+expected.String(), recoveryTimeout, func() bool {
		status, _, err := callNode(ctx, l.run, node, node.api.GetNodeStatus, &apiv1.GetNodeStatusRequest{})
		return err == nil && (time.Duration(status.GetClockOffsetMs())*time.Millisecond-expected).Abs() < time.Second
	})
}

// selectRelayBinary gives every second relay a clock that can be stepped.
func (r *run) selectRelayBinary(id uint32) string {
	if id%2 == 0 {
		return r.clockBinary
	}
	return r.binary
}

// stepRelayClocks keeps one relay's clock wrong at a time. That is no outage, so it must cost the relay nothing.
func (r *run) stepRelayClocks(ctx context.Context) error {
	for random := r.newRandom("relay clocks", 0); r.clockBinary != r.binary && ctx.Err() == nil; {
		relay, offset := r.relays[1+2*random.IntN(relayCount/2)], drawElement(random, clockOffsets)
		end := r.startFault("relay clock step", relay.Name+" by "+offset.String())
		err := relay.SetClockOffset(offset)
		sleepFor(ctx, drawDuration(random, r.epoch/2, 2*r.epoch))
		end()
		if err := errors.Join(err, relay.SetClockOffset(0)); err != nil {
			return err
		}
	}
	return nil
}
