package subscriber

import (
	"errors"
	"time"

	"github.com/streamjury/streamjury/internal/failover"
)

var (
	errForgedMessage = errors.New("message is not signed by the stream's publisher")
	errSustainedLoss = errors.New("relay keeps dropping messages")
)

// relayRecord is a subscription's experience of one relay.
type relayRecord struct {
	// receivedCount and missedCount cover the time since reportedAt.
	receivedCount, missedCount uint32
	reportedAt                 time.Time
	lossScore, lateCount       int
	failedAt                   time.Time
	// A banned relay is used again only when no other accepts.
	isBanned bool
}

func (r *relayRecord) recordDelivery() {
	r.receivedCount++
	r.lossScore = max(r.lossScore-1, 0)
}

func (r *relayRecord) recordGap(missedCount uint32) {
	r.missedCount += missedCount
	r.lossScore += failover.GapScore
}

// recordForgery discards the earlier deliveries: no poor link forges, so they must not dilute the report.
func (r *relayRecord) recordForgery() {
	r.receivedCount = 0
	r.recordGap(1)
}

// checkService returns the reason to leave the relay, if any.
func (r *relayRecord) checkService() error {
	if r.lossScore < failover.BanScore {
		return nil
	}
	r.lossScore = 0
	return errSustainedLoss
}

func (r *relayRecord) isReportDue(epochLength time.Duration) bool {
	return time.Since(r.reportedAt) >= failover.GetReportInterval(epochLength)
}

// comparePreference orders unbanned before banned relays, then by oldest failure since recent. Nil is a clean record.
func (r *relayRecord) comparePreference(other *relayRecord, recent time.Time) int {
	var a, b relayRecord
	if r != nil {
		a = *r
	}
	if other != nil {
		b = *other
	}
	switch {
	case a.isBanned == b.isBanned:
		return getLatest(a.failedAt, recent).Compare(getLatest(b.failedAt, recent))
	case a.isBanned:
		return 1
	default:
		return -1
	}
}
