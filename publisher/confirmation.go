package publisher

import (
	"context"
	"fmt"
	"time"
)

// WaitForConfirmation is Flush for the messages of one stream, through sequence. Other streams neither delay it nor make
// it fail. Its error matches ErrUnconfirmed.
func (p *Publisher) WaitForConfirmation(ctx context.Context, id StreamID, sequence Sequence) error {
	stream := p.findPublishedStream(id)
	if stream == nil {
		return fmt.Errorf("%w: %w", ErrUnconfirmed, p.newUnknownStreamError(id))
	}
	stream.applyEvent(func(now time.Time) {
		if isFinal, _ := stream.core.CheckConfirmation(sequence); !isFinal {
			stream.requestConfirmationLocked(now)
		}
	})
	return stream.waitForConfirmation(ctx, sequence)
}
