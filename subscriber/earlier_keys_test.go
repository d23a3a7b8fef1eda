package subscriber

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol/identity"
	"github.com/streamjury/streamjury/internal/protocol/wire"
	"github.com/streamjury/streamjury/internal/protocol/wire/wiretest"
)

func TestKeyThatWasReplacedTwiceVerifiesABranchOnlyIfTheSubscriptionHasHadIt(t *testing.T) {
	keys := []identity.PrivateKey{identity.GenerateKey(), identity.GenerateKey(), identity.GenerateKey(), identity.GenerateKey()}
	for _, keyIndexes := range [][]int{{1, 3}, {1, 2, 3, 3}} {
		var last *grant
		for _, index := range keyIndexes {
			next := newGrant(&apiv1.Grant{Route: &apiv1.StreamRoute{PublisherKey: keys[index].Public().Bytes(), PreviousPublisherKey: keys[index-1].Public().Bytes()}}, time.Now())
			if last != nil {
				next.inheritPublisherKeys(last)
			}
			last = next
		}
		for index, isExpected := range []bool{false, true} {
			batch := wiretest.Stream{Key: keys[index], Scope: last.stream.Scope}.StartFirstRun().SignPayloads(time.Now(), "hidden")
			header, _ := last.newEarlierKeys().VerifyBranch(wire.NewHeadProof(batch))
			require.Equal(t, isExpected, header.HasReplacedKey, "grants %v, key %d", keyIndexes, index)
		}
	}
}
