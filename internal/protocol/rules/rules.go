// Package rules defines the tolerances, windows and bounds that the ledger and the audit share under rules version 2.
// The ledger replays its history with these values, so a change to one that it reads needs a new rules version.
package rules

import (
	"time"

	"github.com/streamjury/streamjury/internal/protocol"
)

// The promises.
const (
	// AllowedLossPercent is the loss in any window of one epoch that never ejects a relay (P2).
	AllowedLossPercent = 1
	// EjectedLossPercent is the loss over WindowEpochs that ejects a relay (P3).
	EjectedLossPercent = 10
	// AllowedLoss and EjectedLoss are the same values as fractions.
	AllowedLoss = AllowedLossPercent / 100.0
	EjectedLoss = EjectedLossPercent / 100.0
	// WindowEpochs is the period over which loss, downtime and audit traffic are judged.
	WindowEpochs = 3
	// ColludingStakePercent is the largest share of stake that may collude. An outage of more stake must include
	// honest relays, and ejects nobody.
	ColludingStakePercent = 15
)

// The strength of evidence.
const (
	// RecordThreshold is the e-value of a sentinel's record: a tenth of the error that P2 allows for one case.
	RecordThreshold = 1e7
	// RecordLogEvidenceMillis is 1,000 ln(RecordThreshold), rounded down. The ledger rejects a weaker record.
	RecordLogEvidenceMillis = 16_118
)

// SubscriberCapacityPercent is the share of a relay's declared capacity that subscribers' tickets may fill. Auditors have the rest.
const SubscriberCapacityPercent = 75

// AuditConnectionCount is the number of primary subscriptions with limited tickets that a relay holds beyond its capacity. It exceeds
// the keys that one sponsor gives to 25 colluding seats and 160 colluding peers. journal/audit-keys.md derives those numbers.
const AuditConnectionCount = 21_000

// GetCoveredCapacity returns the subscriptions, of all sponsors together, for which a relay with this capacity field is liable.
func GetCoveredCapacity(declared uint32) int {
	return (int(protocol.GetRelayCapacity(declared))*SubscriberCapacityPercent + 99) / 100
}

// Withholding.
const (
	// WithholdingMultiplier is the pay that a subscription withholds for each unit of pay that its loss stands for.
	WithholdingMultiplier = 5
	// WithholdingDeductiblePercent is the share of a relay's pay that the allowed loss can withhold. It is not burned.
	WithholdingDeductiblePercent = WithholdingMultiplier * AllowedLossPercent
	// WithholdingRangePercent is the loss, beyond the allowed one, from which a claim can burn all of an epoch's pay.
	WithholdingRangePercent = EjectedLossPercent - AllowedLossPercent
	// ReportEpochs is the number of settled epochs for which the ledger accepts WithholdPay and ReportDeliveryQuality.
	ReportEpochs = 2
	// MaxReportedRelays bounds the relays in one of those transactions.
	MaxReportedRelays = 1000
)

// Downtime.
const (
	// ControlRelayCount is the number of other relays that a juror tries before it votes that a relay is unreachable.
	// With 16% of stake unreachable, a juror finds UnreachableControlPercent of them so with probability 0.88. Under rules 4
	// it tries as many more after one or two failures, which makes that 0.96.
	ControlRelayCount = 30
	// UnreachableControlPercent of a juror's control relays show a shared outage. It is midway between the 5% of the
	// pool that may drop at once (P3) and ColludingStakePercent.
	UnreachableControlPercent = 10
	// DowntimeSeatMessages is the message budget of a seat that follows a hint: twice the median cost of a proof against a relay
	// that fails a tenth of its subscriptions. OutageSeatMessages follows a total outage for as long as one is excused.
	DowntimeSeatMessages = 1700
	OutageSeatMessages   = 500
	// UpgradeEpochs is the time, from the activation of rules 2 on a running network, in which relays change their
	// release. The two releases cannot connect to each other, so the ledger hears no charge of downtime in it.
	UpgradeEpochs = 12
)

// reconnectionTime is the part of any outage that does not scale with the epoch: process start and reconnection.
const reconnectionTime = 5 * time.Second

// GetExcusedOutage returns the length of the one outage that is excused in WindowEpochs. An honest outage lasts up to
// an epoch; the further quarter absorbs the error of the jurors' estimates.
func GetExcusedOutage(epochLength time.Duration) time.Duration {
	return epochLength*5/4 + reconnectionTime
}

// GetExcusedRestart returns the length of the one restart that is excused beside the outage. It includes the longest
// interval between a subscriber's attempts to reach its primary.
func GetExcusedRestart(epochLength time.Duration) time.Duration {
	return epochLength/20 + reconnectionTime
}

// GetDowntimeWatch returns how long a juror follows a relay that is unreachable, or that has stopped failing, before it
// votes. Three such juries outlast an excused outage and a restart.
func GetDowntimeWatch(epochLength time.Duration) time.Duration { return epochLength / 2 }
