package relay_test

import (
	"bytes"
	"context"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/identity"
	"github.com/streamjury/streamjury/internal/protocol/wire"
	"github.com/streamjury/streamjury/internal/stream/relay"
)

// newExchangeFixture returns three relays. The ledger answers each that has left with the first route.
func newExchangeFixture(t *testing.T) *fixture {
	t.Parallel()
	var route atomic.Pointer[apiv1.StreamRoute]
	f := newFixture(t, 3, func(config *fixtureConfig) {
		config.RunFile = filepath.Join(t.TempDir(), "runs.json")
		config.GetRoute = func(context.Context, protocol.StreamID) (*apiv1.StreamRoute, error) { return route.Load(), nil }
	})
	route.Store(f.route)
	return f
}

// publishRun gives one relay a run with one batch, and returns the batch.
func (f *fixture) publishRun(relayIndex int, generationOffset wire.Generation, id wire.RunID) (*publisherClient, wire.Frame) {
	publisher, _ := f.attachRun(relayIndex, f.getStream().StartRun(wire.Run{Generation: wire.MinGeneration + generationOffset, ID: id}, wire.Position{}, true))
	return publisher, publisher.publishBatches(1)[0]
}

func (c *client) skipToBranch(expected wire.Frame) {
	c.f.Helper()
	for status := new(apiv1.Status); !bytes.Equal(status.GetBranchProof(), wire.NewHeadProof(expected)); {
		frame, err := c.ReadFrame()
		require.NoError(c.f, err)
		if frame.Type() == wire.TypeStatus {
			require.NoError(c.f, frame.DecodeControl(status))
		}
	}
}

func TestSubscribersLearnOfARunThatAnEarlierRouteAcknowledged(t *testing.T) {
	for name, changeRoute := range map[string]func(*fixture){
		"departure":    func(f *fixture) { f.servers[0].SetRoutes(nil); f.advanceClock(time.Minute) },
		"missed route": func(f *fixture) { f.updateRoute(func(route *apiv1.StreamRoute) { route.RouteVersion += 2 }) },
		"substitution of a stopped peer": func(f *fixture) {
			require.NoError(f, f.servers[2].Close())
			f.updateRoute(func(route *apiv1.StreamRoute) { route.RouteVersion, route.Relays[2].RelayId = route.RouteVersion+1, 4 })
		},
		"growth": func(f *fixture) {
			for count := range 3 {
				route := f.route.CloneVT()
				route.RouteVersion, route.Relays = uint64(count+1), route.Relays[:count+1]
				f.servers[0].SetRoutes([]*apiv1.StreamRoute{route})
			}
		},
		"departure while stopped": func(f *fixture) {
			stored, err := os.ReadFile(f.configs[0].RunFile)
			require.NoError(f, err)
			f.restartRelay(stored)
			f.servers[0].SetRoutes(nil)
		},
		"higher run arrives before the route": func(f *fixture) {
			f.publishRun(0, 1, 2)
			f.updateRoute(func(route *apiv1.StreamRoute) { route.RouteVersion += 2 })
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newExchangeFixture(t)
			first, _ := f.publishRun(0, 0, 1)
			f.publishRun(1, 1, 2)
			subscriber := f.subscribeAt(1, nil)
			end := first.run.SignRunEnd(time.Now())
			first.publishStored(end)
			changeRoute(f)
			subscriber.skipToBranch(end)
			f.subscribeAt(1, startAfter(protocol.Sequence(subscriber.ack.GetHead()))).skipToBranch(end)
		})
	}
}

func TestHigherRunOfAnEarlierRouteSupersedesAndRevealsTheLowerOne(t *testing.T) {
	f := newExchangeFixture(t)
	lower, hidden := f.publishRun(1, 0, 1)
	lower.waitForAck(func(ack *apiv1.StreamAck) bool { return ack.GetHead() == uint64(base+1) })
	_, higher := f.publishRun(0, 1, 2)
	f.publishRun(2, 1, 2)
	lowerSubscriber, higherSubscriber := f.subscribeAt(1, nil), f.subscribeAt(2, nil)
	f.servers[0].SetRoutes(nil)
	f.advanceClock(2 * time.Second)
	higherSubscriber.skipToBranch(hidden)
	lowerSubscriber.skipToBranch(higher)
	require.EqualValues(t, base+1, lower.publishFrames(signBatches(lower.run, 1, 20)...).GetHead())
	lower.waitForAck(func(ack *apiv1.StreamAck) bool { return bytes.Equal(ack.GetHeadProof(), wire.NewHeadProof(higher)) })
	require.EqualValues(t, base+1, lower.lastAck.GetHead())
}

func TestForgedOrMinorityProofSupersedesNoRun(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1)
	_, batch := f.publishRun(0, 0, 1)
	forger, generation := f.getStream(), wire.MinGeneration+1
	forger.Key = identity.GenerateKey()
	forged := signBatches(forger.StartRun(wire.Run{Generation: generation, ID: 2}, wire.Position{}, true), 1, 20)[0]
	minority := signBatches(f.getStream().StartRun(wire.Run{Generation: generation, ID: wire.RunID(2).GetMinorityID()}, wire.Position{}, true), 1, 20)[0]
	sender, answer := f.dialAs(0, identity.GenerateKey()), new(apiv1.ProofExchange)
	sender.sendControl(wire.TypeProofExchange, &apiv1.ProofExchange{
		StreamId: testStream, HeadProofs: [][]byte{nil, {1}, wire.NewHeadProof(batch), wire.NewHeadProof(forged), wire.NewHeadProof(minority)},
	})
	sender.expectControl(wire.TypeProofExchange, answer)
	require.Equal(t, [][]byte{wire.NewHeadProof(minority)}, answer.GetHeadProofs())
	require.EqualValues(t, wire.NewHeadProof(batch), f.readState().GetHeadProof())
}

func TestRestartedRelayAnnouncesItsBranchesAgain(t *testing.T) {
	f := newExchangeFixture(t)
	_, hidden := f.publishRun(1, 0, 1)
	f.publishRun(0, 1, 2)
	sender := f.dialAs(0, f.relayKeys[1])
	sender.sendControl(wire.TypeProofExchange, &apiv1.ProofExchange{StreamId: testStream, HeadProofs: [][]byte{wire.NewHeadProof(hidden)}})
	sender.expectFrame(wire.TypeProofExchange)
	f.restartRelayAfter(func(relay.Config) error { return nil })
	f.updateRoute(func(*apiv1.StreamRoute) {})
	f.subscribeAt(0, startAfter(0)).skipToBranch(hidden)
}
