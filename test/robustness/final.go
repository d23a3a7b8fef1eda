package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/test/robustness/history"
)

// collectFinalState runs after the last fault. It lets the network finish its work, then reads everything once more.
func (r *run) collectFinalState(ctx context.Context) error {
	// The checks, not the waits, report a dead relay that stays active or a message that stays missing.
	suspensionTimeout := recoveryTimeout + 3*r.epoch
	if r.scenario == scenarioUpgrade {
		suspensionTimeout += upgradeEpochCount * r.epoch
	}
	_ = r.waitUntil(ctx, "the dead relay is suspended", suspensionTimeout, func() bool {
		r.restartExitedNodes()
		node := r.listNodes()[0]
		relay, _, _ := callNode(ctx, r, node, node.api.GetRelay, &apiv1.GetRelayRequest{Selector: &apiv1.GetRelayRequest_Id{Id: deadRelayID}})
		return relay.GetStatus() == apiv1.RelayStatus_RELAY_STATUS_SUSPENDED
	})
	if err := r.finishTraffic(ctx); err != nil {
		return err
	}
	if err := r.readEveryCounter(ctx); err != nil {
		return err
	}
	if err := r.readMoney(ctx); err != nil {
		return err
	}
	if err := r.verifyExport(); err != nil {
		return err
	}
	lastSequence := uint64(len(r.history.ListEvents()))
	for _, node := range r.listNodes() {
		if err := r.waitUntil(ctx, node.Name+" replays every event", recoveryTimeout, func() bool {
			r.restartExitedNodes()
			ctx, cancel := context.WithTimeout(ctx, callTimeout)
			defer cancel()
			return r.watchEvents(ctx, node, lastSequence)
		}); err != nil {
			return err
		}
	}
	return nil
}

// finishTraffic ends the publishers, waits for their last messages, and reports any process that has crashed.
func (r *run) finishTraffic(ctx context.Context) error {
	for _, s := range r.listOpenStreams() {
		if err := r.flushPublisher(ctx, s); err != nil {
			return err
		}
	}
	_ = r.waitUntil(ctx, "the last messages arrive", recoveryTimeout, r.hasLastMessages)
	r.restartExitedNodes()
	for _, process := range r.ListProcesses() {
		if code, exited := process.GetExitCode(); exited && code != 0 {
			r.reportFailure("crash", "%s exited with code %d", process.Name, code)
		}
	}
	return nil
}

func (r *run) hasLastMessages() bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, s := range r.streams {
		if len(r.history.FindMissingLines(s.current)) > 0 {
			return false
		}
	}
	return true
}

func (r *run) readEveryCounter(ctx context.Context) error {
	for _, node := range r.listNodes() {
		for group, values := range r.history.InitialValues {
			for index := range values {
				if err := r.waitUntil(ctx, node.Name+" answers a final read", recoveryTimeout, func() bool {
					r.restartExitedNodes()
					return r.readCounter(ctx, node, history.Counter{Group: group, Index: index})
				}); err != nil {
					return err
				}
			}
		}
	}
	return nil
}

// readMoney repeats its reads until two consecutive passes agree, which shows that no money moved between them.
func (r *run) readMoney(ctx context.Context) error {
	var previous []byte
	return r.waitUntil(ctx, "two reads of all money agree", recoveryTimeout, func() bool {
		state, err := r.readFinalState(ctx)
		if err != nil {
			r.logProgress("cannot read all money: %v", err)
			return false
		}
		for _, stream := range state.Streams {
			if stream.Standing != nil {
				stream.Standing.RunwayMs = 0 // It falls with each round, which a pass may outlast.
			}
		}
		status := state.Status
		current, err := json.Marshal([]any{state.Balances, state.Relays, state.Streams, status.GetSettledEpoch(), status.GetTreasury(), status.GetBurned()})
		if err == nil && slices.Equal(current, previous) {
			r.history.Final = state
		}
		previous = current
		return r.history.Final != nil
	})
}

func (r *run) readFinalState(ctx context.Context) (*history.FinalState, error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	network, networkErr := r.ledger.GetNetwork(ctx)
	relays, relaysErr := r.ledger.ListRelays(ctx, &apiv1.ListRelaysRequest{})
	streams, streamsErr := r.ledger.ListStreams(ctx, &apiv1.ListStreamsRequest{})
	state := &history.FinalState{Status: network.GetStatus(), Relays: relays.GetRelays(), Streams: streams.GetStreams()}
	err := errors.Join(networkErr, relaysErr, streamsErr)
	for _, account := range r.ledger.Genesis().GetAccounts() {
		balance, balanceErr := r.ledger.GetBalance(ctx, [32]byte(account.GetKey()))
		state.Balances, err = append(state.Balances, uint64(balance)), errors.Join(err, balanceErr)
	}
	return state, err
}

func (r *run) verifyExport() (err error) {
	if _, err := r.RunCommand("export", "--out", exportFileName, "--timeout", recoveryTimeout.String()); err != nil {
		return fmt.Errorf("%w: %w", errNoProgress, err)
	}
	if _, err := r.RunCommand("verify", exportFileName); err != nil {
		r.reportFailure("verify", "%v", err)
	}
	r.history.Export, err = readExport(r.Directory)
	return err
}
