package relay_test

import (
	"bytes"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol/identity"
	"github.com/streamjury/streamjury/internal/protocol/wire"
	"github.com/streamjury/streamjury/internal/stream/relay"
)

func (f *fixture) getHead(frame wire.Frame) wire.Position {
	header, err := frame.DecodeHeader()
	require.NoError(f, err)
	return header.GetHead()
}

// claimStream starts a standby on the first relay, with a heartbeat.
func (f *fixture) claimStream(previous wire.Position) *publisherClient {
	return f.startRun(0, f.getStream().StartRun(wire.Run{Generation: wire.MinGeneration + 2, ID: 2}, previous, true))
}

func (p *publisherClient) sendAcknowledgedClaim() {
	p.sendControl(wire.TypeAttach, &apiv1.Attach{AcknowledgedClaimStreamIds: []uint32{testStream}})
	p.requestAck()
}

func TestRunThatPrecedesAnAcknowledgedClaimIsNoBranch(t *testing.T) {
	f := newExchangeFixture(t)
	first := f.startPublisher(0)
	batches := first.publishBatches(3)
	standby := f.claimStream(f.getHead(batches[0]))
	standby.publishBatches(1)
	require.NoError(t, f.checkBranch(batches[2]))
	standby.sendAcknowledgedClaim()
	require.Empty(t, f.exchangeProofs(identity.GenerateKey(), batches...))

	hidden := first.run.SignMessages(time.Now(), wire.Message{})
	f.exchangeProofs(identity.GenerateKey(), hidden)
	require.NoError(t, f.checkBranch(hidden))
}

func TestRestartAnnouncesNoRunThatPrecedesAnAcknowledgedClaim(t *testing.T) {
	f := newExchangeFixture(t)
	standby := f.claimStream(f.getHead(f.startPublisher(0).publishBatches(2)[0]))
	standby.publishBatches(1)
	standby.sendAcknowledgedClaim()
	f.waitUntil(0, func(relay.Statistics) bool {
		stored, err := os.ReadFile(f.configs[0].RunFile)
		return err == nil && !bytes.Contains(stored, []byte(`"branches"`))
	})
}

func TestAcknowledgedClaimKeepsABranchThatTheNewRunDoesNotCover(t *testing.T) {
	for name, takeOver := range map[string]func(f *fixture, first *publisherClient, previous wire.Position){
		"run without a message": func(f *fixture, _ *publisherClient, previous wire.Position) {
			f.claimStream(previous).sendAcknowledgedClaim()
		},
		"run that follows a third run": func(f *fixture, _ *publisherClient, _ wire.Position) {
			standby := f.claimStream(f.getHead(f.signRuns(1, 1)[0]))
			standby.publishBatches(1)
			standby.sendAcknowledgedClaim()
		},
		"statement of another link": func(f *fixture, first *publisherClient, previous wire.Position) {
			f.claimStream(previous).publishBatches(1)
			first.sendAcknowledgedClaim()
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newFixture(t, 1)
			first := f.startPublisher(0)
			batches := first.publishBatches(2)
			takeOver(f, first, f.getHead(batches[0]))
			require.NoError(t, f.checkBranch(batches[1]))
		})
	}
}

func TestLaggingRelayKeepsNoBranchBelowThePreviousMessage(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1)
	first := f.startPublisher(0)
	first.publishBatches(1)
	f.claimStream(f.getHead(signBatches(first.run, 1, 20)[0]))
	require.Empty(t, f.exchangeProofs(identity.GenerateKey()))
}
