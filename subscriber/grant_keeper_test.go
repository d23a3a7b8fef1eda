package subscriber

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/stream/relayclient"
	"github.com/streamjury/streamjury/internal/stream/subscribercore"
)

func TestRelayCannotProvokeAnotherTicket(t *testing.T) {
	f := newFixture(t)
	f.message.Route = f.message.GetRoute().CloneVT()
	f.message.Route.Relays = []*apiv1.RelayEndpoint{{}}
	applyGrant := func(elapsed time.Duration, slot uint64) *apiv1.Grant {
		message := f.message.CloneVT()
		message.TimeMs += elapsed.Milliseconds()
		message.RenewAtMs = message.TimeMs + time.Hour.Milliseconds()
		message.Ticket.Slot, message.Ticket.ExpiresAtMs = slot, message.RenewAtMs+time.Hour.Milliseconds()
		message.LimitedTickets = []*apiv1.Ticket{{BatchLimit: 48}}
		f.applyGrant(message.CloneVT(), nil)
		return message
	}
	requireShown := func(expected *apiv1.Ticket) {
		t.Helper()
		f.mutex.Lock()
		defer f.mutex.Unlock()
		f.handleFaultLocked(&link{err: &relayclient.CloseError{Code: apiv1.CloseCode_CLOSE_CODE_TICKET_EXPIRED}}, subscribercore.FaultDisconnected)
		require.True(t, expected.EqualVT(f.ticket), "ticket is %v, expected %v", f.ticket, expected)
	}
	limited := applyGrant(0, 0).GetLimitedTickets()[0]
	requireShown(limited)
	applyGrant(time.Minute, 0)
	requireShown(limited)
	requireShown(applyGrant(time.Hour, 0).GetTicket())
	requireShown(applyGrant(time.Hour+time.Minute, 1).GetTicket())
	f.applyGrant(nil, errors.New("issuer is unreachable"))
	requireShown(f.message.GetLongTicket())
}
