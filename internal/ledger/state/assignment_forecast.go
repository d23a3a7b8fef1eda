package state

import (
	"cmp"
	"encoding/binary"
	"slices"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/state/statepb"
	"github.com/streamjury/streamjury/internal/protocol"
)

// PoolGrowth is a number of equal relays that join a network.
type PoolGrowth struct {
	RelayCount int
	Stake      uint64
	// Capacity is that of Relay.
	Capacity uint32
}

// AssignedLoad is what the relays of a PoolGrowth hold together.
type AssignedLoad struct {
	PayPerEpoch, PositionCount, SubscriptionCount uint64
}

// forecast is a copy of the inputs of the assignment.
type forecast struct {
	// candidates have no load. Those from firstNewID on are the new relays.
	candidates    []*statepb.DrawCandidate
	firstNewID    uint32
	streams       []*statepb.DrawStream
	positionCount uint64
	fractionBits  int
}

// ForecastAssignment runs the reviews of epochCount epochs on a network's present records, as if growth joined and nothing
// else changed. It returns the new relays' load after each epoch. seed stands in for the beacon.
func ForecastAssignment(relays []*apiv1.Relay, streams []*apiv1.Stream, minStake uint64, growth PoolGrowth, epochCount int, seed uint64) []AssignedLoad {
	f := newForecast(relays, streams, minStake, growth)
	var randomness protocol.Hash
	binary.BigEndian.PutUint64(randomness[:], seed)
	source, loads := newDrawSource(randomness), make([]AssignedLoad, epochCount)
	for epoch := range loads {
		for range reviewsPerEpoch {
			planAssignments(f.prepareReview(), source) // It records each assignment in f.streams.
		}
		loads[epoch] = f.sumNewLoad()
	}
	return loads
}

func newForecast(relays []*apiv1.Relay, streams []*apiv1.Stream, minStake uint64, growth PoolGrowth) *forecast {
	f := &forecast{firstNewID: 1}
	addCandidate := func(id uint32, stake uint64, capacity uint32) {
		f.candidates = append(f.candidates, &statepb.DrawCandidate{RelayId: id, Stake: stake, Capacity: uint64(protocol.GetRelayCapacity(capacity))})
	}
	isCandidate := map[uint32]bool{}
	for _, record := range relays {
		f.firstNewID = max(f.firstNewID, record.Id+1)
		if stake := record.Stake + record.Penalties.GetForfeitedDeposits(); record.Status == statusActive && !record.Absent && stake >= minStake {
			isCandidate[record.Id] = true
			addCandidate(record.Id, stake, record.Capacity)
		}
	}
	for index := range uint32(growth.RelayCount) {
		addCandidate(f.firstNewID+index, growth.Stake, growth.Capacity)
	}
	slices.SortStableFunc(f.candidates, func(left, right *statepb.DrawCandidate) int { return cmp.Compare(right.Stake, left.Stake) })

	totalDeposit := uint64(1)
	for _, record := range streams {
		totalDeposit += record.Deposit
	}
	f.fractionBits = getPayFractionBits(totalDeposit)
	for _, record := range streams {
		if record.Status != apiv1.StreamStatus_STREAM_STATUS_OPEN {
			continue
		}
		load, relayIDs := computePositionLoad(record, f.fractionBits), slices.Clone(record.RelayIds)
		for position, relayID := range relayIDs {
			if !isCandidate[relayID] {
				relayIDs[position] = 0
			}
		}
		f.positionCount += uint64(len(relayIDs))
		f.streams = append(f.streams, &statepb.DrawStream{
			StreamId: record.Id, MinRelayStake: record.Settings.MinRelayStake, RelayIds: relayIDs, Pay: load.pay, SubscriptionCount: load.subscriptionCount,
		})
	}
	return f
}

// prepareReview is prepareDraw for the copy.
func (f *forecast) prepareReview() *statepb.PendingDraw {
	draw := &statepb.PendingDraw{Streams: f.streams, PositionCount: f.positionCount, MoveLimit: getMoveLimit(f.positionCount)}
	builder, candidatesByID := drawBuilder{}, make([]candidate, int(f.firstNewID)+len(f.candidates))
	for _, unloaded := range f.candidates {
		listed := unloaded.CloneVT()
		draw.Candidates, candidatesByID[listed.RelayId].DrawCandidate = append(draw.Candidates, listed), listed
		builder.totalCapacity += listed.Capacity
	}
	for _, listed := range f.streams {
		builder.totalPay += listed.Pay * uint64(len(listed.RelayIds))
	}
	for _, listed := range f.streams {
		listed.OpenPositions = 0
		listed.ReservedSubscriptionCount = builder.getReservedCount(positionLoad{listed.Pay, listed.SubscriptionCount})
		for position, relayID := range listed.RelayIds {
			if relayID == 0 {
				listed.OpenPositions |= 1 << position
			} else {
				candidatesByID[relayID].addLoad(listed, 1)
			}
		}
	}
	return draw
}

func (f *forecast) sumNewLoad() (total AssignedLoad) {
	for _, listed := range f.streams {
		for _, relayID := range listed.RelayIds {
			if relayID >= f.firstNewID {
				total.PayPerEpoch += listed.Pay
				total.SubscriptionCount += listed.SubscriptionCount
				total.PositionCount++
			}
		}
	}
	total.PayPerEpoch >>= f.fractionBits
	return total
}
