package state

import (
	"math"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol/transaction"
)

const (
	// MaxStreamCount bounds the streams whose deposit has not been refunded. Rules 1 count closed streams too.
	MaxStreamCount = 1 << 20
	// MaxRelayIDs bounds, under rules 1 to 3, the relays that ever join a network, and with it the size of a presence bitmap.
	MaxRelayIDs = 1 << 20
	// MaxStakedRelayCount bounds the relays that have not withdrawn, and with it the payments of a settlement.
	MaxStakedRelayCount = 100_000

	// maxRequestCount bounds the remembered requests, at about 350 bytes each. Those that pay a fee stop at half of it, which
	// is 35,000 a second with the default lifetime, so that no flood of transfers displaces the roles' reports.
	maxRequestCount = 1 << 23

	// maxMovementsPerSeal ends a seal before a further epoch, so that only one large settlement enters a record.
	maxMovementsPerSeal = 50_000
	// maxEventBytes is the size of one entry's events above which its settlements are abridged. It fits an API response.
	maxEventBytes = 60 << 20
	// maxVersion1EventBytes is the limit of a history record. No history of rules 1 has a larger one, so abridging
	// changes none, and lets a ledger that such a settlement halted continue.
	maxVersion1EventBytes = 256 << 20
)

// idPrice makes each further ID cost more, so that using up IDs or memory has a quadratic cost while ordinary use has none.
type idPrice struct {
	// After freeCount IDs, the price rises by one unit fee for each stepCount.
	freeCount, stepCount uint64
}

var (
	freeIDs = idPrice{freeCount: math.MaxUint64}
	// The relays of the live state are counted over the network, because anyone can join, and its streams for each sponsor.
	relayIDPrice  = idPrice{freeCount: 1 << 14, stepCount: 1 << 8}
	streamIDPrice = idPrice{freeCount: 1 << 16, stepCount: 1 << 12}
)

// getRegistrationFee returns the price of addedCount IDs after usedCount.
func (s *State) getRegistrationFee(price idPrice, usedCount, addedCount int) uint64 {
	var unitCount uint64
	for index := uint64(usedCount); index < uint64(usedCount+addedCount); index++ {
		if index >= price.freeCount {
			unitCount += (index-price.freeCount)/price.stepCount + 1
		}
	}
	return scaleSaturating(unitCount, transaction.GetUnitFee(s.parameters), 1)
}

// checkRequestLimit refuses a further request, because none can be forgotten before its expiry.
func (s *State) checkRequestLimit(limit int) error {
	if count := len(s.requests.locations); limit > 0 && count >= limit {
		return transaction.Reject(transaction.LimitExceeded, "ledger holds %d unexpired requests, limit is %d; retry later", count, limit)
	}
	return nil
}

// checkLiveStreamLimit lets a sponsor hold no more streams than it leaves to the others.
func (s *State) checkLiveStreamLimit(owner *sponsor, addedCount int) error {
	limit := (MaxStreamCount - s.totals.liveStreamCount + owner.liveStreamCount) / 2
	if count := owner.liveStreamCount + addedCount; addedCount > 0 && count > limit {
		return transaction.Reject(transaction.LimitExceeded, "sponsor %d would have %d open or closing streams, limit is %d", owner.Id, count, limit)
	}
	if uint64(s.streams.lastID)+uint64(addedCount) > math.MaxUint32 {
		return transaction.Reject(transaction.LimitExceeded, "network has used all stream IDs")
	}
	return nil
}

func (s *State) checkLifetimeStreamLimit(_ *sponsor, addedCount int) error {
	if count := len(s.streams.elements) + addedCount; count > MaxStreamCount {
		return transaction.Reject(transaction.LimitExceeded, "network would have %d streams, limit is %d", count, MaxStreamCount)
	}
	return nil
}

// abridgeSettlements leaves out the charges' lists of relays, and then the charges, while events exceed maxBytes.
func abridgeSettlements(events []*apiv1.Event, maxBytes int) {
	for _, keepsCharges := range []bool{true, false} {
		if (&apiv1.Outcome{Events: events}).SizeVT() <= maxBytes {
			return
		}
		for _, event := range events {
			settlement := event.GetEpochSettled()
			for _, charge := range settlement.GetCharges() {
				settlement.Abridged, charge.RelayIds, charge.RelayAmounts, charge.UnpaidRelayIds = true, nil, nil, nil
			}
			if settlement.GetAbridged() {
				settlement.StreamChanges = nil
			}
			if settlement != nil && !keepsCharges {
				settlement.Charges = nil
			}
		}
	}
}
