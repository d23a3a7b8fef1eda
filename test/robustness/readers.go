package main

import (
	"context"
	"math/rand/v2"
	"sync/atomic"

	"connectrpc.com/connect"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/test/robustness/history"
)

func drawCounter(random *rand.Rand) history.Counter {
	group := drawGroup(random)
	if group == sponsorGroup {
		return history.Counter{Group: group, Index: random.IntN(1 + fundedStreamCount)}
	}
	return history.Counter{Group: group, Index: random.IntN(accountsPerGroup)}
}

func (r *run) readCounter(ctx context.Context, node *ledgerNode, counter history.Counter) bool {
	read := history.CounterRead{Counter: counter}
	if keys := r.accountKeys[counter.Group]; counter.Index < len(keys) {
		key := keys[counter.Index].Public()
		account, call, err := callNode(ctx, r, node, node.api.GetAccount, &apiv1.GetAccountRequest{Key: key[:]})
		if err != nil {
			return false
		}
		read.Call, read.Value = call, account.GetBalance()
	} else {
		funded, call, err := callNode(ctx, r, node, node.api.GetStream, &apiv1.GetStreamRequest{Id: uint32(counter.Index)})
		if !isAnswer(err) {
			return false
		}
		read.Call, read.Value = call, funded.GetTotalFunded()
	}
	appendRecord(r, &r.history.CounterReads, read)
	return true
}

// isAnswer reports whether a query returned a record or denied that it exists.
func isAnswer(err error) bool { return err == nil || connect.CodeOf(err) == connect.CodeNotFound }

func getProgress(status *apiv1.NetworkStatus) history.Progress {
	return history.Progress{SealedRound: status.GetSealedRound(), RevealedRound: status.GetRevealedRound(), SettledEpoch: status.GetSettledEpoch(), TimeMs: status.GetTimeMs()}
}

func storeMaximum(maximum *atomic.Uint64, value uint64) {
	for current := maximum.Load(); value > current && !maximum.CompareAndSwap(current, value); {
		current = maximum.Load()
	}
}

func (r *run) readNetwork(ctx context.Context, node *ledgerNode) {
	if network, call, err := callNode(ctx, r, node, node.api.GetNetwork, &apiv1.GetNetworkRequest{}); err == nil {
		appendRecord(r, &r.history.NetworkReads, history.StatusRead{Call: call, Progress: getProgress(network.GetStatus())})
		storeMaximum(&r.settledEpoch, network.GetStatus().GetSettledEpoch())
	}
}

func (r *run) readLocalStatus(ctx context.Context, node *ledgerNode) {
	if status, call, err := callNode(ctx, r, node, node.api.GetNodeStatus, &apiv1.GetNodeStatusRequest{}); err == nil {
		appendRecord(r, &r.history.LocalReads, history.StatusRead{Call: call, Progress: getProgress(status.GetNetworkStatus())})
	}
}

// drawRecent returns newest in half of the draws, and otherwise a number from 1 to newest.
func drawRecent(random *rand.Rand, newest uint64) uint64 {
	return min(newest, 1+random.Uint64N(2*newest))
}

// readOutcomes asks node for a settlement and a case that some node has already reported.
func (r *run) readOutcomes(ctx context.Context, node *ledgerNode, random *rand.Rand) {
	if newest := r.settledEpoch.Load(); newest > 0 {
		request := &apiv1.GetSettlementRequest{Epoch: drawRecent(random, newest), IncludeCharges: true}
		if settlement, call, err := callNode(ctx, r, node, node.api.GetSettlement, request); isAnswer(err) {
			read := history.SettlementRead{Call: call, Epoch: request.GetEpoch()}
			if err == nil {
				read.Digest = history.ComputeDigest(settlement)
			}
			appendRecord(r, &r.history.SettlementReads, read)
		}
	}
	if newest := r.lastCaseID.Load(); newest > 0 {
		request := &apiv1.GetCaseRequest{Id: drawRecent(random, newest)}
		if found, call, err := callNode(ctx, r, node, node.api.GetCase, request); isAnswer(err) {
			read := history.CaseRead{Call: call, CaseID: request.GetId(), Found: err == nil, Verdict: found.GetVerdict(), SeatsByRound: map[uint64][]uint32{}}
			for _, panel := range found.GetPanels() {
				if len(panel.GetSeats()) > 0 {
					read.SeatsByRound[panel.GetBeaconRound()] = panel.GetSeats()
				}
			}
			appendRecord(r, &r.history.CaseReads, read)
		}
	}
}

// watchEvents records node's events from the first one on, until the stream ends or, unless lastSequence is 0, until
// that event. It reports whether it reached lastSequence.
func (r *run) watchEvents(ctx context.Context, node *ledgerNode, lastSequence uint64) bool {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	responses, err := node.api.WatchEvents(ctx, &apiv1.WatchEventsRequest{FirstSequence: 1, IncludeCharges: true})
	if err != nil {
		return false
	}
	defer responses.Close()
	for sequence := uint64(0); responses.Receive(); {
		for _, event := range responses.Msg().GetEvents() {
			sequence++
			appendRecord(r, &r.history.EventReads, history.EventRead{NodeID: node.id, Sequence: sequence, Digest: history.ComputeDigest(event)})
			storeMaximum(&r.lastCaseID, event.GetCaseOpened().GetId())
			storeMaximum(&r.settledEpoch, event.GetEpochSettled().GetEpoch())
			if sequence == lastSequence {
				cancel()
				return true
			}
		}
	}
	return false
}
