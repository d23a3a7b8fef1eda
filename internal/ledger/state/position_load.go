package state

import (
	"math/bits"
	"slices"

	apiv1 "github.com/streamjury/streamjury/api/v1"
)

// maxPayFractionBits is the precision of a position's pay, where the supply leaves that many bits.
const maxPayFractionBits = 16

// positionLoad is what a draw counts for one position of a stream, or the sum of that over a relay's positions.
type positionLoad struct {
	// pay is, in fixed point, the pay for one epoch that the deposit covers.
	pay               uint64
	subscriptionCount uint64
}

func (l positionLoad) add(other positionLoad) positionLoad {
	return positionLoad{l.pay + other.pay, l.subscriptionCount + other.subscriptionCount}
}

// subtract returns a negative difference as its two's complement.
func (l positionLoad) subtract(other positionLoad) positionLoad {
	return positionLoad{l.pay - other.pay, l.subscriptionCount - other.subscriptionCount}
}

func (s *State) computePositionLoad(loaded *stream) positionLoad {
	return computePositionLoad(loaded.Record, getPayFractionBits(s.supply))
}

// getPayFractionBits lets no sum of pay overflow while the deposits add up to at most supply.
func getPayFractionBits(supply uint64) int {
	return min(maxPayFractionBits, bits.LeadingZeros64(supply)-1)
}

func computePositionLoad(record *apiv1.Stream, fractionBits int) positionLoad {
	load := positionLoad{pay: min(record.Settings.PayPerEpoch, record.Deposit) << fractionBits / uint64(record.Settings.RelayCount)}
	if len(record.SubscriberCounts) > 0 {
		// The largest audience counts, because a vacant or full position understates the demand.
		load.subscriptionCount = uint64(slices.Max(record.SubscriberCounts))
	}
	return load
}

// updatePositionLoad must follow each change of an open stream's deposit, pay, relay count or subscriber counts.
func (s *State) updatePositionLoad(changed *stream) {
	load := s.computePositionLoad(changed)
	if load == changed.positionLoad {
		return
	}
	change := load.subtract(changed.positionLoad)
	changed.positionLoad = load
	s.totals.positionPay += change.pay * uint64(len(changed.Record.RelayIds))
	for _, relayID := range changed.Record.RelayIds {
		if holder := lookUp(s.relays, relayID); holder != nil {
			holder.assignedLoad = holder.assignedLoad.add(change)
		}
	}
}
