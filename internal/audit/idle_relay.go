package audit

import (
	"slices"
	"time"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol/wire"
)

// listCountedStreams returns the target's streams with the rates by which the audit counts loss and allowance. A relay
// that owes no subscriber a message could fail every sample and lose none, so its heartbeats count as its messages.
func (s *suspect) listCountedStreams(epochLength time.Duration) []*apiv1.AuditStream {
	streams, isIdle := slices.Clone(s.target.GetStreams()), true
	for index, stream := range streams {
		streams[index] = s.correctRate(stream)
		isIdle = isIdle && (streams[index].GetMessagesPerEpoch() == 0 || stream.GetSubscriberCount() == 0)
	}
	hasAudience := slices.ContainsFunc(streams, func(stream *apiv1.AuditStream) bool { return stream.GetSubscriberCount() > 0 })
	for index, stream := range streams {
		if !hasAudience { // It is paid for its positions, so it must serve their first subscribers.
			streams[index] = stream.CloneVT()
			streams[index].SubscriberCount = 1
		}
		// The publisher of an expired rate may send no heartbeats either.
		if isIdle && stream.GetMessagesPerEpoch() == 0 && !stream.GetIsRateExpired() {
			streams[index] = streams[index].CloneVT()
			streams[index].MessagesPerEpoch = uint64(epochLength / wire.GetHeartbeatInterval(epochLength))
		}
	}
	return streams
}
