package subscriber

import (
	"time"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/failover"
	"github.com/streamjury/streamjury/internal/wire"
)

// recordGap charges the current relay with the messages in (head, until], except those before the first message of
// its backlog, which it may no longer retain. The report goes to the relay that serves the repair.
func (s *Subscription) recordGap(until Sequence) {
	after := s.head
	if !s.link.hasSentMessage {
		after = max(after, s.link.backlogEnd)
	}
	if until <= after {
		return
	}
	// The cap covers the jump in sequence numbers at a publisher's restart.
	s.link.record.recordGap(uint32(min(until-after, maxRepairMessages)))
	if s.link.record.isReportDue(s.grant.epochLength) {
		s.prepareReport(s.link.relay, false)
	}
}

// reportOutage sends one report in each report interval, whichever relays fail: several failures at once have a shared
// cause. It also draws on the client's allowance, because a few reports of one restart or partition say as much as all.
func (s *Subscription) reportOutage(relay *apiv1.RelayEndpoint) {
	epochLength := s.grant.epochLength
	isDue := s.getRecord(relay).isReportDue(epochLength) && time.Since(s.outageReportedAt) >= failover.GetReportInterval(epochLength)
	if s.report == nil && isDue && s.client.outageReports.spend(epochLength) {
		s.outageReportedAt = time.Now()
		s.prepareReport(relay, true)
	}
}

// reportLateness sends copies only about the first of several late relays in a row.
func (s *Subscription) reportLateness() {
	if s.link.record.isReportDue(s.grant.epochLength) && s.client.latenessReports.spend(s.grant.epochLength) {
		if s.prepareReport(s.link.relay, true); s.lateness.attemptCount <= 1 && s.client.latenessReports.isNearlyFull() {
			s.spreadReport()
		}
	}
}

// discardOutageReport runs when the other relays are unreachable or slow too. It keeps a report of missed messages.
func (s *Subscription) discardOutageReport() {
	if s.report.GetUnavailable() && s.report.GetMissedCount() == 0 {
		s.records[RelayID(s.report.GetRelayId())].reportedAt = time.Time{}
		s.report, s.outageReportedAt = nil, time.Time{}
	}
}

// prepareReport signs a loss report about relay, for the next other relay that the subscription contacts.
func (s *Subscription) prepareReport(relay *apiv1.RelayEndpoint, isUnavailable bool) {
	if !s.disableReceipts {
		s.report = s.signReport(relay, isUnavailable)
	}
}

// signReport starts new counts for relay.
func (s *Subscription) signReport(relay *apiv1.RelayEndpoint, isUnavailable bool) *apiv1.Receipt {
	report, record := s.signReceipt(relay, nil, isUnavailable), s.getRecord(relay)
	record.receivedCount, record.missedCount, record.reportedAt = 0, 0, time.Now()
	return report
}

// takeReport returns the pending report, if there is one and it is not about recipient.
func (s *Subscription) takeReport(recipient *apiv1.RelayEndpoint) *apiv1.Receipt {
	report := s.report
	if report == nil || report.GetRelayId() == recipient.GetRelayId() {
		return nil
	}
	s.report = nil
	s.updateStats(func(stats *Stats) { stats.LossReports++ })
	return report
}

func (s *Subscription) sendPendingReport() {
	if report := s.takeReport(s.link.relay); report != nil {
		_ = s.link.connection.WriteControl(wire.TypeReceipt, report) // The next read reports a broken connection.
	}
}

// spreadReport sends copies of the pending report to the relays after the next one.
func (s *Subscription) spreadReport() {
	if others := s.listOtherRelays(); s.report != nil && len(others) > 1 {
		s.sendReportCopies(s.report, others[1:])
	}
}

// reportInvalidProof bans a relay that overstated its head. The pending report may be about another relay, so this
// one is sent only as copies.
func (s *Subscription) reportInvalidProof(relay *apiv1.RelayEndpoint) {
	record := s.getRecord(relay)
	record.isBanned, record.failedAt = true, time.Now()
	if record.recordForgery(); !s.disableReceipts && record.isReportDue(s.grant.epochLength) {
		s.updateStats(func(stats *Stats) { stats.LossReports++ })
		s.sendReportCopies(s.signReport(relay, false), s.listRelaysExcept(relay))
	}
}

// sendReportCopies sends report to the first failover.ReportCopyCount recipients, with an empty repair each.
func (s *Subscription) sendReportCopies(report *apiv1.Receipt, recipients []*apiv1.RelayEndpoint) {
	plan := s.newDialPlan()
	plan.request.UntilSequence, plan.request.LossReport = plan.request.GetAfterSequence(), report.CloneVT()
	go func() {
		for _, relay := range recipients[:min(failover.ReportCopyCount, len(recipients))] {
			if opened, err := s.dialRelay(s.lifetime, plan, relay, func() {}); err == nil {
				opened.closeConnection()
			}
		}
	}()
}
