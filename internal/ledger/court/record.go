package court

import (
	"math"
	"slices"
	"time"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol"
)

const (
	// maxPenaltyCount caps a deposit at 16 times the base, which keeps an honest flagger's worst loss bounded.
	maxPenaltyCount = 4
	// penaltyEpochs is how long a flagger must lose no flag for one penalty to expire. It is the audit budget's
	// window, so a colluder's stake has its full weight only once in any window.
	penaltyEpochs = budgetWindowEpochs
	// historyEpochs is how long a closed case counts as a prior case: the time within which a dropper is ejected.
	historyEpochs = 3
	// maxHistoryLength bounds a record's lists. The oldest entries are kept, because they prove recurrence.
	maxHistoryLength = 8
)

// GetFlagDeposit returns the deposit that the relay's next flag would lock.
func (c *Court) GetFlagDeposit(flaggerID protocol.RelayID) protocol.Amount {
	return protocol.Amount(c.parameters.FlagDeposit << c.getPenaltyCount(flaggerID))
}

func (c *Court) getPenaltyCount(relayID protocol.RelayID) uint32 {
	record := c.records[relayID]
	if record.GetPenaltyCount() == 0 {
		return 0
	}
	expiredCount := (int64(c.now) - record.LastPenaltyAtMs) / (penaltyEpochs * c.epochLength).Milliseconds()
	return uint32(max(0, int64(record.PenaltyCount)-expiredCount))
}

// getFlagWeight returns the weight of the relay's next flag. Its open flags weigh at most twice its stake in all.
func (c *Court) getFlagWeight(flaggerID protocol.RelayID) uint64 {
	flagger, _ := c.ledger.GetRelayStanding(flaggerID)
	return min(uint64(flagger.Stake), math.MaxUint64/maxFlagsPerCase) >> (2*c.getPenaltyCount(flaggerID) + c.backedCaseCount[flaggerID])
}

// pruneRecord removes the expired entries of the relay's record, and returns the record or nil.
func (c *Court) pruneRecord(relayID protocol.RelayID) *apiv1.CourtRecord {
	record := c.records[relayID]
	if record != nil {
		isExpired := func(timeMs int64) bool {
			return c.now.Sub(protocol.Timestamp(timeMs)) > time.Duration(historyEpochs)*c.epochLength
		}
		record.CaseTimesMs = slices.DeleteFunc(record.CaseTimesMs, isExpired)
		record.SuspensionTimesMs = slices.DeleteFunc(record.SuspensionTimesMs, isExpired)
		record.Downtime = slices.DeleteFunc(record.Downtime, c.isExpiredDowntime)
	}
	return record
}

func (c *Court) isExpiredDowntime(period *apiv1.DowntimePeriod) bool {
	return c.now.Sub(protocol.Timestamp(period.StartedAtMs)) > GetDowntimeWindow(c.rulesVersion, c.epochLength)
}

func (c *Court) ensureRecord(relayID protocol.RelayID) *apiv1.CourtRecord {
	if c.pruneRecord(relayID) == nil {
		c.records[relayID] = &apiv1.CourtRecord{RelayId: uint32(relayID)}
	}
	return c.records[relayID]
}

func (c *Court) addPenalty(flaggerID protocol.RelayID) {
	penaltyCount := min(c.getPenaltyCount(flaggerID)+1, maxPenaltyCount)
	record := c.ensureRecord(flaggerID)
	record.PenaltyCount, record.LastPenaltyAtMs = penaltyCount, int64(c.now)
}

// recordOutcome notes a case that a panel closed without an ejection.
func (c *Court) recordOutcome(accusedID protocol.RelayID, countsSuspension bool) {
	record := c.ensureRecord(accusedID)
	if len(record.CaseTimesMs) < maxHistoryLength {
		record.CaseTimesMs = append(record.CaseTimesMs, int64(c.now))
	}
	if countsSuspension && len(record.SuspensionTimesMs) < maxHistoryLength {
		record.SuspensionTimesMs = append(record.SuspensionTimesMs, int64(c.now))
	}
}

// pruneRecords deletes the records that have expired completely, so that memory does not grow with history.
func (c *Court) pruneRecords() {
	for relayID := range c.records {
		record := c.pruneRecord(relayID)
		if c.getPenaltyCount(relayID) == 0 && len(record.CaseTimesMs)+len(record.SuspensionTimesMs)+len(record.Downtime) == 0 {
			delete(c.records, relayID)
		}
	}
}
