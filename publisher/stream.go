package publisher

import (
	"context"
	"slices"
	"sort"
	"sync"
	"time"

	"github.com/streamjury/streamjury/internal/wire"
)

// maxRetainedBytes bounds one stream's retention buffer. Messages also leave it after wire.GetRetentionTime.
const maxRetainedBytes = 4 << 20

type retainedMessage struct {
	sequence Sequence
	frame    wire.Frame
	storedAt time.Time
}

// stream holds one copy of each recent message. Links read it through their feeds, so a slow relay costs no memory.
type stream struct {
	publisher *Publisher
	id        StreamID
	name      string

	mutex sync.Mutex
	// head is the last message, next the number of the following one, and reserved the durable limit of next.
	head, next, reserved Sequence
	retained             []retainedMessage
	retainedBytes        int
	// checkpoint is signed for head, or nil. lastFrameAt is when it or the last message was signed.
	checkpoint  wire.Frame
	lastFrameAt time.Time
	feeds       []*feed
	rate        rateWindow
	// confirmThrough is the highest head that a Flush waits for.
	confirmThrough Sequence
	// progress, when not nil, is closed at the next change of a feed.
	progress  chan struct{}
	stopCause error
}

func newStream(publisher *Publisher, id StreamID, name string) *stream {
	return &stream{publisher: publisher, id: id, name: name, head: publisher.sequences.getSavedHead(id), next: publisher.sequences.first}
}

func (s *stream) publishMessage(ctx context.Context, payload []byte) (Sequence, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	err := s.waitLocked(ctx, func() bool {
		s.evictLocked(func(retainedMessage) bool { return s.retainedBytes >= maxRetainedBytes })
		return s.retainedBytes < maxRetainedBytes
	})
	if err == nil && s.next >= s.reserved {
		s.reserved, err = s.publisher.sequences.reserveSequence(s.next)
	}
	if err != nil {
		return 0, err
	}
	config := &s.publisher.config
	frame := wire.SignMessage(config.Key, s.publisher.network, wire.Message{
		Stream: s.id, Sequence: s.next, Previous: s.head, PublishedAtMicros: config.Now().UnixMicro(), Payload: payload,
	})
	s.head, s.next, s.checkpoint, s.lastFrameAt = s.next, s.next+1, nil, time.Now()
	s.retained = append(s.retained, retainedMessage{sequence: s.head, frame: frame, storedAt: s.lastFrameAt})
	s.retainedBytes += len(frame)
	s.rate.recordMessage()
	for _, feed := range s.feeds {
		feed.scheduleLocked()
	}
	return s.head, nil
}

// waitLocked releases the mutex while it waits for isDone.
func (s *stream) waitLocked(ctx context.Context, isDone func() bool) error {
	for s.stopCause == nil && !isDone() {
		if s.progress == nil {
			s.progress = make(chan struct{})
		}
		progress := s.progress
		s.mutex.Unlock()
		select {
		case <-progress:
		case <-ctx.Done():
		}
		s.mutex.Lock()
		if err := ctx.Err(); err != nil {
			return err
		}
	}
	return s.stopCause
}

func (s *stream) signalProgressLocked() {
	if s.progress != nil {
		close(s.progress)
		s.progress = nil
	}
}

// evictLocked removes the oldest messages while shouldEvict holds and more than half of the relays that are attached
// or on their first attempt have been sent them. A minority of frozen relays therefore cannot block the stream; they
// repair from their peers.
func (s *stream) evictLocked(shouldEvict func(retainedMessage) bool) {
	for len(s.retained) > 0 && shouldEvict(s.retained[0]) {
		candidateCount, sentCount := 0, 0
		for _, feed := range s.feeds {
			if feed.state != feedUnreachable {
				candidateCount++
				if feed.sent >= s.retained[0].sequence {
					sentCount++
				}
			}
		}
		if sentCount <= candidateCount/2 {
			return
		}
		s.retainedBytes -= len(s.retained[0].frame)
		s.retained[0] = retainedMessage{}
		s.retained = s.retained[1:]
	}
}

func (s *stream) getRetainedAfterLocked(sequence Sequence) []retainedMessage {
	return s.retained[sort.Search(len(s.retained), func(index int) bool { return s.retained[index].sequence > sequence }):]
}

// getCheckpointLocked signs once for all relays.
func (s *stream) getCheckpointLocked() wire.Frame {
	if s.checkpoint == nil {
		config := &s.publisher.config
		s.checkpoint = wire.SignCheckpoint(config.Key, s.publisher.network, s.id, s.head, s.next, config.Now())
	}
	return s.checkpoint
}

// maintainStream expires old messages, and sends a checkpoint when the stream has been silent for heartbeatInterval.
func (s *stream) maintainStream(heartbeatInterval time.Duration) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	now, retentionTime := time.Now(), wire.GetRetentionTime(s.publisher.epochLength)
	s.evictLocked(func(message retainedMessage) bool { return now.Sub(message.storedAt) > retentionTime })
	if now.Sub(s.lastFrameAt) < heartbeatInterval {
		return
	}
	s.checkpoint, s.lastFrameAt = nil, now
	for _, feed := range s.feeds {
		feed.needsCheckpoint = true
		feed.scheduleLocked()
	}
}

// setLinks makes the stream's feeds match links.
func (s *stream) setLinks(links []*link) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.feeds = slices.DeleteFunc(s.feeds, func(feed *feed) bool {
		if slices.Contains(links, feed.link) {
			return false
		}
		feed.state = feedRemoved
		feed.link.removeFeed(feed)
		return true
	})
	for _, link := range links {
		if !slices.ContainsFunc(s.feeds, func(feed *feed) bool { return feed.link == link }) {
			added := &feed{stream: s, link: link}
			s.feeds = append(s.feeds, added)
			link.addFeed(added)
		}
	}
	s.signalProgressLocked()
}

// requestConfirmation returns the head that Flush waits for, or 0 when this run has published nothing.
func (s *stream) requestConfirmation() Sequence {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.next == s.publisher.sequences.first {
		return 0
	}
	s.confirmThrough = s.head
	for _, feed := range s.feeds {
		feed.scheduleLocked()
	}
	return s.head
}

func (s *stream) waitForConfirmation(ctx context.Context, head Sequence) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.waitLocked(ctx, func() bool {
		isConfirmed := head == 0
		for _, feed := range s.feeds {
			if feed.confirmed >= head {
				isConfirmed = true
			} else if feed.state != feedUnreachable {
				return false
			}
		}
		return isConfirmed
	})
}

// stopPublishing makes later calls fail with cause, and returns the final head.
func (s *stream) stopPublishing(cause error) Sequence {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.stopCause = cause
	s.signalProgressLocked()
	return s.head
}
