package publishercore

import (
	"fmt"
	"time"
)

// Liveness detects a half-open connection to a relay. A relay answers every write, and streams write a heartbeat when
// idle, so silence after a write is the only sign needed. The zero value is a new connection.
type Liveness struct {
	// unansweredSince is the time of the first write after the last read; zero when there is none.
	unansweredSince time.Time
	// firstWriteAt is unansweredSince before Check postponed it.
	firstWriteAt time.Time
	hasPinged    bool
}

// RecordWrite notes that a write starts.
func (l *Liveness) RecordWrite(now time.Time) {
	if l.unansweredSince.IsZero() {
		l.unansweredSince, l.firstWriteAt = now, now
	}
}

// RecordRead notes a frame from the relay.
func (l *Liveness) RecordRead() { *l = Liveness{} }

// GetSilence returns the time for which a write has been unanswered.
func (l *Liveness) GetSilence(now time.Time) time.Duration {
	if l.unansweredSince.IsZero() {
		return 0
	}
	return now.Sub(l.firstWriteAt)
}

// LivenessInterval is the period of Liveness.Check.
const LivenessInterval = ProgressTimeout / 5

// Check returns an error when the connection must be replaced. Before that it asks for a Ping, and gives the relay time
// to answer it even if the publisher itself was paused.
func (l *Liveness) Check(now time.Time) (needsPing bool, err error) {
	switch silence := now.Sub(l.unansweredSince); {
	case l.unansweredSince.IsZero() || silence < LivenessInterval:
		return false, nil
	case !l.hasPinged:
		l.unansweredSince, l.hasPinged = now.Add(-LivenessInterval), true
		return true, nil
	case silence >= ProgressTimeout:
		return false, fmt.Errorf("relay has not answered for %s", ProgressTimeout)
	default:
		return false, nil
	}
}
