package cli

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/streamjury/streamjury/publisher"
)

// failingConfirmer has the streams 1 and 2, and confirms no message of those that it lists.
type failingConfirmer map[publisher.StreamID]error

func (c failingConfirmer) Flush(context.Context) error {
	for _, err := range c {
		return err
	}
	return nil
}

func (c failingConfirmer) WaitForConfirmation(_ context.Context, id publisher.StreamID, _ publisher.Sequence) error {
	return c[id]
}

func (failingConfirmer) ListStreams() map[publisher.StreamID]string {
	return map[publisher.StreamID]string{1: "first", 2: "second"}
}

func TestPublisherIsReadyWhileAnyStreamConfirms(t *testing.T) {
	for failedCount, sender := range []failingConfirmer{{}, {1: publisher.ErrUnconfirmed}, {1: publisher.ErrUnconfirmed, 2: publisher.ErrUnconfirmed}} {
		synctest.Test(t, func(t *testing.T) {
			var progress publishProgress
			go progress.trackConfirmations(t.Context(), sender)
			for id := range sender.ListStreams() {
				progress.recordRead()
				progress.recordQueued(id, 1)
			}
			time.Sleep(2 * maxReadyConfirmationDelay)
			require.Equal(t, failedCount < 2, progress.checkReadiness() == nil)
			require.EqualValues(t, 2-failedCount, progress.confirmedCount.Load())
		})
	}
}
