package state

import (
	"bytes"
	"math/bits"
	"slices"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol/identity"
	"github.com/streamjury/streamjury/internal/protocol/transaction"
)

// maxPositionDeliveries caps one position's deliveries per epoch, so that the sum over MaxStreamCount streams of
// MaxRelayCount positions fits 63 bits. It is 200 million deliveries a second at the default epoch length.
const maxPositionDeliveries = 1<<37 - 2

// reportPublishRates ignores closed streams, because a report may race with CloseStream.
func (s *State) reportPublishRates(signer identity.PublicKey, report *apiv1.ReportPublishRates) error {
	if s.rules.recordsReportTimes && len(report.GetStreamIds())+len(report.GetMessagesPerEpoch()) == 0 {
		return s.recordPublisherHeartbeat(signer)
	}
	if err := checkBatchSize("stream_ids", len(report.GetStreamIds())); err != nil {
		return err
	}
	if len(report.MessagesPerEpoch) != len(report.StreamIds) {
		return transaction.Reject(transaction.Malformed,
			"messages_per_epoch has %d elements, stream_ids has %d", len(report.MessagesPerEpoch), len(report.StreamIds))
	}
	for index, streamID := range report.StreamIds {
		reported, err := s.findStream(streamID)
		if err != nil {
			return err
		}
		if !bytes.Equal(reported.Record.Settings.PublisherKey, signer[:]) && !s.canReportStop(signer, reported, report.MessagesPerEpoch[index]) {
			return transaction.Reject(transaction.Unauthorized, "signer %s is not the publisher of stream %d", signer, streamID)
		}
	}
	for index, streamID := range report.StreamIds {
		switch reported := lookUp(s.streams, streamID); {
		case !reported.isOpen():
		case !bytes.Equal(reported.Record.Settings.PublisherKey, signer[:]):
			// The rate stays, because a publisher that returns with the same one only sends a heartbeat.
			if confirmedAtMs, _ := s.getConfirmationTimesMs(reported.Record); !s.isReportCurrent(confirmedAtMs) {
				reported.PublisherStoppedAtMs = s.header.TimeMs
			}
		default:
			reported.RateReported, reported.Record.RateReportedAtMs = true, s.getReportTimeMs()
			s.setTraffic(reported, report.MessagesPerEpoch[index], reported.Record.SubscriberCounts)
		}
	}
	return nil
}

// canReportStop reports whether signer is the service key of the stream's sponsor, and states that its publisher has stopped.
func (s *State) canReportStop(signer identity.PublicKey, reported *stream, messagesPerEpoch uint64) bool {
	return s.rules.recordsStoppedPublishers && messagesPerEpoch == 0 &&
		bytes.Equal(lookUp(s.sponsors, reported.Record.SponsorId).Services.GetServiceKey(), signer[:])
}

// reportAudiences ignores closed streams, because a report may race with CloseStream.
func (s *State) reportAudiences(signer identity.PublicKey, report *apiv1.ReportAudiences) error {
	owner, err := s.authorizeService(signer)
	if err != nil {
		return err
	}
	audiences := report.GetAudiences()
	if s.rules.recordsReportTimes && len(audiences) == 0 {
		return s.recordIssuerHeartbeat(owner, report.GetIssuerIndex())
	}
	if err := checkBatchSize("audiences", len(audiences)); err != nil {
		return err
	}
	for _, audience := range audiences {
		reported, err := s.findSponsorStream(owner, audience.GetStreamId())
		if err != nil {
			return err
		}
		if relayCount := reported.Record.Settings.RelayCount; len(audience.SubscriberCounts) != int(relayCount) {
			return transaction.Reject(transaction.Malformed, "subscriber_counts of stream %d has %d elements, expected %d",
				audience.StreamId, len(audience.SubscriberCounts), relayCount)
		}
		if count := len(audience.UnweightedCoveredCounts); count != 0 && count != len(audience.SubscriberCounts) {
			return transaction.Reject(transaction.Malformed, "unweighted_covered_counts of stream %d has %d elements, expected 0 or %d", audience.StreamId, count, len(audience.SubscriberCounts))
		}
		if audience.WebsocketPercent > 100 {
			return transaction.Reject(transaction.Malformed, "websocket_percent of stream %d is %d, expected at most 100", audience.StreamId, audience.WebsocketPercent)
		}
		if audience.CoveredPercent > 100 {
			return transaction.Reject(transaction.Malformed, "covered_percent of stream %d is %d, expected at most 100", audience.StreamId, audience.CoveredPercent)
		}
	}
	for _, audience := range audiences {
		if reported := lookUp(s.streams, audience.StreamId); reported.isOpen() {
			s.recordAudience(reported, report.GetIssuerIndex(), audience)
		}
	}
	return nil
}

func (s *State) recordIssuerHeartbeat(owner *sponsor, issuerIndex uint32) error {
	issuerCount := len(owner.Services.IssuerAddresses)
	if issuerIndex >= uint32(issuerCount) {
		return transaction.Reject(transaction.Malformed, "issuer_index is %d, sponsor %d has %d issuers", issuerIndex, owner.Id, issuerCount)
	}
	owner.IssuerHeartbeatsMs = resizeList(owner.IssuerHeartbeatsMs, issuerCount)
	owner.IssuerHeartbeatsMs[issuerIndex] = s.header.TimeMs
	return nil
}

// addHeartbeats completes the report times in a copy of a stream's record. A heartbeat itself touches no stream, so
// that it takes constant time.
func (s *State) addHeartbeats(record *apiv1.Stream) *apiv1.Stream {
	record.RateReportedAtMs, record.AudienceReportedAtMs = s.getConfirmationTimesMs(record)
	return record
}

func (s *State) getConfirmationTimesMs(record *apiv1.Stream) (rateMs, audienceMs int64) {
	if heartbeats := lookUp(s.sponsors, record.SponsorId).IssuerHeartbeatsMs; len(heartbeats) > 0 {
		if audienceMs = heartbeats[int(record.Id)%len(heartbeats)]; s.hasOneCounter() {
			audienceMs = slices.Max(heartbeats)
		}
	}
	for _, report := range record.IssuerAudiences {
		audienceMs = max(audienceMs, s.getAudienceTimeMs(record, report))
	}
	rateMs = s.publishers[identity.PublicKey(record.Settings.PublisherKey)].GetHeartbeatMs()
	return max(rateMs, record.RateReportedAtMs), max(audienceMs, record.AudienceReportedAtMs)
}

func (s *State) getReportTimeMs() int64 {
	if !s.rules.recordsReportTimes {
		return 0
	}
	return s.header.TimeMs
}

func (s *State) setTraffic(reported *stream, messagesPerEpoch uint64, subscriberCounts []uint32) {
	previous := reported.getDeliveries()
	reported.Record.MessagesPerEpoch, reported.Record.SubscriberCounts = messagesPerEpoch, subscriberCounts
	s.updatePositionLoad(reported)
	s.addDeliveries(lookUp(s.sponsors, reported.Record.SponsorId), reported.getDeliveries()-previous)
}

// addDeliveries takes a decrease as its two's complement.
func (s *State) addDeliveries(owner *sponsor, change uint64) {
	owner.deliveriesPerEpoch += change
	s.totals.deliveriesPerEpoch += change
	if s.hasSentinel(owner) {
		s.totals.sentinelDeliveries += change
	}
}

func (s *State) hasSentinel(owner *sponsor) bool {
	return len(owner.Services.GetSentinelAddresses()) > 0 && (!owner.Restricted || !s.rules.ignoresRestrictedSentinels)
}

func (t *stream) getSubscriberCount(position int) uint32 {
	if len(t.Record.SubscriberCounts) == 0 {
		return 0
	}
	return t.Record.SubscriberCounts[position]
}

func (t *stream) getPositionDeliveries(position int) uint64 {
	high, deliveries := bits.Mul64(t.Record.MessagesPerEpoch, uint64(t.getSubscriberCount(position)))
	if high != 0 {
		return maxPositionDeliveries
	}
	return min(deliveries, maxPositionDeliveries)
}

// getDeliveries returns the stream's reported deliveries per epoch.
func (t *stream) getDeliveries() (deliveries uint64) {
	for position := range t.Record.SubscriberCounts {
		deliveries += t.getPositionDeliveries(position)
	}
	return deliveries
}

// getPositionWeight adds one, so that streams without traffic also spread evenly.
func getPositionWeight(deliveriesPerEpoch uint64, relayCount uint32) uint64 {
	return min(deliveriesPerEpoch/uint64(relayCount), maxPositionDeliveries) + 1
}

// updateWeight averages the weight with the last reports, so that one burst or idle epoch moves few positions.
func (t *stream) updateWeight() {
	if t.RateReported && len(t.Record.SubscriberCounts) > 0 {
		t.Weight = (t.Weight + getPositionWeight(t.getDeliveries(), t.Record.Settings.RelayCount)) / 2
	}
}
