package audit

import (
	"math"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/streamjury/streamjury/internal/protocol"
)

const (
	// sourceIntervalEpochFraction is the least time between two reports of one source that both count.
	sourceIntervalEpochFraction = 0.02
	// penaltyEpochCount is the time constant with which penalties of a source, and clean audits of a relay, decay.
	penaltyEpochCount = 3
	// maxSourcesPerSuspect bounds the sources that one clean audit discredits.
	maxSourcesPerSuspect = 512
)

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
