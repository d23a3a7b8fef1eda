package auditnode

import (
	"sync"
	"time"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/identity"
	"github.com/streamjury/streamjury/internal/protocol/ticket"
	"github.com/streamjury/streamjury/internal/protocol/wire"
)

// sampleTickets selects the tickets that one sample shows, as a subscriber would. It is safe for concurrent use.
type sampleTickets struct {
	held   *credential
	stream ticket.Stream
	// auditorKey is a sentinel's service key when renewals is not nil.
	auditorKey identity.PrivateKey
	// renewals says when to call renewTicket.
	renewals <-chan time.Time

	mutex  sync.Mutex
	series ticket.Series
	// last is shown to controls, and on a backup link.
	last *apiv1.Ticket
}

// newSampleTickets lets a sentinel imitate subscribers whose tickets could expire during a sample.
func newSampleTickets(held *credential, stream ticket.Stream, auditorKey identity.PrivateKey, epochLength time.Duration, now time.Time) *sampleTickets {
	t := &sampleTickets{held: held, stream: stream, auditorKey: auditorKey, series: ticket.Series{Tickets: held.tickets}, last: held.tickets[len(held.tickets)-1]}
	if held.lifetime > 0 && held.lifetime < epochLength*3/2 {
		t.renewals = time.Tick(held.lifetime * 3 / 4)
		t.series.Tickets = t.signChain(now)
	}
	if held.isBackup {
		t.series.Tickets = []*apiv1.Ticket{t.last}
	}
	return t
}

func (t *sampleTickets) getTicket(isTarget bool) *apiv1.Ticket {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if isTarget {
		return t.series.GetTicket()
	}
	return t.last
}

// observeHeader reports whether the target's ticket has changed. It is then nil if none remains.
func (t *sampleTickets) observeHeader(header wire.Header) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.series.ObserveHeader(header)
}

// isUsedUpBy reports whether observeHeader would leave no ticket.
func (t *sampleTickets) isUsedUpBy(header wire.Header) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	series := t.series
	series.ObserveHeader(header)
	return series.GetTicket() == nil
}

func (t *sampleTickets) renewTicket(now time.Time) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.signChain(now)
	t.series.Tickets = []*apiv1.Ticket{t.last}
}

// signChain sets last, and returns all stages.
func (t *sampleTickets) signChain(now time.Time) []*apiv1.Ticket {
	terms := ticket.NewTerms(protocol.Slot(t.last.GetSlot()), t.held.key.Public(), protocol.RelayID(t.last.GetRelayId()), protocol.NewTimestamp(now.Add(t.held.lifetime)))
	chain := t.stream.IssueChain(t.auditorKey, terms)
	t.last = chain[len(chain)-1]
	return chain
}
