// Package pay separates the ledger's state from the rules that decide which time is paid. The state turns that time into money.
// Package evidence has the current rules, and package legacy those of versions 1 to 3.
package pay

import (
	"iter"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/state/statepb"
	"github.com/streamjury/streamjury/internal/ledger/timeset"
)

// Rules keeps everything that it stores in the records of its Ledger. A tenure is the time for which one relay holds a position.
type Rules interface {
	// BeginSeal and EndSeal enclose a seal with the time nowMs.
	BeginSeal(nowMs int64)
	EndSeal()
	// FindOutage reports whether the time from the last seal to nowMs is unobserved, and from when.
	FindOutage(nowMs int64) (startMs int64, isOutage bool)
	// AdvanceTime moves the ledger time forward to timeMs, which is at most the end of the epoch.
	AdvanceTime(timeMs int64)

	// AddRelay takes a joining relay that has no status yet.
	AddRelay(r *statepb.RelayState)
	// BeginStatusChange and EndStatusChange enclose a change of a relay's status, stake, notice or absence that applies from
	// timeMs on. The latter returns the time from which it affects pay.
	BeginStatusChange(r *statepb.RelayState, timeMs int64)
	EndStatusChange(r *statepb.RelayState, timeMs int64) (effectiveMs int64)
	// EndPaidSilence returns the end of the paid time of a relay that becomes absent.
	EndPaidSilence(r *statepb.RelayState) (endMs int64)

	// StartTenure, EndTenure and EndPrice precede the change of the stream's record.
	StartTenure(served *statepb.StreamState, position int, r *statepb.RelayState)
	EndTenure(served *statepb.StreamState, position int, r *statepb.RelayState)
	EndPrice(served *statepb.StreamState)
	// RecordService takes a record from the stream's publisher.
	RecordService(served *statepb.StreamState, record *apiv1.ServiceRecord)
	// ListReportablePeriods returns the times for which publishers should send such records, oldest first.
	ListReportablePeriods() []*apiv1.Period

	// EndEpoch runs at the end of each epoch, and StartEpoch and StartStreamEpoch at the start of the next. From epoch 1 on,
	// MeasureEpoch and then ListReserves run between them.
	EndEpoch()
	// MeasureEpoch completes each relay's paid_ms, unpaid_ms and carried_unpaid_ms.
	MeasureEpoch() MeasureService
	// ListReserves returns, for each stream, the most that later settlements can charge it.
	ListReserves(closed []*statepb.StreamState) []uint64
	// RecordCauses adds Payment.causes and stream_changes to a settlement that has its payments and charges.
	RecordCauses(settlement *apiv1.Settlement)
	StartEpoch()
	StartStreamEpoch(served *statepb.StreamState)

	// SumUndecidedMs returns Payment.undecided_ms.
	SumUndecidedMs(r *statepb.RelayState) int64
	// IsPaid reports whether the relay earns pay at present, and GetPaidMs returns its paid time in this epoch.
	IsPaid(r *statepb.RelayState) bool
	GetPaidMs(r *statepb.RelayState) int64
	// CountUnpaidMs returns the time in period whose pay no verdict can take, because there is none.
	CountUnpaidMs(r *statepb.RelayState, period *apiv1.DowntimePeriod) int64
	// CountServedMs returns the stream's paid time in this epoch, summed over the relays. It allocates nothing.
	CountServedMs(served *statepb.StreamState) int64

	// CheckInvariants returns an error for stored values that would break another method.
	CheckInvariants() error
}

// MeasureService stores in holderMs, by position, the time that a settlement pays each present holder at the present price.
// holderRows has 1 plus each holder's index in IterateRelays, or 0 for a vacant position.
// It completes the stream's ended_periods, reported_service_ms and carried_service_ms with all other time.
// Calls may be concurrent. The caller runs each updateRelays that is not nil, one at a time, in the order of the streams.
type MeasureService func(charged *statepb.StreamState, holderRows []int32, holderMs []int64) (updateRelays func())

// OpenTenure is time for which a relay held a position, and that the rules before an activation have not paid but still could.
// With a StreamID of 0 it is undecided time of the relay itself, which may have held no position.
type OpenTenure struct {
	StreamID, RelayID uint32
	Times             timeset.Set
	Price             *statepb.Price
}

// Ledger is the part of the state that Rules use. A getter returns nil for an unknown ID.
type Ledger interface {
	GetHeader() *statepb.StateHeader
	GetParameters() *apiv1.Parameters
	// ListReporters returns the ledger members whose sightings count.
	ListReporters() []*apiv1.LedgerMember
	GetRelay(id uint32) *statepb.RelayState
	GetStream(id uint32) *statepb.StreamState
	// IterateRelays, IterateStreams and IteratePositions ascend by ID.
	IterateRelays() iter.Seq[*statepb.RelayState]
	IterateStreams() iter.Seq[*statepb.StreamState]
	IteratePositions(r *statepb.RelayState) iter.Seq2[*statepb.StreamState, int]
	// VisitRelays calls visit concurrently, with each relay and its index in IterateRelays. It may modify only that relay.
	VisitRelays(visit func(index int, r *statepb.RelayState))
	CountRelays() int

	// CountRounds returns the number of rounds that last at least durationMs.
	CountRounds(durationMs int64) uint64
	CountUnobservedMs(startMs, endMs int64) int64
	// GetUnobservedEndMs returns the end of the last listed outage, or 0.
	GetUnobservedEndMs() int64
	// FindSharedOutage reports whether so many relays lack sightings that the publishers should report. maxRoundCount is the
	// longest time for which such an outage counts, or 0 if there is none.
	FindSharedOutage() (maxRoundCount uint64, isOutage bool)
	// AwaitsServiceReports reports whether the last outage is too recent for every publisher to have reported.
	AwaitsServiceReports() bool

	// RestartGrace counts the silence of a present relay from this round on.
	RestartGrace(r *statepb.RelayState)

	// GetJoinedEpochs returns the range of epochs that share an EpochPay with epoch.
	GetJoinedEpochs(epoch uint64) (firstEpoch, lastEpoch uint64)
	// IsPayFinal reports whether no claim or verdict can reach the pay for epoch after the current epoch.
	IsPayFinal(epoch uint64) bool
	// GetOldestDeductibleEpoch returns the first epoch whose pay a verdict can reach in the current epoch.
	GetOldestDeductibleEpoch() uint64
	// EnsureEpochPay and EnsureSponsorPay return the relay's record of the current epoch.
	EnsureEpochPay(r *statepb.RelayState) *apiv1.EpochPay
	EnsureSponsorPay(r *statepb.RelayState, sponsorID uint32) *apiv1.SponsorPay
	// ComputeMaxPay exceeds what settlements can charge for servedMs at price.
	ComputeMaxPay(price *statepb.Price, servedMs int64) uint64
}
