// Package withholding turns billed subscribers' receipts into claims on their relays' time, which the ledger prices.
//
// A relay's billed subscriptions are a sample of its service, so a claim is their weighted mean. The sponsor's counter
// weighs the receipts in a Table, and NewBatches applies the accounts' limits. The package reads no clock, and the trials
// run it too.
package withholding

import (
	"iter"
	"maps"
	"math"
	"time"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/traffic"
	"github.com/streamjury/streamjury/internal/protocol"
)

// Tick is an issuer's view of the ledger at one of its traffic.TicksPerEpoch ticks.
type Tick struct {
	// Now is network time. Status may be older.
	Now    protocol.Timestamp
	Status *apiv1.NetworkStatus
	// Changes lead from the previous tick's billed counts to this one's, oldest first.
	Changes   []LoadChange
	Revisions []WeightRevision
}

// LoadChange is the start of a billed subscription at Relay, or its end if BilledCount is negative.
type LoadChange struct {
	Stream      protocol.StreamID `json:"id"`
	Relay       protocol.RelayID  `json:"relay"`
	BilledCount float64           `json:"billed_count"`
}

// StreamLoad describes one of the sponsor's streams at a Tick.
type StreamLoad struct {
	Stream                        protocol.StreamID
	MessagesPerEpoch, PayPerEpoch uint64
	KeyChange                     *apiv1.KeyChange
	RouteVersion                  uint64
	Positions                     []PositionLoad
	// IsPublisherStopped is true when the stream is known to have had no message for one epoch length.
	IsPublisherStopped bool
}

// PositionLoad counts the subscriptions whose primary is Relay, which is 0 for a vacant position.
type PositionLoad struct {
	Relay protocol.RelayID
	// SubscriberCount includes the free subscriptions that count toward the audit's weights.
	SubscriberCount, BilledCount float64
}

// Table holds an issuer's receipts, and the loads that weigh them, until their epoch closes. It is not safe for
// concurrent use.
type Table struct {
	parameters  *apiv1.Parameters
	epochLength time.Duration
	lastTick    Tick
	epochs      map[protocol.Epoch]*epochRecord
	histories   map[protocol.StreamID]*routeHistory
}

type epochRecord struct {
	streams map[protocol.StreamID]*streamRecord
	// peakPay is the greatest pay per epoch that each relay's positions offered at once.
	peakPay  map[protocol.RelayID]float64
	receipts []storedReceipt
	// changes and revisions hold those of each tick until the epoch is sealed.
	changes   [traffic.TicksPerEpoch][]LoadChange
	revisions []storedRevision
	hasTick   bool
	// peaks is nil until the epoch is sealed.
	peaks map[protocol.RelayID]*relayLoad
}

type streamRecord struct {
	// messagesPerEpoch is the sum of lastRate, from the latest tick, and the rates that preceded a reset.
	messagesPerEpoch, lastRate uint64
	positions                  []positionRecord
}

// positionRecord keeps each tick's counts, because the rates that weigh them are known only after the epoch.
type positionRecord struct {
	relay                          protocol.RelayID
	subscriberCounts, billedCounts [traffic.TicksPerEpoch]float32
}

// NewTable returns an empty Table for a network with the given parameters.
func NewTable(parameters *apiv1.Parameters) *Table {
	return &Table{
		parameters: parameters, epochLength: protocol.GetEpochLength(parameters),
		epochs: map[protocol.Epoch]*epochRecord{}, histories: map[protocol.StreamID]*routeHistory{},
	}
}

func (t *Table) getSchedule() protocol.EpochSchedule {
	return protocol.EpochSchedule{LaunchTime: protocol.Timestamp(t.lastTick.Status.GetLaunchTimeMs()), Length: t.epochLength}
}

// getSlot returns the index of the tick interval of epoch that contains instant.
func (t *Table) getSlot(epoch protocol.Epoch, instant protocol.Timestamp) int {
	return int(instant.Sub(t.getSchedule().GetEnd(epoch-1)) * traffic.TicksPerEpoch / t.epochLength)
}

func (t *Table) openEpoch(epoch protocol.Epoch) *epochRecord {
	if t.epochs[epoch] == nil {
		t.epochs[epoch] = &epochRecord{streams: map[protocol.StreamID]*streamRecord{}, peakPay: map[protocol.RelayID]float64{}}
	}
	return t.epochs[epoch]
}

// RecordTick takes every open stream of the sponsor. It keeps no StreamLoad.Positions.
func (t *Table) RecordTick(tick Tick, loads iter.Seq[StreamLoad]) {
	observed := t.newObservedChange(tick)
	t.lastTick = tick
	epoch := t.getSchedule().GetEpoch(tick.Now)
	var slot int
	var previousStreams map[protocol.StreamID]*streamRecord
	if epoch > 0 {
		slot = t.getSlot(epoch, tick.Now)
	}
	// A rate covers the last epoch length, and an issuer reads it every traffic.ReadTicks.
	if previous := t.epochs[epoch-1]; previous != nil && slot <= traffic.ReadTicks {
		previousStreams = previous.streams
	}
	record, pay := t.openEpoch(epoch), map[protocol.RelayID]float64{}
	// The first tick's changes may precede the epoch. A sender that it misses is brief in this epoch, as a new one is in the last.
	if record.hasTick && epoch > 0 {
		record.changes[slot] = append(record.changes[slot], tick.Changes...)
		t.recordRevisions(epoch, slot, tick.Revisions)
	}
	record.hasTick = true
	for load := range loads {
		record.recordStream(slot, load)
		if previous := previousStreams[load.Stream]; previous != nil {
			previous.recordRate(load.MessagesPerEpoch)
		}
		t.recordRoute(load, observed)
		for _, position := range load.Positions {
			pay[position.Relay] += float64(load.PayPerEpoch) / float64(len(load.Positions))
		}
	}
	for relay, amount := range pay {
		record.peakPay[relay] = max(record.peakPay[relay], amount)
	}
	for _, history := range t.histories { // A closed stream is not among loads, and has lost all of its holders.
		history.recordRemovals(tick.Now, observed)
	}
	maps.DeleteFunc(t.histories, func(_ protocol.StreamID, history *routeHistory) bool {
		return tick.Now.Sub(history.seenAt) > closedStreamEpochs*t.epochLength
	})
}

func (e *epochRecord) recordStream(slot int, load StreamLoad) {
	stream := e.streams[load.Stream]
	if stream == nil {
		stream = &streamRecord{positions: make([]positionRecord, 0, len(load.Positions))}
		e.streams[load.Stream] = stream
	}
	if stream.recordRate(load.MessagesPerEpoch); load.IsPublisherStopped {
		stream.messagesPerEpoch = stream.lastRate
	}
	for _, position := range load.Positions {
		index := stream.findPosition(position.Relay)
		if index < 0 {
			index, stream.positions = len(stream.positions), append(stream.positions, positionRecord{relay: position.Relay})
		}
		stream.positions[index].subscriberCounts[slot] = float32(max(position.SubscriberCount, position.BilledCount))
		stream.positions[index].billedCounts[slot] = float32(position.BilledCount)
	}
}

// recordRate takes a rate that halves at once for a reset: a restarted publisher forgets its count. The messages that
// the previous rate counted may belong to the epoch, so they stay in messagesPerEpoch.
func (s *streamRecord) recordRate(rate uint64) {
	if rate > s.lastRate/2 {
		s.messagesPerEpoch -= s.lastRate
	}
	s.messagesPerEpoch += min(rate, math.MaxUint64-s.messagesPerEpoch)
	s.lastRate = rate
}

// findPosition returns -1 when relay held no position. It copies no element, unlike slices.IndexFunc.
func (s *streamRecord) findPosition(relay protocol.RelayID) int {
	for index := range s.positions {
		if s.positions[index].relay == relay {
			return index
		}
	}
	return -1
}
