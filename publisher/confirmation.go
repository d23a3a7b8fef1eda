package publisher

import (
	"context"
	"fmt"
	"slices"
	"time"
)

// removedRun is the result of a run whose stream has left the publisher. The stream's ID may get another run.
type removedRun struct {
	// head is the run's last message.
	head Sequence
	// draining is nil once the result is final. The messages above confirmed then fail with err.
	draining  *stream
	confirmed Sequence
	err       error
}

// WaitForConfirmation is Flush for the messages of one stream, through sequence. Other streams neither delay it nor make
// it fail, and a confirmation outlasts the stream's closure. Its error matches ErrUnconfirmed.
func (p *Publisher) WaitForConfirmation(ctx context.Context, id StreamID, sequence Sequence) error {
	stream, err := p.findRun(id, sequence)
	if stream == nil {
		return err
	}
	stream.applyEvent(func(now time.Time) {
		if isFinal, _ := stream.core.CheckConfirmation(sequence); !isFinal {
			stream.requestConfirmationLocked(now)
		}
	})
	return stream.waitForConfirmation(ctx, sequence)
}

// findRun returns the run that has given out sequence, or else that message's final result.
func (p *Publisher) findRun(id StreamID, sequence Sequence) (*stream, error) {
	p.mutex.RLock()
	defer p.mutex.RUnlock()
	for _, run := range slices.Concat(p.removedRuns[id], p.removedRuns[p.successors[id]]) {
		switch {
		case sequence == 0 || sequence > run.head:
		case run.draining != nil || sequence <= run.confirmed:
			return run.draining, nil
		default:
			return nil, run.err
		}
	}
	if found := p.findPublishedStreamLocked(id); found != nil {
		return found, nil
	}
	return nil, fmt.Errorf("%w: %w", ErrUnconfirmed, p.newUnknownStreamError(id))
}
