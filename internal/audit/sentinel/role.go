package sentinel

import (
	"context"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/client"
	"github.com/streamjury/streamjury/internal/audit"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/retry"
	"github.com/streamjury/streamjury/internal/view"
)

// role implements watcher.Role.
type role struct {
	sponsor protocol.SponsorID
	// deliveriesPerEpoch is the sum over the sponsor's streams, kept while other sponsors have streams too.
	deliveriesPerEpoch atomic.Uint64
}

func isOnlySponsor(snapshot *view.Snapshot) bool {
	return len(snapshot.Routes) >= int(snapshot.Status.GetOpenStreamCount())
}

func (r *role) GetTraffic(snapshot *view.Snapshot) audit.Traffic {
	deliveryCount := snapshot.Status.GetDeliveriesPerEpoch()
	if !isOnlySponsor(snapshot) {
		deliveryCount = r.deliveriesPerEpoch.Load()
	}
	return audit.Traffic{DeliveriesPerEpoch: float64(deliveryCount) / float64(countShards(snapshot))}
}

func countShards(snapshot *view.Snapshot) int {
	return max(1, len(snapshot.GetOwnSponsor().GetServices().GetSentinelAddresses()))
}

// listShardRelays returns the relays of the sponsor's streams that a shard watches.
func listShardRelays(snapshot *view.Snapshot, shardIndex int) []protocol.RelayID {
	relays, shardCount := map[protocol.RelayID]struct{}{}, countShards(snapshot)
	for _, route := range snapshot.Routes {
		for _, relay := range route.GetRelays() {
			if id := relay.GetRelayId(); id != 0 && int(id)%shardCount == shardIndex {
				relays[protocol.RelayID(id)] = struct{}{}
			}
		}
	}
	return slices.Collect(maps.Keys(relays))
}

func (r *role) CanAddEvidence(openCase *apiv1.Case) bool {
	return !slices.ContainsFunc(openCase.GetSentinelEvidence(), func(evidence *apiv1.SentinelEvidence) bool {
		return protocol.SponsorID(evidence.GetSponsorId()) == r.sponsor
	})
}

func (r *role) NewTransaction(accusation audit.Accusation) *apiv1.TransactionBody {
	record := &apiv1.SentinelRecord{AccusedId: uint32(accusation.Accused), Charge: accusation.Charge, Samples: accusation.Samples}
	return &apiv1.TransactionBody{Action: &apiv1.TransactionBody_SubmitSentinelRecord{SubmitSentinelRecord: record}}
}

// followDeliveries refreshes deliveriesPerEpoch twice in each epoch. After an error the last value stays.
func (r *role) followDeliveries(ctx context.Context, ledgerClient *client.Client, ledgerView *view.View, epochLength time.Duration) {
	for interval := time.Duration(0); retry.Sleep(ctx, interval) == nil; {
		interval = epochLength / 20
		if !isOnlySponsor(ledgerView.GetSnapshot()) {
			if deliveryCount, err := r.sumDeliveries(ctx, ledgerClient); err == nil && deliveryCount > 0 {
				r.deliveriesPerEpoch.Store(deliveryCount)
				interval = epochLength / 2
			}
		}
	}
}

func (r *role) sumDeliveries(ctx context.Context, ledgerClient *client.Client) (uint64, error) {
	var deliveryCount uint64
	request := &apiv1.ListStreamsRequest{SponsorId: uint32(r.sponsor), Status: apiv1.StreamStatus_STREAM_STATUS_OPEN}
	for page, err := range client.IteratePages(ctx, ledgerClient.ListStreams, request) {
		if err != nil {
			return 0, err
		}
		for _, stream := range page.GetStreams() {
			for _, subscriberCount := range stream.GetSubscriberCounts() {
				deliveryCount += stream.GetMessagesPerEpoch() * uint64(subscriberCount)
			}
		}
	}
	return deliveryCount, nil
}
