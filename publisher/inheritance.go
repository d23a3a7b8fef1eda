package publisher

import (
	"bytes"
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/platform/retry"
	"github.com/streamjury/streamjury/internal/protocol/wire"
	"github.com/streamjury/streamjury/internal/stream/publishercore"
	"github.com/streamjury/streamjury/internal/stream/relayclient"
)

const (
	maxFetchingStreams = 32
	// inheritanceTimeout is how long a stream's first message waits for silent relays, when the others lack its predecessor's last values.
	inheritanceTimeout = 2 * publishercore.ProgressTimeout
	// nextRelayDelay is how long one relay may take before the next is asked too.
	nextRelayDelay = 250 * time.Millisecond
	// maxInheritedBytes exceeds the suffix that the largest retained values need.
	maxInheritedBytes = 16 * MaxRetainedSize
)

// inheritValues gives up only once a relay has answered, without which no message would flow either.
func (s *stream) inheritValues() {
	for s.publisher.lifetime.Err() == nil && !s.askRelaysForValues() {
	}
	s.applyEvent(func(time.Time) { s.core.EndInheritance() })
}

// askRelaysForValues asks the relays in turn until the core has the predecessor's last values, or each has given what it has.
func (s *stream) askRelaysForValues() (hasAnswer bool) {
	p := s.publisher
	if p.fetchSlots.Acquire(p.lifetime, 1) != nil {
		return false
	}
	// A stream with a slow relay must not hold back the others.
	release := sync.OnceFunc(func() { p.fetchSlots.Release(1) })
	defer time.AfterFunc(nextRelayDelay, release).Stop()
	defer release()
	ctx, cancel := context.WithTimeout(p.lifetime, inheritanceTimeout)
	defer cancel()
	var links []*link
	var until Sequence
	s.applyEvent(func(time.Time) {
		links = slices.Collect(maps.Values(s.links))
		_, until = s.core.GetInheritedRange()
	})
	var fetches sync.WaitGroup
	var isAnswered atomic.Bool
	for _, source := range links {
		turn, endTurn := context.WithTimeout(ctx, nextRelayDelay)
		fetches.Go(func() {
			for attempt := 0; ctx.Err() == nil; attempt++ {
				isComplete, err := s.fetchValues(ctx, source.endpoint)
				if isComplete {
					cancel()
				}
				if endTurn(); err == nil || isComplete {
					isAnswered.Store(true)
					return
				}
				_ = retry.Sleep(ctx, retry.GetDelay(attempt, nextRelayDelay, maxRetryDelay))
			}
		})
		<-turn.Done()
	}
	if fetches.Wait(); len(links) == 0 && until != 0 {
		<-ctx.Done()
	}
	return isAnswered.Load() || until == 0
}

// fetchValues returns no error once the relay has sent what it has.
func (s *stream) fetchValues(ctx context.Context, relay *apiv1.RelayEndpoint) (isComplete bool, err error) {
	var after, until Sequence
	if s.applyEvent(func(time.Time) { after, until = s.core.GetInheritedRange() }); until == 0 {
		return true, nil
	}
	var frames []wire.Frame
	byteCount := 0
	request := wire.EncodeControl(wire.TypeFetch, &apiv1.Fetch{StreamId: uint32(s.id), AfterSequence: uint64(after), UntilSequence: uint64(until)})
	err = relayclient.ExchangeFrames(ctx, s.publisher.config.Dial, s.publisher.certificate, relay, request, func(answer wire.Frame) error {
		if byteCount += len(answer); answer.Type() != wire.TypeRepairData || byteCount > maxInheritedBytes {
			return errFetchEnded
		}
		_, frame, err := relayclient.DecodeRepairData(answer)
		frames = append(frames, bytes.Clone(frame))
		return err
	})
	s.applyEvent(func(time.Time) {
		s.core.HandleInheritedBatches(frames)
		_, until = s.core.GetInheritedRange()
	})
	if errors.Is(err, errFetchEnded) {
		err = nil
	}
	return until == 0, err
}

var errFetchEnded = errors.New("the relay has sent what it retains of the range")
