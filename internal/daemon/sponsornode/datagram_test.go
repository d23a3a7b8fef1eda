package sponsornode_test

import (
	"context"
	"errors"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/streamjury/streamjury/internal/protocol/identity"
	"github.com/streamjury/streamjury/internal/stream/issuerclient"
)

func TestEachTransportAloneJoinsRenewsReleasesAndDenies(t *testing.T) {
	n := startSponsorNetwork(t)
	for _, allowed := range []string{"udp", "tcp"} {
		newSession := func(pinnedKey identity.PrivateKey) *issuerclient.Session {
			pool := issuerclient.NewPool(func(ctx context.Context, network, address string) (net.Conn, error) {
				if network != allowed {
					return nil, errors.ErrUnsupported
				}
				return new(net.Dialer).DialContext(ctx, network, address)
			})
			t.Cleanup(pool.Close)
			return pool.NewSession(n.addresses[0], pinnedKey.Public(), "quotes", identity.GenerateKey())
		}
		for _, pinnedKey := range []identity.PrivateKey{n.sponsor.Key, n.sponsor.ServiceKey} {
			session := newSession(pinnedKey)
			joined, renewed := n.requireGrant(session, n.newToken(time.Hour, 0)), n.requireGrant(session, n.newToken(time.Hour, 0))
			require.NotEmpty(t, joined.LimitedTickets, allowed)
			require.Empty(t, renewed.LimitedTickets, allowed)
		}
		leaving := newSession(n.sponsor.Key)
		n.requireGrant(leaving, n.newToken(time.Hour, 0))
		require.NoError(t, leaving.ReleaseTicket(n.NewContext()), allowed)

		_, err := newSession(n.sponsor.Key).RequestGrant(n.NewContext(), "forged")
		require.ErrorIs(t, err, issuerclient.ErrDenied, allowed)

		outdated := newSession(n.sponsor.Key)
		outdated.SetSource(nil, n.serial+1)
		_, err = outdated.RequestGrant(n.NewContext(), n.newToken(time.Hour, 0))
		require.Error(t, err, "%s with a replaced endorsement", allowed)
	}
}
