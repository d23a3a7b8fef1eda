package auditnode

import (
	"math"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol/identity"
	"github.com/streamjury/streamjury/internal/protocol/ticket"
)

func TestSentinelRenewsAShortTicketAsASubscriberDoes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		serviceKey, start := identity.GenerateKey(), time.Now()
		stream := ticket.Stream{ID: 1, ServiceKeys: []identity.PublicKey{serviceKey.Public()}}
		held := &credential{key: identity.GenerateKey(), batchCount: math.MaxUint32, lifetime: time.Minute, tickets: []*apiv1.Ticket{{ExpiresAtMs: 1}}}
		renewer := newTicketRenewer(held, stream, serviceKey, 10*time.Minute)
		requireTicket := func(shown *apiv1.Ticket, expectedLimit uint32, expectedExpiry time.Duration) {
			_, err := stream.Authenticate(shown)
			require.NoError(t, err)
			require.Equal(t, expectedLimit, shown.BatchLimit)
			require.Equal(t, start.Add(expectedExpiry).UnixMilli(), shown.ExpiresAtMs)
		}
		requireTicket(renewer.signChain(start)[0], 48, time.Minute)
		requireTicket(renewer.signRenewal(<-renewer.renewals), 0, 105*time.Second)
	})
}
