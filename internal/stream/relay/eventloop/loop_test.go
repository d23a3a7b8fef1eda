package eventloop_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/streamjury/streamjury/internal/stream/relay/eventloop"
)

func TestContinuationPrecedesQueuedTasksAndNeedsNoWakeUp(t *testing.T) {
	loop, err := eventloop.Start()
	require.NoError(t, err)
	defer loop.Stop()
	steps := make(chan string, 4)
	loop.Execute(func() {
		for _, name := range []string{"first", "second"} {
			loop.Post(func() {
				loop.Continue(func() { steps <- name + " continuation" })
				steps <- name
			})
		}
	})
	require.Equal(t, []string{"first", "first continuation", "second", "second continuation"}, []string{<-steps, <-steps, <-steps, <-steps})
}
