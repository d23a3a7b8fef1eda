package relay_test

import (
	"testing"
	"time"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/identity"
	"github.com/streamjury/streamjury/internal/protocol/revocation"
	"github.com/streamjury/streamjury/internal/protocol/ticket"
)

func TestAccessEndsOnAConnectionWithoutTraffic(t *testing.T) {
	t.Parallel()
	const lifetime, account = 24 * time.Hour, "account"
	var secret revocation.Secret
	replaceServiceKey := func(f *fixture) {
		f.updateRoute(func(route *apiv1.StreamRoute) {
			route.PreviousServiceKey, route.ServiceKey = route.ServiceKey, identity.GenerateKey().Public().Bytes()
		})
	}
	for name, test := range map[string]struct {
		prepare, endAccess func(*fixture)
		expected           apiv1.CloseCode
	}{
		"expiry":                     {nil, func(f *fixture) { f.advanceClock(lifetime) }, apiv1.CloseCode_CLOSE_CODE_TICKET_EXPIRED},
		"expiry of the previous key": {replaceServiceKey, func(f *fixture) { f.advanceClock(4 * testEpochLength) }, apiv1.CloseCode_CLOSE_CODE_TICKET_EXPIRED},
		"second replacement":         {replaceServiceKey, replaceServiceKey, apiv1.CloseCode_CLOSE_CODE_TICKET_EXPIRED},
		"revocation": {nil, func(f *fixture) {
			now := protocol.NewTimestamp(f.getTime())
			revoked := revocation.NewRevocation(account, revocation.AccountSecret{}, []revocation.Secret{secret}, now, now.Add(lifetime))
			f.servers[0].SetRevocations(map[protocol.SponsorID]*apiv1.Sponsor{1: {Revocations: []*apiv1.Revocation{revoked}}})
		}, apiv1.CloseCode_CLOSE_CODE_UNAUTHORIZED},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f, key := newFixture(t, 1), identity.GenerateKey()
			now := protocol.NewTimestamp(f.getTime())
			terms := ticket.Terms{Subscriber: key.Public(), IsUnlimited: true, Expiry: now.Add(lifetime), RevocationTag: new(revocation.Tagger).ComputeTag(secret, account, key.Public(), now)}
			subscriber := f.subscribeAs(0, credentials{key: key, ticket: ticket.NewStream(testNetwork, f.route).IssueChain(f.serviceKey, terms)[0]}, nil)
			if test.prepare != nil {
				test.prepare(f)
			}
			time.Sleep(1500 * time.Millisecond) // The check that follows the connection's last frame has no visible effect.
			test.endAccess(f)
			subscriber.expectClose(test.expected)
		})
	}
}
