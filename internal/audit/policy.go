package audit

import (
	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol"
)

const (
	// witnessedFraction of the samples that test for loss have a witness, which exposes a relay that states a stale head.
	witnessedFraction = 0.04
	// After emptyRunLimit consecutive empty windows, emptyWitnessedFraction of them have one.
	emptyRunLimit          = 8
	emptyWitnessedFraction = 0.25
)

// samplingPolicy decides the samples and the result of an Audit. Each role has its own.
type samplingPolicy interface {
	// getRate returns the samples per epoch from now on. The Audit calls it whenever it draws the next opening time,
	// so the last result is the rate of the next sample. With a fixed budget, 0 ends the audit once no sample is pending.
	getRate() float64
	// getEndTime returns the time after which no sample opens.
	getEndTime() protocol.Timestamp
	// prepareSample may set the variant, the stream and the window of a sample that is about to open.
	prepareSample(audit *Audit, request *SampleRequest)
	recordSample(audit *Audit, now protocol.Timestamp, request SampleRequest, result SampleResult)
	// getCharge returns what the samples prove, or CHARGE_UNSPECIFIED.
	getCharge() apiv1.Charge
	discardFailures()
	completeSummary(summary *apiv1.SampleSummary)
}
