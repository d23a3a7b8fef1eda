package world

import (
	"time"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/court"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/sim/scenario"
)

// Spender classifies audit traffic by what caused it.
type Spender string

// The spenders. A panel's votes count with its samples.
const (
	SpenderSubscriber Spender = "loss reports"
	SpenderForwarding Spender = "forwarded reports"
	SpenderProbe      Spender = "probes"
	SpenderPeer       Spender = "peer checks"
	SpenderSentinel   Spender = "sentinel"
	SpenderFlag       Spender = "flags"
	SpenderScreening  Spender = "screening"
	SpenderJury       Spender = "juries"
	// spenderMeasurement is the traffic of Config.MeasuresJurorError, which no real network has.
	spenderMeasurement Spender = "measurement"
)

// Result is the run's own record. Of the ledger's state it uses only verdicts and balances.
type Result struct {
	Droppers []*DropperResult
	// Seconds has one element for each second after traffic start.
	Seconds       []SecondResult
	AuditMessages map[Spender]int
	// IgnoredReportCount is the number of false loss reports that their recipient discarded.
	IgnoredReportCount int

	FalseFlagCount, HonestFlagCount, ScreeningCount, JuryCount int
	// Verdicts counts the closed cases against honest relays.
	Verdicts map[apiv1.Verdict]int
	// Audits counts the finished audits of peers and the sentinel, and their messages.
	Audits map[AuditClass]AuditTotal
	// WrongRecordCount is the number of sentinel records against honest relays.
	WrongRecordCount int
	// HonestPayRatioMin is the least ratio of an honest relay's settled pay to the pay of the time that it ran.
	HonestPayRatioMin float64
	// CartelNetGain and HonestNetGain sum the deposits, rewards and seat fees of the relays that do not drop.
	CartelNetGain, HonestNetGain int64
	// HonestFlagGain is the part of HonestNetGain that flags won and lost.
	HonestFlagGain int64
	// HonestNetGainMin is the lowest gain of a single honest relay.
	HonestNetGainMin int64
	// JuriesByWrongCount[n] counts the juries of Config.MeasuresJurorError in which n jurors voted to eject.
	JuriesByWrongCount [court.JurySize + 1]int
}

// AuditClass groups audits by auditor and by the truth about the accused.
type AuditClass struct {
	Spender   Spender
	IsDropper bool
}

// AuditTotal sums a class of audits.
type AuditTotal struct{ AuditCount, MessageCount int }

// SecondResult is the traffic of one second.
type SecondResult struct {
	Deliveries, DeliveryBytes, AuditMessages, AuditBytes float64
}

// DropperResult is what happened to one dropper. Its delays count from the first drop, and are 0 for a step that
// never happened.
type DropperResult struct {
	RelayID  protocol.RelayID
	Table    scenario.Dropper
	OwedPerS float64
	// OwedCount and DroppedCount count the deliveries to the subscribers at the relay, from the first drop on.
	OwedCount, DroppedCount int
	// BurstShare is the share of the deliveries that it owed from its first drop to its ejection, at most three epochs, to subscribers that
	// left it too, that came in bursts. It is set only for burst_only, which cannot drop more.
	BurstShare  float64
	HasDropped  bool
	FirstDropAt time.Duration

	// AllowanceDelay is the time in which drop_fraction of its traffic adds up to the loss that an honest relay is
	// allowed in one epoch. No sound rule ejects sooner.
	AllowanceDelay                                        time.Duration
	AuditDelay, AccusationDelay, JuryDelay, EjectionDelay time.Duration
	// History lists the audits and verdicts, for diagnosis.
	History []string
	// NetGain is the change of the owner's money since the first drop: balance, stake and held pay.
	NetGain int64
}

// GetDropFraction returns the measured loss.
func (d *DropperResult) GetDropFraction() float64 {
	return float64(d.DroppedCount) / float64(max(1, d.OwedCount))
}

// IsEjected reports whether a jury ejected the dropper after its first drop.
func (d *DropperResult) IsEjected() bool { return d.EjectionDelay > 0 }

func newResult(secondCount int) *Result {
	return &Result{
		Seconds: make([]SecondResult, secondCount), AuditMessages: map[Spender]int{},
		Verdicts: map[apiv1.Verdict]int{}, Audits: map[AuditClass]AuditTotal{},
	}
}

// GetAuditShares returns the largest share of audit traffic, in messages and in bytes, in any window of the given
// length. A run that is shorter than window is one window.
func (r *Result) GetAuditShares(window time.Duration) (messageShare, byteShare float64) {
	length := min(int(window/time.Second), len(r.Seconds))
	var sum SecondResult
	add := func(second SecondResult, sign float64) {
		sum.Deliveries, sum.DeliveryBytes = sum.Deliveries+sign*second.Deliveries, sum.DeliveryBytes+sign*second.DeliveryBytes
		sum.AuditMessages, sum.AuditBytes = sum.AuditMessages+sign*second.AuditMessages, sum.AuditBytes+sign*second.AuditBytes
	}
	for index, second := range r.Seconds {
		if add(second, 1); index+1 >= length {
			messageShare = max(messageShare, sum.AuditMessages/max(1, sum.Deliveries))
			byteShare = max(byteShare, sum.AuditBytes/max(1, sum.DeliveryBytes))
			add(r.Seconds[index+1-length], -1)
		}
	}
	return messageShare, byteShare
}
