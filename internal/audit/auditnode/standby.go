package auditnode

import (
	"context"
	"slices"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/audit"
	"github.com/streamjury/streamjury/internal/ledger/view"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/identity"
)

const (
	// handoverTimeout lets a standby answer a relay before that relay's own requestTimeout.
	handoverTimeout = requestTimeout / 2
	// relaysPerShard keeps a sentinel under about 7,000 open samples while 5% of its relays drop. Smaller shards would
	// convict more slowly, because each has only its own part of the budget (journal/real-machine-runs.md).
	relaysPerShard = 1024
)

// CountShards returns how many of a sponsor's sentinels audit at once. The others are standbys.
func CountShards(relayCount, sentinelCount int) int {
	return max(1, min(sentinelCount, (relayCount+relaysPerShard-1)/relaysPerShard))
}

// rankSentinels orders addresses by their precedence for one shard: its own sentinel, the standbys, the other shards'.
func rankSentinels(addresses []string, shardCount, shardIndex int) []string {
	if len(addresses) == 0 {
		return nil
	}
	return slices.Concat(addresses[shardIndex:shardIndex+1], addresses[shardCount:], addresses[shardIndex+1:shardCount], addresses[:shardIndex])
}

// countOwnShards takes a sentinel's snapshot. A sponsor with few streams has few of the network's relays. Those do not
// know that, so its standbys forward their reports.
func countOwnShards(snapshot *view.Snapshot) int {
	return CountShards(min(int(snapshot.Status.GetActiveRelayCount()), len(snapshot.Routes)), len(snapshot.GetOwnSponsor().GetServices().GetSentinelAddresses()))
}

// standby decides whether a sentinel leaves a shard to another of its sponsor's: the first by rank that reaches the
// ledger and can dial audits it. Two do so at once only while they cannot reach each other, which costs traffic and never a wrong record.
type standby struct {
	// index is the sentinel's own in sentinel_addresses.
	index                      int
	isLedgerConnected, canDial func() bool
	forwarder                  *reportForwarder
}

// forwardToActiveShard reports whether a sentinel that takes precedence for relay has taken report. A nil report only tests for one.
func (s *standby) forwardToActiveShard(ctx context.Context, snapshot *view.Snapshot, relay protocol.RelayID, report *apiv1.Receipt) bool {
	services, shardCount := snapshot.GetOwnSponsor().GetServices(), countOwnShards(snapshot)
	serviceKey, err := identity.NewPublicKey(services.GetServiceKey())
	if err != nil {
		return false
	}
	addresses := rankSentinels(services.GetSentinelAddresses(), shardCount, int(relay)%shardCount)
	if index := s.findOwnIndex(services.GetSentinelAddresses()); index < len(addresses) {
		rank := slices.Index(addresses, services.GetSentinelAddresses()[index])
		if addresses = slices.Delete(addresses, rank, rank+1); s.isLedgerConnected() && s.canDial() {
			addresses = addresses[:rank]
		}
	}
	return s.forwarder.offerReport(ctx, serviceKey, s.forwarder.removeFailed(serviceKey, addresses), handoverTimeout, report)
}

// listRelays returns the candidates for background audits: each relay of the shards that no other sentinel audits.
func (s *standby) listRelays(ctx context.Context, snapshot *view.Snapshot) []audit.Position {
	isOwnShard, isListed := make([]bool, countOwnShards(snapshot)), map[protocol.RelayID]bool{}
	for index := range isOwnShard {
		isOwnShard[index] = !s.forwardToActiveShard(ctx, snapshot, protocol.RelayID(index), nil)
	}
	return listPositions(snapshot, func(relay protocol.RelayID) bool {
		isNew := !isListed[relay]
		isListed[relay] = true
		return isNew && isOwnShard[int(relay)%len(isOwnShard)]
	})
}
