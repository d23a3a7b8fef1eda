package granting

import (
	"maps"
	"sync"

	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/identity"
)

const (
	// guaranteedAuditTickets is what an auditor gets on each stream whatever others hold, so that neither a cartel nor a
	// small declared capacity stops an audit. An auditor that is refused more uses their keys again; the second is for a restart.
	guaranteedAuditTickets = 2
	// freeTicketsPerHeldTicket is the dynamic threshold of Choudhury and Hahne: an auditor gets a ticket while this many
	// remain free for each that it holds. Auditors without a bound of their own then get equal shares, and a new one gets some.
	freeTicketsPerHeldTicket = 4
)

type auditorStream struct {
	auditor identity.PublicKey
	stream  protocol.StreamID
}

// auditKey holds at most one connection at a relay, however many tickets it has.
type auditKey struct {
	auditorStream
	subscriber identity.PublicKey
}

type targetTickets struct {
	expiries        map[auditKey]protocol.Timestamp
	countsByAuditor map[identity.PublicKey]int
	countsByStream  map[auditorStream]int
}

// auditTicketTable caps the keys with unexpired tickets that relays hold for auditing each target. It is safe for concurrent use.
type auditTicketTable struct {
	mutex   sync.Mutex
	targets map[protocol.RelayID]*targetTickets
}

func newAuditTicketTable() *auditTicketTable {
	return &auditTicketTable{targets: map[protocol.RelayID]*targetTickets{}}
}

// admitTicket counts a new key against target's limit, and reports whether its ticket may be issued.
func (t *auditTicketTable) admitTicket(target protocol.RelayID, limit int, requested auditKey, expiry protocol.Timestamp) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	held := t.targets[target]
	if held == nil {
		held = &targetTickets{expiries: map[auditKey]protocol.Timestamp{}, countsByAuditor: map[identity.PublicKey]int{}, countsByStream: map[auditorStream]int{}}
		t.targets[target] = held
	}
	if earlierExpiry, isCounted := held.expiries[requested]; isCounted {
		held.expiries[requested] = max(earlierExpiry, expiry)
		return true
	}
	if held.countsByStream[requested.auditorStream] >= guaranteedAuditTickets &&
		held.countsByAuditor[requested.auditor]*freeTicketsPerHeldTicket >= limit-len(held.expiries) {
		return false
	}
	held.expiries[requested] = expiry
	held.countsByAuditor[requested.auditor]++
	held.countsByStream[requested.auditorStream]++
	return true
}

func (t *auditTicketTable) removeExpired(now protocol.Timestamp) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for target, held := range t.targets {
		maps.DeleteFunc(held.expiries, func(issued auditKey, expiry protocol.Timestamp) bool {
			if expiry <= now {
				decrementCount(held.countsByAuditor, issued.auditor)
				decrementCount(held.countsByStream, issued.auditorStream)
			}
			return expiry <= now
		})
		if len(held.expiries) == 0 {
			delete(t.targets, target)
		}
	}
}

func decrementCount[Key comparable](counts map[Key]int, key Key) {
	if counts[key]--; counts[key] == 0 {
		delete(counts, key)
	}
}
