package audit

import (
	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol"
)

// Selector turns reports into audits, and audits into accusations. PeerMonitor implements it for a peer, and Sentinel for
// a sponsor.
//
// The driver passes it reports and calls SelectSuspect at GetNextTime. It answers each selection with StartAudit or
// SkipSuspect, runs the audit, and passes it to FinishAudit.
type Selector interface {
	// SetTraffic sets the budget. No audit starts before the first call.
	SetTraffic(now protocol.Timestamp, traffic Traffic)
	// AddReport returns false for a source that reports too often or has proved wrong.
	AddReport(now protocol.Timestamp, report Report) bool
	// GetNextTime returns when SelectSuspect is next worth calling, or Never. Any other method can advance it.
	GetNextTime(now protocol.Timestamp) protocol.Timestamp
	// SelectSuspect returns a relay whose AuditTarget the driver must read. The caller repeats it until it returns false.
	SelectSuspect(now protocol.Timestamp) (protocol.RelayID, bool)
	// SkipSuspect ends a selection without an audit, or abandons a running audit.
	SkipSuspect(now protocol.Timestamp, relay protocol.RelayID)
	// StartAudit returns nil, and ends the selection, when target shows that the relay is not worth an audit.
	StartAudit(now protocol.Timestamp, relay protocol.RelayID, target *apiv1.AuditTarget) *Audit
	// FinishAudit ends the selection of a finished audit's relay, and returns the accusation that the audit supports.
	FinishAudit(now protocol.Timestamp, audit *Audit) (Accusation, bool)
}

// getAccusation returns the accusation that a finished audit supports.
func (a *Audit) getAccusation() (Accusation, bool) {
	accusation := Accusation{Accused: a.accused, Charge: a.plan.policy.getCharge(), Samples: a.GetSummary()}
	return accusation, accusation.Charge != apiv1.Charge_CHARGE_UNSPECIFIED
}

// Accusation is the content of a FlagRelay or a SentinelRecord.
type Accusation struct {
	Accused protocol.RelayID
	Charge  apiv1.Charge
	Samples *apiv1.SampleSummary
}

// Traffic is the load from which a Selector derives its budget.
type Traffic struct {
	// DeliveriesPerEpoch is, for a peer, the network's deliveries divided by its active relays; for a sentinel,
	// its sponsor's deliveries divided by its shards.
	DeliveriesPerEpoch float64
	// HasSentinel tells a peer that a sentinel watches the same streams, so that it checks later and less.
	HasSentinel bool
	// IsCourtFull tells a peer that the court's budget has no room for the panel that a flag would need.
	IsCourtFull bool
}
