package audit

import (
	"slices"
	"time"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol/wire"
	"github.com/streamjury/streamjury/internal/stream/subscribercore"
)

// A publisher that no longer confirms its rate may still publish, so that rate is unknown and not 0. It keeps counting
// toward a relay's allowance until a sample shows that nothing was signed for an epoch.

// observeHead takes an event of any of the sample's links.
func (s *Sample) observeHead(event subscribercore.LinkEvent) {
	isSigned := event.Kind == subscribercore.LinkAck || event.Kind == subscribercore.LinkFrame
	if isSigned && event.Header.GetPublishTime().After(s.signedAt) {
		s.signedAt = event.Header.GetPublishTime()
	}
}

// observeExpiredRate applies what sample shows about the publisher of its stream, and reports whether that is
// newly found to have stopped.
func (s *suspect) observeExpiredRate(now time.Time, sample *Sample, epochLength time.Duration) bool {
	id, isStopped := sample.Stream.GetStreamId(), wire.IsPublisherStopped(sample.openedAt, sample.signedAt, epochLength)
	if !sample.Stream.GetIsRateExpired() || sample.signedAt.IsZero() || isStopped == slices.Contains(s.stoppedStreams, id) {
		return false
	}
	if s.stoppedStreams = slices.DeleteFunc(s.stoppedStreams, func(other uint32) bool { return other == id }); isStopped {
		s.stoppedStreams = append(s.stoppedStreams, id)
	}
	s.planTarget(epochLength)
	// No test has evidence of the time before, so none needs the allowance of that time.
	if isStopped && s.countFailed() == 0 {
		s.allowances.clearPeriod(now)
	}
	s.allowances.recordDeliveries(now, unreportedGrowth*s.deliveries)
	return isStopped
}

// reportStoppedPublisher tells other sponsors' sentinels, through the ledger. They get no tickets for the stream.
func (e *engine) reportStoppedPublisher(now time.Time, audited *suspect, streamID uint32) {
	audited.budget.spendMessages(exchangeMessages)
	e.submitBody(&apiv1.TransactionBody{Action: &apiv1.TransactionBody_ReportPublishRates{
		ReportPublishRates: &apiv1.ReportPublishRates{StreamIds: []uint32{streamID}, MessagesPerEpoch: []uint64{0}},
	}})
}

// correctRate returns stream with a rate of 0 if its publisher has stopped.
func (s *suspect) correctRate(stream *apiv1.AuditStream) *apiv1.AuditStream {
	index := slices.Index(s.stoppedStreams, stream.GetStreamId())
	if index >= 0 && !stream.GetIsRateExpired() {
		s.stoppedStreams = slices.Delete(s.stoppedStreams, index, index+1)
	} else if index >= 0 {
		stream = stream.CloneVT()
		stream.MessagesPerEpoch = 0
	}
	return stream
}
