package audit

import (
	"time"

	"github.com/streamjury/streamjury/internal/protocol"
)

// SampleRequest asks the driver for one covert subscription to the accused, with a fresh key.
type SampleRequest struct {
	Stream protocol.StreamID
	// StreamIndex is the stream's index in the AuditTarget.
	StreamIndex int
	OpenedAt    protocol.Timestamp
	// Age is the time between the subscription and the start of its window; usually 0.
	Age time.Duration
	// Duration is the length of the window. Only messages inside it count.
	Duration time.Duration
	// Witnessed asks for a simultaneous subscription to another relay of the stream.
	Witnessed bool
	// CrossChecked asks for the accused's head on a second connection, under another key, just before the window's
	// closing Ping. A Pong below that head is then a miss. It is never set together with Witnessed.
	CrossChecked bool
	// IsRecheck repeats the stream of an earlier sample, and may reuse its ticket.
	IsRecheck bool

	// lossTest is the sentinel's test that took the sample, or nil for its availability test.
	lossTest *lossTest
	// samplesPerEpoch is the test's rate at OpenedAt.
	samplesPerEpoch float64
	// windowFactor is Duration over the window of the sampling design.
	windowFactor float64
	// estimatedCost is what the sample has taken from the budget.
	estimatedCost float64
}

func (r *SampleRequest) setStream(stream designStream) {
	r.Stream, r.StreamIndex, r.Duration = stream.id, stream.targetIndex, stream.window
}

// Outcome classifies a finished sample.
type Outcome uint8

const (
	// OutcomeInconclusive says nothing about the accused: the auditor was isolated or had no ticket, or the
	// witness did not confirm a failure.
	OutcomeInconclusive Outcome = iota
	// OutcomeServed means that every message of the window arrived in time. The window may have been empty.
	OutcomeServed
	// OutcomeMissed means that the accused stated a head without first delivering a valid message up to it.
	OutcomeMissed
	// OutcomeUnavailable means a refusal, silence, a stall, a stale head or a late message. It is evidence only
	// for a witnessed sample; otherwise it prompts witnessed samples.
	OutcomeUnavailable
)

// SampleResult is the driver's answer to a SampleRequest.
type SampleResult struct {
	Outcome Outcome
	// DeliveredCount is the number of valid messages that arrived within the window.
	DeliveredCount int
	// MissedCount is the number of the window's messages that are missing; positive exactly for OutcomeMissed.
	MissedCount int
	// BehindCount is, for OutcomeUnavailable, the number of the witness's messages that the accused did not deliver in
	// time, scaled to the requested window. It is 0 for a refusal or silence.
	BehindCount float64
	// IsDeclared is true for OutcomeUnavailable when the accused refused the subscription or declared a stall.
	IsDeclared bool
	// IsConcealed is true for a miss that only the cross-check revealed.
	IsConcealed bool
	// Cost is the number of audit messages that the sample used, its witness included.
	Cost int
}

const (
	// SampleOverhead is the cost of a subscription without its deliveries: one subscribe and one ping exchange.
	SampleOverhead = 2
	// TypicalSampleCost is the mean cost of a sample, with its share of witnesses and ticket requests.
	TypicalSampleCost = 3.2
)
