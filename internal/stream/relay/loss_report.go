package relay

import (
	"bytes"
	"time"

	apiv1 "github.com/streamjury/streamjury/api/v1"
)

const (
	// maxQueuedLossReports bounds the reports that wait for OnLossReport.
	maxQueuedLossReports = 256
	// minLossReportInterval applies to one connection.
	minLossReportInterval = time.Second
)

// queueLossReport accepts only a subscriber's own report. It verifies the report first, so that subscribers without a
// report right cannot fill the queue.
func (sub *subscriber) queueLossReport(receipt *apiv1.Receipt) {
	s, r, counters := sub.stream.server, sub.stream.route.Load(), &sub.shard.counters
	now := s.config.Now()
	counters.LossReportBytes += uint64(receipt.SizeVT())
	if bytes.Equal(receipt.GetTicket().GetSubscriberKey(), sub.access.subscriberKey[:]) && now.Sub(sub.reportedAt) >= minLossReportInterval {
		sub.reportedAt = now
		sub.credit.chargeVerification()
		if _, err := r.verifyReceipt(receipt, now); err == nil {
			select {
			case s.lossReports <- LossReport{Route: r.StreamRoute, Subscriber: sub.access.subscriberKey, Receipt: receipt}:
				counters.LossReportCount++
				return
			default:
			}
		}
	}
	counters.DiscardedLossReportCount++
}

func (s *Server) deliverLossReports() {
	for {
		select {
		case <-s.ctx.Done():
			return
		case report := <-s.lossReports:
			if s.config.OnLossReport != nil {
				s.config.OnLossReport(report)
			}
		}
	}
}
