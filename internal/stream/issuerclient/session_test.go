package issuerclient

import (
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
)

func TestClosureInTheRoundOfTheJoinMayPrecedeIt(t *testing.T) {
	const sealTimeMs, joinTimeMs = 10_000, 11_000
	newGrant := func(closedAtMs, seenAtMs int64) *apiv1.Grant {
		return &apiv1.Grant{Route: &apiv1.StreamRoute{ClosedAtMs: closedAtMs}, ClosureSeenAtMs: seenAtMs}
	}
	current, stale := &joinTime{timeMs: joinTimeMs}, &joinTime{timeMs: joinTimeMs, isStale: true}
	require.True(t, current.mayFollowClosure(newGrant(sealTimeMs, 0)), "the issuer saw it late")
	require.True(t, current.mayFollowClosure(newGrant(sealTimeMs, joinTimeMs-1)))
	require.False(t, current.mayFollowClosure(newGrant(sealTimeMs, joinTimeMs+1)))
	require.True(t, stale.mayFollowClosure(newGrant(sealTimeMs, joinTimeMs+1)))
	require.False(t, stale.mayFollowClosure(newGrant(joinTimeMs+1, 0)), "a later round")
	require.False(t, stale.mayFollowClosure(newGrant(0, 0)), "the rules date no closure")
}
