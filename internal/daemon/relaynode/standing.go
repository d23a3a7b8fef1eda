package relaynode

import (
	"context"
	"log/slog"
	"slices"
	"sync"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/view"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/stream/relay"
)

// standingLog tells the operator about each change of the relay's status and each step of a case against it, with
// the accusers' figures beside the relay's own.
type standingLog struct {
	logger        *slog.Logger
	getStatistics func() relay.Statistics
	getCase       func(context.Context, protocol.CaseID) (*apiv1.Case, error)
	// queries holds the calls of getCase in progress, at most one for each case against this relay.
	queries sync.WaitGroup

	hasLogged  bool
	status     apiv1.RelayStatus
	isAbsent   bool
	progress   caseProgress
	deductions []*apiv1.PayDeduction
}

// caseProgress changes whenever a case gains something that the accused should see.
type caseProgress struct {
	caseID                    uint64
	status                    apiv1.CaseStatus
	evidenceCount, panelCount int
}

// getOwnCase returns the open or latest closed case against the relay, or nil.
func getOwnCase(snapshot *view.Snapshot) *apiv1.Case {
	self := snapshot.Relay.GetId()
	for _, openCase := range snapshot.Cases {
		if openCase.GetAccusedId() == self {
			return openCase
		}
	}
	for _, closedCase := range slices.Backward(snapshot.ClosedCases) {
		if closedCase.GetAccusedId() == self {
			return closedCase
		}
	}
	return nil
}

// logCaseProgress never returns to an earlier case. A relay has one open case at a time, and case IDs increase.
func (s *standingLog) logCaseProgress(ctx context.Context, snapshot *view.Snapshot) {
	ownCase := getOwnCase(snapshot)
	if logged := s.progress; logged.caseID != 0 && logged.status != apiv1.CaseStatus_CASE_STATUS_CLOSED && ownCase.GetId() != logged.caseID {
		// A watch that resumes after a case closed only removes it. The query must not delay route changes.
		s.progress.status = apiv1.CaseStatus_CASE_STATUS_CLOSED
		s.queries.Go(func() { s.logVerdict(ctx, protocol.CaseID(logged.caseID)) })
	}
	progress := caseProgress{ownCase.GetId(), ownCase.GetStatus(), len(ownCase.GetFlags()) + len(ownCase.GetSentinelEvidence()), len(ownCase.GetPanels())}
	if progress.caseID >= s.progress.caseID && progress != s.progress {
		s.progress = progress
		s.logCase(ownCase)
	}
}

func (s *standingLog) logVerdict(ctx context.Context, caseID protocol.CaseID) {
	if closedCase, err := s.getCase(ctx, caseID); err == nil {
		s.logCase(closedCase)
	} else if ctx.Err() == nil {
		s.logger.Warn("the case against this relay is closed, but the query for its verdict failed", "case_id", caseID, "error", err)
	}
}

func (s *standingLog) logChanges(ctx context.Context, snapshot *view.Snapshot) {
	s.logCaseProgress(ctx, snapshot)
	record := snapshot.Relay
	s.logDeductions(record.GetPenalties().GetDeductions())
	if s.hasLogged && record.GetStatus() == s.status && record.GetAbsent() == s.isAbsent {
		return
	}
	s.hasLogged, s.status, s.isAbsent = true, record.GetStatus(), record.GetAbsent()
	if record == nil {
		s.logger.Info("the node key has not joined the network; waiting for the owner to bond a stake")
		return
	}
	s.logger.Info("relay status", "relay_id", record.GetId(), "status", s.status, "absent", s.isAbsent,
		"stake", record.GetStake(), "stream_count", len(snapshot.Routes))
}

func (s *standingLog) logDeductions(deductions []*apiv1.PayDeduction) {
	for _, deduction := range deductions {
		logger := s.logger.With("epoch", deduction.GetEpoch(), "amount", deduction.GetAmount())
		switch {
		case slices.ContainsFunc(s.deductions, deduction.EqualVT):
		case deduction.GetCaseId() != 0:
			logger.Warn("a jury took this relay's pay for downtime", "case_id", deduction.GetCaseId(), "down_ms", deduction.GetDownMs())
		default:
			logger.Warn("a sponsor withheld this relay's pay", "sponsor_id", deduction.GetSponsorId(), "cause", deduction.GetCause(),
				"receipt_count", deduction.GetClaim().GetReceiptCount())
		}
	}
	s.deductions = deductions
}

func (s *standingLog) logCase(ownCase *apiv1.Case) {
	accusations := make([]*apiv1.SampleSummary, 0, len(ownCase.GetFlags())+len(ownCase.GetSentinelEvidence()))
	for _, flag := range ownCase.GetFlags() {
		accusations = append(accusations, flag.GetAccusation().GetSamples())
	}
	for _, evidence := range ownCase.GetSentinelEvidence() {
		accusations = append(accusations, evidence.GetRecord().GetSamples())
	}
	var sampleCount, missCount, unavailableCount uint64
	for _, samples := range accusations {
		sampleCount += uint64(samples.GetSampleCount())
		missCount += uint64(samples.GetMissCount())
		unavailableCount += uint64(samples.GetUnavailableCount())
	}
	own := s.getStatistics()
	logger := s.logger.With(
		"case_id", ownCase.GetId(), "charge", ownCase.GetCharge(), "flag_count", len(ownCase.GetFlags()),
		"sentinel_record_count", len(ownCase.GetSentinelEvidence()), "panel_count", len(ownCase.GetPanels()),
		slog.Group("claimed", "sample_count", sampleCount, "samples_with_misses", missCount, "unavailable_count", unavailableCount),
		slog.Group("own", "delivery_count", own.DeliveryCount, "stalled_stream_count", own.StalledStreamCount))
	if ownCase.GetStatus() == apiv1.CaseStatus_CASE_STATUS_CLOSED {
		logger.Warn("the case against this relay is closed", "verdict", ownCase.GetVerdict(), "slashed_amount", ownCase.GetSlashedAmount())
	} else {
		logger.Warn("a case against this relay is open", "case_status", ownCase.GetStatus())
	}
}

func registerStandingMetrics(registerer prometheus.Registerer, ledgerView *view.View, checkAddress func() error) {
	addGauge := func(name, help string, getValue func(*apiv1.Relay) uint64) {
		promauto.With(registerer).NewGaugeFunc(prometheus.GaugeOpts{Name: "streamjury_relay_" + name, Help: help},
			func() float64 { return float64(getValue(ledgerView.GetSnapshot().Relay)) })
	}
	addFlag := func(name, help string, isSet func(*apiv1.Relay) bool) {
		addGauge(name, help, func(record *apiv1.Relay) uint64 {
			if isSet(record) {
				return 1
			}
			return 0
		})
	}
	addGauge("stake", "Bonded stake.", (*apiv1.Relay).GetStake)
	addGauge("held_pay", "Settled pay that is not yet released.", (*apiv1.Relay).GetHeldPay)
	addGauge("deducted_pay", "Pay that sponsors withheld and that juries took for downtime.", func(record *apiv1.Relay) uint64 {
		return record.GetPenalties().GetDeductedPay()
	})
	addGauge("open_case_id", "ID of the open case against this relay; 0 for none.", (*apiv1.Relay).GetOpenCaseId)
	addFlag("active", "1 while the relay's status is active.", func(record *apiv1.Relay) bool {
		return record.GetStatus() == apiv1.RelayStatus_RELAY_STATUS_ACTIVE
	})
	addFlag("ejected", "1 once a jury has ejected the relay.", func(record *apiv1.Relay) bool {
		return record.GetStatus() == apiv1.RelayStatus_RELAY_STATUS_EJECTED
	})
	addFlag("absent", "1 while the ledger counts the relay as absent and does not pay it.", (*apiv1.Relay).GetAbsent)
	addFlag("address_confirmed", "0 while the relay's public address is not known to lead to this daemon.", func(*apiv1.Relay) bool {
		return checkAddress() == nil
	})
	addFlag("ledger_connected", "1 while the relay is in contact with a majority of the ledger.", func(*apiv1.Relay) bool {
		return ledgerView.IsConnected()
	})
}
