package auditnode

import (
	"testing"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
)

func TestUsedTicketServesAgainOnlyIfAnHonestRelayAcceptsItForAWholeSample(t *testing.T) {
	const epochLength = 600 * time.Second
	now := time.UnixMilli(1_000_000)
	isReused := func(lifetime time.Duration, serviceKey string) bool {
		used, err := lru.New[*credential, struct{}](1)
		require.NoError(t, err)
		source := &ticketSource{auditor: &auditor{epochLength: epochLength}, used: used}
		source.returnCredential(&credential{use: credentialUse{serviceKey: serviceKey}, ticket: &apiv1.Ticket{ExpiresAtMs: now.Add(lifetime).UnixMilli()}})
		unsigned := &credential{use: credentialUse{serviceKey: "current"}}
		source.reuseTicket(now, unsigned)
		return unsigned.ticket != nil
	}
	require.True(t, isReused(2*epochLength, "current"))
	require.False(t, isReused(epochLength/2, "current"))
	require.False(t, isReused(2*epochLength, "replaced"))
}
