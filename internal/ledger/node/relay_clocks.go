package node

import (
	"net/http"
	"strconv"

	"github.com/streamjury/streamjury/internal/ledger/member"
	"github.com/streamjury/streamjury/internal/ledger/rpc"
	"github.com/streamjury/streamjury/internal/ledger/state"
	"github.com/streamjury/streamjury/internal/protocol"
)

// relayClockQueueLength holds the keepalives that arrive during one step of the round runner. A dropped one is repeated.
const relayClockQueueLength = 1024

// observeRelayClock passes the clock of a calling relay to the round runner while it awaits clocks.
func (s *service) observeRelayClock(request *http.Request) {
	if !s.rounds.status.Load().AwaitsClocks {
		return
	}
	clockMs, parseErr := strconv.ParseInt(request.Header.Get(rpc.ClockHeader), 10, 64)
	nodeKey, keyErr := getCaller(request.Context()).getKey()
	if parseErr != nil || keyErr != nil {
		return
	}
	reading := member.RelayClock{Clock: protocol.Timestamp(clockMs)}
	s.ledger.read(func(ledger *state.State) {
		reading.RelayID = ledger.GetRelayIDByNodeKey(nodeKey)
		reading.Stake = protocol.Amount(ledger.GetRelay(reading.RelayID).GetStake())
	})
	if reading.Stake > 0 {
		select {
		case s.rounds.relayClocks <- reading:
		default:
		}
	}
}
