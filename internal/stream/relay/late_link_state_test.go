package relay

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol/identity"
	"github.com/streamjury/streamjury/internal/protocol/wire"
	"github.com/streamjury/streamjury/internal/protocol/wire/wiretest"
	"github.com/streamjury/streamjury/internal/stream/relaycore"
)

// Copies from a peer could slow the relay's own link to below the rate that it owes.
func TestLinkThatWorksAtTheDeclaredRateNeedsNoPeer(t *testing.T) {
	t.Parallel()
	for declaredRate, expectedIsLate := range map[uint32]bool{0: true, 1: false, 2: false, 3: true} {
		assigned := &route{StreamRoute: &apiv1.StreamRoute{DeadlineMs: 5000, DeclaredMessagesPerS: declaredRate}}
		run, start := wiretest.Stream{Key: identity.GenerateKey(), ID: 1}.StartFirstRun(), time.Now()
		var state lateLinkState
		for index := range time.Duration(100) { // The publisher sends 4 messages a second, and the link carries 2.
			header, err := run.SignMessages(start.Add(index*time.Second/4), wire.Message{}).DecodeHeader()
			require.NoError(t, err)
			state.recordPublisherFrame(assigned, header, relaycore.Accepted, start.Add(index*time.Second/2))
		}
		require.Equal(t, expectedIsLate, state.isLogLate, "declared rate %d", declaredRate)
	}
}
