package publishercore

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/wire"
)

const (
	// A stream fetches from one relay at a time. The timeout doubles whenever it ends a fetch, and the next one continues at
	// another relay, so a slow link completes the range and a slow relay cannot keep it.
	minFetchTimeout = time.Second
	maxFetchTimeout = 16 * time.Second
	// maxFetchFailures bounds a relay's consecutive fetches without a new batch, which are fetchRetryDelay apart, and its complete answers.
	maxFetchFailures = 5
	fetchRetryDelay  = time.Second
)

// Range is the messages in (After, Until].
type Range struct{ After, Until protocol.Sequence }

func (r Range) isEmpty() bool { return r.After >= r.Until }

// Fetch is a request for batches of earlier runs. The driver ends it after Timeout.
type Fetch struct {
	Range
	Relay   protocol.RelayID
	Timeout time.Duration
}

type fetchState struct {
	// isRequested is true from Actions.NeedsLastValues to the end of the fetch.
	isRequested, hasNewBatch bool
	current                  Fetch
	// cursor ends the last batch of the current answer.
	cursor    protocol.Sequence
	startedAt time.Time
	timeout   time.Duration
}

// valueSource is what one relay has of the earlier runs.
type valueSource struct {
	// head is the relay's unsigned statement, which costs at most a fetch if it is false.
	head                        protocol.Sequence
	hasEarlierFrame, isRefusing bool
	// hasEarlierRun includes what a relay that was empty has had since, perhaps from an outdated peer.
	hasEarlierRun bool
	// mayHaveRestarted is true from a new connection to its first Ack.
	mayHaveRestarted bool
	// answered has the ranges of which the relay has sent all that it retains.
	answered     []Range
	failureCount int
	// retryAt is no earlier than the end of the last fetch, so that the relays take turns.
	retryAt time.Time
}

// recordAck follows recordRelayRun.
func (v *valueSource) recordAck(feed *feed, state *apiv1.StreamAck) {
	unprovenRun := wire.RunID(state.GetUnprovenRunId())
	if v.mayHaveRestarted {
		v.mayHaveRestarted, v.hasEarlierFrame, v.hasEarlierRun, v.answered = false, state.GetHasEarlierRun() && unprovenRun == 0, false, nil
	}
	v.head, v.hasEarlierFrame = protocol.Sequence(state.GetHead()), v.hasEarlierFrame || feed.proof.RunID != 0 && feed.proof.RunID != unprovenRun
	v.hasEarlierRun = v.hasEarlierRun || state.GetHasEarlierRun()
}

// findUnanswered returns the part of missing that the relay may still supply.
func (v *valueSource) findUnanswered(missing Range) Range {
	missing.Until = min(missing.Until, v.head)
	if slices.ContainsFunc(v.answered, func(answered Range) bool { return answered.After <= missing.After && missing.Until <= answered.Until }) {
		return Range{}
	}
	return missing
}

func (v *valueSource) hasAttempts(maxFailureCount int) bool {
	return v.failureCount < maxFailureCount && len(v.answered) < maxFetchFailures
}

// selectFetch returns nil if no relay is left to ask. Once isComplete, a relay that states a later head has one attempt to prove it.
func (s *Stream) selectFetch() (source *feed, missing Range, isComplete bool) {
	i, maxFailureCount := s.inheritance, maxFetchFailures
	omission := s.findOmission()
	if isComplete = omission.isEmpty() && s.isTopProven(); isComplete {
		maxFailureCount = 1
	}
	tail := Range{max(i.top.GetHead(), i.mergesAfter), s.getInheritedEnd()}
	for _, candidate := range [...]Range{{max(tail.After, i.proof.RetainedAfter), tail.Until}, omission, tail} {
		for offset := range s.feeds {
			feed := s.feeds[(int(s.config.Stream)+offset)%len(s.feeds)]
			unanswered := feed.source.findUnanswered(candidate)
			if feed.isAttached() && !unanswered.isEmpty() && feed.source.hasAttempts(maxFailureCount) && (source == nil || feed.source.retryAt.Before(source.source.retryAt)) {
				source, missing = feed, unanswered
			}
		}
		if source != nil {
			break
		}
	}
	return source, missing, isComplete
}

// StartFetch follows Actions.NeedsLastValues. Unless it returns false, the driver passes each batch of the relay's answer to
// HandleFetchedBatch, and then calls EndFetch.
func (s *Stream) StartFetch(now time.Time) (_ Fetch, isNeeded bool) {
	if s.inheritance == nil || s.phase != phaseRunning {
		return Fetch{}, false
	}
	f := &s.inheritance.fetch
	source, missing, _ := s.selectFetch()
	if source == nil {
		f.isRequested = false
		s.reviewFeeds(now)
		return Fetch{}, false
	}
	f.timeout = cmp.Or(f.timeout, minFetchTimeout)
	f.current, f.cursor, f.startedAt, f.hasNewBatch = Fetch{missing, source.relay, f.timeout}, missing.After, now, false
	return f.current, true
}

// HandleFetchedBatch copies frame. The driver ends the fetch at an error.
func (s *Stream) HandleFetchedBatch(now time.Time, frame wire.Frame) error {
	i := s.inheritance
	if i == nil {
		return s.stopCause
	}
	header, err := s.config.Verifier.VerifyFrame(frame)
	if err != nil {
		return err
	}
	f := &i.fetch
	if header.Type != wire.TypeBatch || header.GetHead() <= f.cursor || header.FirstSequence > f.current.Until {
		return fmt.Errorf("relay %d sent first sequence %d, expected a batch of (%d, %d]", f.current.Relay, header.FirstSequence, f.cursor, f.current.Until)
	}
	f.cursor = header.GetHead()
	if _, exists := i.batches[f.cursor]; !exists {
		s.addInheritedBatch(header, slices.Clone(frame))
		f.hasNewBatch, i.progressAt = true, now
	}
	return nil
}

// EndFetch takes the answer's RepairEnd, or nil if there was none.
func (s *Stream) EndFetch(now time.Time, end *apiv1.RepairEnd) {
	if s.inheritance == nil {
		return
	}
	f := &s.inheritance.fetch
	if end == nil && now.Sub(f.startedAt) >= f.timeout {
		f.timeout = min(2*f.timeout, maxFetchTimeout)
	}
	if feed := s.findFeed(f.current.Relay); feed != nil {
		source := &feed.source
		if source.failureCount, source.retryAt = source.failureCount+1, now; f.hasNewBatch {
			source.failureCount = 0
		}
		if protocol.Sequence(end.GetHead()) >= f.current.Until { // Otherwise the relay is still filling the range.
			source.answered, source.failureCount = append(source.answered, f.current.Range), min(source.failureCount, 1)
		} else if !f.hasNewBatch {
			source.retryAt = now.Add(fetchRetryDelay)
		}
	}
	f.isRequested = false
	s.reviewFeeds(now)
}
