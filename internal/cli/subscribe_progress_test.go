package cli

import (
	"context"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/subscriber"
)

func TestSubscribeExitsOnlyIfAnArgumentCannotStartOrAllHaveEnded(t *testing.T) {
	causes := map[string]error{"closed": subscriber.ErrUnknownStream, "denied": subscriber.ErrDenied, "timeout": context.DeadlineExceeded}
	for _, c := range []struct {
		// The last of steps ends the command with exitCause, unless that is empty.
		arguments, steps, exitCause string
		hasLoss                     bool
	}{
		{arguments: "a b", steps: "a works, b timeout", exitCause: "timeout"},
		{arguments: "a*", steps: "a* timeout", exitCause: "timeout"},
		{arguments: "a*", steps: "a* works, a* timeout"},
		{arguments: "a*", steps: "a* works, a* denied", exitCause: "denied"},
		{arguments: "a*", steps: "a* works, a1 works, a* denied", hasLoss: true},
		{arguments: "a*", steps: "a* works, a1 works, a* denied, a* works, a1 closed"},
		{arguments: "a*", steps: "a* works, a1 works, a* denied, a1 closed", exitCause: "denied"},
		{arguments: "a*", steps: "a* works, a1 works, a2 works, a* denied, a1 denied, a2 denied", exitCause: "denied"},
		{arguments: "a*", steps: "a* works, a1 closed, a1 works", hasLoss: true},
		{arguments: "a b", steps: "a works, b works, a closed, b closed", exitCause: "closed"},
		{arguments: "a b", steps: "a works, b works, a closed, a works, b closed"},
		{arguments: "a b", steps: "a works, b works, a denied, a works"},
		{arguments: "a b", steps: "a works, b works, a denied, b closed", exitCause: "closed", hasLoss: true},
	} {
		progress, listings := newWatchProgress(strings.Fields(c.arguments)), map[string]subscriber.ListingStatus{}
		progress.getListingStatus = func(wildcard string) subscriber.ListingStatus { return listings[wildcard] }
		var exitErr error
		for step := range strings.SplitSeq(c.steps, ", ") {
			require.NoError(t, exitErr, "%s: before %s", c.steps, step)
			name, cause, _ := strings.Cut(step, " ")
			var err error
			if cause != "works" {
				err = fmt.Errorf("%s: %w", name, causes[cause])
			}
			if protocol.IsWildcard(name) {
				listings[name] = subscriber.ListingStatus{HasSucceeded: listings[name].HasSucceeded || err == nil, Err: err}
			} else if err == nil {
				progress.recordSubscription(name)
			}
			if err != nil {
				exitErr = progress.recordFailure(&subscriber.Event{StreamName: name, Err: err})
			}
		}
		require.ErrorIs(t, exitErr, causes[c.exitCause], c.steps)
		require.Equal(t, c.hasLoss, progress.findRefusal(exitErr) != nil, c.steps)
	}
}
