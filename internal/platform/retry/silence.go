package retry

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"
)

// maxSilenceDelay bounds the delay after a long outage. It is the time over which the largest crowd spreads its attempts.
const maxSilenceDelay = 2 * time.Minute

// Silence spaces a client's attempts at servers that do not answer. A crowd that saturates their link gets no retry
// delay from them, and cannot tell that from an outage, so its attempts must become rarer until the link carries them.
// A nil Silence delays nothing. It is safe for concurrent use.
type Silence struct {
	mutex sync.Mutex
	// startedAt is the first timeout since the latest answer, and retryAt is zero without one.
	startedAt, retryAt time.Time
	timeoutCount       int
}

// RecordTimeout delays the next attempt by a random part of the time since the first timeout.
func (s *Silence) RecordTimeout() {
	if s == nil {
		return
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	now := time.Now()
	if now.Sub(s.retryAt) > maxSilenceDelay { // The client has made no attempt meanwhile.
		s.startedAt, s.timeoutCount = now, 0
	}
	if s.timeoutCount++; !now.Before(s.retryAt) {
		s.retryAt = now.Add(rand.N(min(now.Sub(s.startedAt), maxSilenceDelay) + 1))
	}
}

// RecordAnswer ends the silence.
func (s *Silence) RecordAnswer() {
	if s == nil {
		return
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.retryAt, s.timeoutCount = time.Time{}, 0
}

// GetTimeoutCount returns the number of timeouts in this silence.
func (s *Silence) GetTimeoutCount() int {
	if s == nil {
		return 0
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.timeoutCount
}

// WaitForAttempt returns when the next attempt is due at a server whose latest timeout was at timedOutAt, or ctx ends. One
// that has not timed out in this silence may be the only one that runs, and is tried at once.
func (s *Silence) WaitForAttempt(ctx context.Context, timedOutAt time.Time) error {
	if s == nil {
		return nil
	}
	s.mutex.Lock()
	startedAt, retryAt := s.startedAt, s.retryAt
	s.mutex.Unlock()
	if timedOutAt.Before(startedAt) {
		return nil
	}
	return Sleep(ctx, time.Until(retryAt))
}
