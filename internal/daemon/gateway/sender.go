package gateway

import (
	"context"
	"slices"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/client"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/wire"
	"github.com/streamjury/streamjury/publisher"
)

// sender publishes by stream name. Each stream confirms, blocks and fails by itself.
type sender struct {
	config    publisher.Config
	publisher *publisher.Publisher
	retained  []wire.Pattern
}

// receipt is a message that the publisher has accepted.
type receipt struct {
	streamID publisher.StreamID
	sequence publisher.Sequence
}

// outgoing is a message that a client asks to publish.
type outgoing struct {
	streamName, subject string
	payload             []byte
	isRetained          bool
}

// publishMessage waits under backpressure. After an error the message is not sent.
func (s *sender) publishMessage(ctx context.Context, message outgoing) (accepted receipt, err error) {
	publish := s.publisher.PublishWithSubject
	if message.isRetained || slices.ContainsFunc(s.retained, func(pattern wire.Pattern) bool { return pattern.Matches(message.subject) }) {
		publish = s.publisher.PublishRetained
	}
	if accepted.streamID, err = s.publisher.FindStream(message.streamName); err == nil {
		accepted.sequence, err = publish(ctx, accepted.streamID, message.subject, message.payload)
	}
	return accepted, err
}

func (s *sender) waitForConfirmation(ctx context.Context, accepted receipt) error {
	return s.publisher.WaitForConfirmation(ctx, accepted.streamID, accepted.sequence)
}

// listOpenStreams asks the ledger for the streams that the sender publishes, or soon will: the publisher's routes may lag.
func (s *sender) listOpenStreams(ctx context.Context) (map[string]bool, error) {
	names := map[string]bool{}
	request := &apiv1.ListStreamsRequest{PublisherKey: s.config.Key.Public().Bytes(), Status: apiv1.StreamStatus_STREAM_STATUS_OPEN}
	for page, err := range client.IteratePages(ctx, s.config.Ledger.ListStreams, request) {
		if err != nil {
			return nil, err
		}
		for _, stream := range page.GetStreams() {
			name := stream.GetSettings().GetName()
			names[name] = protocol.MatchesAnyName(s.config.StreamNames, name)
		}
	}
	return names, nil
}
