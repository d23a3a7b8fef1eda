package retry

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"
)

const (
	// maxSilenceDelay bounds the delay after a long outage. It is the time over which the largest crowd spreads its attempts.
	maxSilenceDelay = 2 * time.Minute
	// refusalDivisor shortens the delay after a refused connection, which shows that the link is not saturated.
	refusalDivisor = 4
)

// Silence spaces a client's attempts at servers that do not answer. A crowd that saturates their link gets no retry
// delay from them, and cannot tell that from an outage, so its attempts must become rarer until the link carries them.
// A nil Silence delays nothing. It is safe for concurrent use.
type Silence struct {
	mutex sync.Mutex
	// startedAt is the first failure since the latest answer, and retryAt is zero without one. It applies to the servers
	// that have failed since appliesSince.
	startedAt, retryAt, appliesSince time.Time
	timeoutCount                     int
}

// RecordTimeout delays the next attempt by a random part of the time since the first failure.
func (s *Silence) RecordTimeout() { s.recordFailure(true) }

// RecordRefusal follows any other failure without an answer. It delays the next pass over all servers, so that the client
// finds the first one that returns.
func (s *Silence) RecordRefusal() { s.recordFailure(false) }

func (s *Silence) recordFailure(isTimeout bool) {
	if s == nil {
		return
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	now := time.Now()
	if now.Sub(s.retryAt) > maxSilenceDelay { // The client has made no attempt meanwhile.
		s.startedAt, s.timeoutCount = now, 0
	}
	maxDelay, appliesSince := now.Sub(s.startedAt)/refusalDivisor, now
	if isTimeout {
		maxDelay, appliesSince, s.timeoutCount = now.Sub(s.startedAt), s.startedAt, s.timeoutCount+1
	}
	if !now.Before(s.retryAt) {
		s.retryAt, s.appliesSince = now.Add(rand.N(min(maxDelay, maxSilenceDelay)+1)), appliesSince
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

// WaitForAttempt returns when the next attempt is due at a server whose latest failure was at failedAt, or ctx ends. One
// that has not failed in this silence may be the only one that runs, and is tried at once.
func (s *Silence) WaitForAttempt(ctx context.Context, failedAt time.Time) error {
	if s == nil {
		return nil
	}
	s.mutex.Lock()
	appliesSince, retryAt := s.appliesSince, s.retryAt
	s.mutex.Unlock()
	if failedAt.Before(appliesSince) {
		return nil
	}
	return Sleep(ctx, time.Until(retryAt))
}
