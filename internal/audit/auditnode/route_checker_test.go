package auditnode

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/rules"
)

// listAccusedRelays requests two checks of each of relayCount relays.
func listAccusedRelays(t *testing.T, relayCount protocol.RelayID, getDialError func(protocol.RelayID, time.Duration) error) (accused []protocol.RelayID) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		requests, accusations, startedAt := make(chan protocol.RelayID, 2*relayCount), make(chan protocol.RelayID, 2*relayCount), time.Now()
		for index := range 2 * relayCount {
			requests <- index % relayCount
		}
		serveRouteChecks(ctx, requests, time.Minute,
			func(relay protocol.RelayID) error { return getDialError(relay, time.Since(startedAt)) }, func(relay protocol.RelayID) { accusations <- relay })
		for len(accusations) > 0 {
			accused = append(accused, <-accusations)
		}
	})
	return accused
}

func TestIssuerAccusesOnlyALastingMissingRoute(t *testing.T) {
	require.Equal(t, []protocol.RelayID{3}, listAccusedRelays(t, 4, func(relay protocol.RelayID, elapsed time.Duration) error {
		if relay == 2 && elapsed > 5*time.Second {
			return nil
		}
		return []error{nil, errUnreachable, errNoRoute, errNoRoute}[relay]
	}))
}

func TestIssuerWithoutRoutesAccusesFewRelays(t *testing.T) {
	require.Len(t, listAccusedRelays(t, 50, func(protocol.RelayID, time.Duration) error { return errNoRoute }), rules.WindowEpochs)
}
