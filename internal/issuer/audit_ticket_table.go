package issuer

import (
	"slices"
	"sync"

	"github.com/streamjury/streamjury/internal/identity"
	"github.com/streamjury/streamjury/internal/protocol"
)

const (
	// guaranteedAuditTickets is what an auditor gets on each stream whatever others hold, so that neither a cartel nor a
	// small declared capacity stops an audit. An auditor that is refused more uses these again; the second is for a restart.
	guaranteedAuditTickets = 2
	// freeTicketsPerHeldTicket is the dynamic threshold of Choudhury and Hahne: an auditor gets a ticket while this many
	// remain free for each that it holds. Greedy auditors then end with equal shares, and leave some to a newcomer.
	freeTicketsPerHeldTicket = 4
)

type auditorStream struct {
	auditor identity.PublicKey
	stream  protocol.StreamID
}

type auditTicket struct {
	auditorStream
	expiresAt protocol.Timestamp
}

type targetTickets struct {
	tickets         []auditTicket
	countsByAuditor map[identity.PublicKey]int
	countsByStream  map[auditorStream]int
}

// auditTicketTable caps the unexpired tickets that relays hold for auditing each target. It is safe for concurrent use.
type auditTicketTable struct {
	mutex   sync.Mutex
	targets map[protocol.RelayID]*targetTickets
}

func newAuditTicketTable() *auditTicketTable {
	return &auditTicketTable{targets: map[protocol.RelayID]*targetTickets{}}
}

// admitTicket counts one ticket against target's limit, and reports whether it may be issued.
func (t *auditTicketTable) admitTicket(target protocol.RelayID, limit int, requested auditTicket) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	held := t.targets[target]
	if held == nil {
		held = &targetTickets{countsByAuditor: map[identity.PublicKey]int{}, countsByStream: map[auditorStream]int{}}
		t.targets[target] = held
	}
	if held.countsByStream[requested.auditorStream] >= guaranteedAuditTickets &&
		held.countsByAuditor[requested.auditor]*freeTicketsPerHeldTicket >= limit-len(held.tickets) {
		return false
	}
	held.tickets = append(held.tickets, requested)
	held.countsByAuditor[requested.auditor]++
	held.countsByStream[requested.auditorStream]++
	return true
}

func (t *auditTicketTable) removeExpired(now protocol.Timestamp) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for target, held := range t.targets {
		held.tickets = slices.DeleteFunc(held.tickets, func(issued auditTicket) bool {
			if issued.expiresAt <= now {
				decrementCount(held.countsByAuditor, issued.auditor)
				decrementCount(held.countsByStream, issued.auditorStream)
			}
			return issued.expiresAt <= now
		})
		if len(held.tickets) == 0 {
			delete(t.targets, target)
		}
	}
}

func decrementCount[Key comparable](counts map[Key]int, key Key) {
	if counts[key]--; counts[key] == 0 {
		delete(counts, key)
	}
}
