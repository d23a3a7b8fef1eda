package audit

import (
	"math"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/streamjury/streamjury/internal/protocol"
)

// Report is a subscriber's verified claim that a relay lost messages or was unavailable. It only steers audits.
type Report struct {
	Accused protocol.RelayID
	// Source identifies the subscriber, for example by the first bytes of its key.
	Source      uint64
	Unavailable bool
	// SubscriptionAge is how long the subscriber had been connected to the accused.
	SubscriptionAge time.Duration
	// IsSecondary is true when the accused is not the ticket's primary relay. A liar can name any relay of its stream.
	IsSecondary bool
	// ReceivedCount and MissedCount cover the time since the subscriber's last report.
	ReceivedCount, MissedCount uint32
}

func (r Report) getLossFraction() float64 {
	return float64(r.MissedCount) / max(1, float64(r.MissedCount)+float64(r.ReceivedCount))
}

// isSustained reports repeated loss that an honest relay would hardly cause.
func (r Report) isSustained() bool {
	return (r.MissedCount > 2 && r.getLossFraction() > 4*HonestLossFraction) || (r.MissedCount > 0 && r.ReceivedCount == 0)
}

// isCutOff reports a relay that withheld messages from the subscriber and stated a stale head.
func (r Report) isCutOff() bool { return r.Unavailable && r.MissedCount > 0 }

// isDeparture reports whether a subscriber leaves a relay with such a report.
func (r Report) isDeparture() bool { return r.Unavailable || r.isSustained() }

// getWeight is high for sustained loss, and low for repeated loss that an honest relay's allowance explains.
func (r Report) getWeight() float64 {
	switch {
	case r.isSustained():
		return 2
	case !r.Unavailable && r.MissedCount > 1 && r.getLossFraction() < 1.5*HonestLossFraction:
		return 0.5
	default:
		return 1
	}
}

const (
	// scoreEpochFraction is the time constant with which a suspect's score decays.
	scoreEpochFraction = 0.125
	// sourceIntervalEpochFraction is the least time between two reports of one source that both count.
	sourceIntervalEpochFraction = 0.02
	// penaltyEpochCount is the time constant with which penalties of a source, and clean audits of a relay, decay.
	penaltyEpochCount = 3
	// maxSourcesPerSuspect bounds the sources that one clean audit discredits.
	maxSourcesPerSuspect = 512
)

// decayingCount is a count that falls exponentially with time.
type decayingCount struct {
	value     float64
	updatedAt protocol.Timestamp
}

func (c *decayingCount) getValue(now protocol.Timestamp, timeConstant time.Duration) float64 {
	if c.value == 0 || now <= c.updatedAt {
		return c.value
	}
	return c.value * math.Exp(-float64(now.Sub(c.updatedAt))/float64(timeConstant))
}

func (c *decayingCount) add(now protocol.Timestamp, timeConstant time.Duration, increment float64) {
	c.value, c.updatedAt = c.getValue(now, timeConstant)+increment, max(now, c.updatedAt)
}

type source struct {
	penalties decayingCount
	// departures is small for an honest subscriber, which leaves a dropper once.
	departures   decayingCount
	lastReportAt protocol.Timestamp
	wasSustained bool
}

// sourceTable weights reports by their sources' record. It evicts the least recent source when it is full.
type sourceTable struct {
	epochLength time.Duration
	sources     *simplelru.LRU[uint64, source]
}

func newSourceTable(epochLength time.Duration, capacity int) sourceTable {
	sources, _ := simplelru.NewLRU[uint64, source](capacity, nil) // NewLRU fails only for a capacity below 1.
	return sourceTable{epochLength: epochLength, sources: sources}
}

// admitReport returns the credibility of a new report: 1, divided by 8 for each penalty of its source and by 4
// for each of its earlier departures and for a secondary relay. It is 0 when the report comes too soon after the
// last, except that a report of sustained loss may follow another kind at once.
func (t sourceTable) admitReport(now protocol.Timestamp, report Report) float64 {
	record, isKnown := t.sources.Get(report.Source)
	isEarly := isKnown && now.Sub(record.lastReportAt) < scaleDuration(t.epochLength, sourceIntervalEpochFraction)
	if isEarly && (record.wasSustained || !report.isSustained()) {
		return 0
	}
	record.lastReportAt, record.wasSustained = now, report.isSustained()
	discountCount := 0.0
	if report.isDeparture() {
		discountCount = record.departures.getValue(now, t.epochLength)
		record.departures.add(now, t.epochLength, 1)
	}
	if report.IsSecondary {
		discountCount++
	}
	t.sources.Add(report.Source, record)
	return math.Pow(8, -record.penalties.getValue(now, penaltyEpochCount*t.epochLength)) * math.Pow(4, -discountCount)
}

func (t sourceTable) addPenalty(now protocol.Timestamp, id uint64) {
	record, _ := t.sources.Peek(id)
	record.penalties.add(now, penaltyEpochCount*t.epochLength, 1)
	t.sources.Add(id, record)
}
