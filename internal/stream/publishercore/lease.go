package publishercore

import (
	"fmt"
	"time"
)

// driftDivisor shortens a lease by the most that the publisher's clock may run slower than the ledger's.
const driftDivisor = 100

// lease is the time in which no successor's frames deny that this run may publish. The zero value has expired.
type lease struct {
	start    time.Time
	duration time.Duration
}

// newLease counts from the query's start, because a successor may have registered at any later moment.
func newLease(read LedgerRead) lease {
	return lease{start: read.SentAt, duration: read.MaxOffline - read.MaxOffline/driftDivisor}
}

// isValid also reads the wall clock, because the monotonic one stops while the host is suspended.
func (l lease) isValid(now time.Time) bool {
	return max(now.Sub(l.start), now.Round(0).Sub(l.start.Round(0))) < l.duration
}

// applyLease allows the confirmation of the messages so far, if the run has a lease. Their acknowledgements may come later.
func (s *Stream) applyLease(now time.Time) {
	if s.run.provisional == 0 && s.run.lease.isValid(now) {
		s.confirmation.leased = s.confirmation.published
	}
}

func (s *Stream) describeMissingLease() string {
	if s.run.provisional != 0 {
		return "the ledger has not registered the run"
	}
	return fmt.Sprintf("the ledger has not answered for the stream's max_offline of %s", s.run.read.MaxOffline)
}
