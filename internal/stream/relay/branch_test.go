package relay_test

import (
	"bytes"
	"context"
	"errors"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/identity"
	"github.com/streamjury/streamjury/internal/protocol/wire"
	"github.com/streamjury/streamjury/internal/stream/relay"
	"github.com/streamjury/streamjury/internal/testsupport/expectedfailure"
)

// newClosureFixture returns two relays whose ledger has closed the stream, after a route that they have missed.
func newClosureFixture(t *testing.T) *fixture {
	t.Parallel()
	return newFixture(t, 2, func(config *fixtureConfig) {
		config.RunFile = filepath.Join(t.TempDir(), "runs.json")
		config.GetRoute = func(context.Context, protocol.StreamID) (closed *apiv1.StreamRoute, _ error) { return closed, nil }
		config.GetStream = func(context.Context, protocol.StreamID) (*apiv1.Stream, error) {
			return &apiv1.Stream{RouteVersion: 100}, nil
		}
	})
}

// exchangeProofs shows frames to the first relay, and returns its branches.
func (f *fixture) exchangeProofs(key identity.PrivateKey, frames ...wire.Frame) [][]byte {
	return f.exchangeProofsAt(0, key, frames...)
}

func (f *fixture) exchangeProofsAt(relayIndex int, key identity.PrivateKey, frames ...wire.Frame) [][]byte {
	sender, request, answer := f.dialAs(relayIndex, key), &apiv1.ProofExchange{StreamId: testStream}, new(apiv1.ProofExchange)
	for _, frame := range frames {
		request.HeadProofs = append(request.HeadProofs, wire.NewHeadProof(frame))
	}
	sender.sendControl(wire.TypeProofExchange, request)
	sender.expectControl(wire.TypeProofExchange, answer)
	return answer.GetHeadProofs()
}

func (f *fixture) checkBranch(expected wire.Frame) error {
	if !slices.ContainsFunc(f.exchangeProofs(identity.GenerateKey()), func(proof []byte) bool { return bytes.Equal(proof, wire.NewHeadProof(expected)) }) {
		return errors.New("the relay has no branch for the hidden run")
	}
	return nil
}

func (f *fixture) waitForBranch(relayIndex int, expected wire.Frame) {
	f.waitUntil(relayIndex, func(relay.Statistics) bool {
		return slices.ContainsFunc(f.exchangeProofsAt(relayIndex, identity.GenerateKey()), func(proof []byte) bool { return bytes.Equal(proof, wire.NewHeadProof(expected)) })
	})
}

// signRuns returns a batch of each of count runs that no relay has seen.
func (f *fixture) signRuns(generationOffset wire.Generation, count int) (batches []wire.Frame) {
	for index := range wire.Generation(count) {
		run := f.getStream().StartRun(wire.Run{Generation: wire.MinGeneration + generationOffset + index, ID: 99}, wire.Position{}, true)
		batches = append(batches, signBatches(run, 1, 20)...)
	}
	return batches
}

// waitForLastBranches returns the branches with which a relay refuses a subscription.
func (f *fixture) waitForLastBranches(relayIndex int) [][]byte {
	for {
		accepted, err := f.trySubscribe(relayIndex, f.newCredentials(), &apiv1.Subscribe{})
		if err != nil {
			return requireCloseCode(f, apiv1.CloseCode_CLOSE_CODE_NOT_ASSIGNED, err).BranchProofs
		}
		f.advanceClock(2 * time.Second)
		accepted.skipToClose(apiv1.CloseCode_CLOSE_CODE_NOT_ASSIGNED)
	}
}

func TestClosedStreamShowsItsBranchesAlsoAfterRestarts(t *testing.T) {
	f := newClosureFixture(t)
	_, hidden := f.publishRun(0, 0, 1)
	f.publishRun(0, 1, 2)
	for range 3 {
		f.servers[0].SetRoutes(nil)
		require.Contains(t, f.waitForLastBranches(0), []byte(wire.NewHeadProof(hidden)))
		f.servers[0].SetRoutes(nil) // It writes the run file again.
		f.restartRelayAfter(func(relay.Config) error { return nil })
	}
}

func TestRelayThatMissedTheLastRouteShowsItsRunToItsKnownPeers(t *testing.T) {
	f := newClosureFixture(t)
	_, hidden := f.publishRun(1, 0, 1)
	f.publishRun(0, 1, 2)
	f.servers[0].SetRoutes(nil)
	f.servers[1].SetRoutes(nil)
	f.advanceClock(2 * time.Second)
	f.waitUntil(0, func(relay.Statistics) bool { return f.checkBranch(hidden) == nil })
}

func TestRelayWithoutAPeerOnTheLastRouteShowsItsRun(t *testing.T) {
	for name, isRestarted := range map[string]bool{"running": false, "restarted": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var last atomic.Pointer[apiv1.StreamRoute]
			f := newFixture(t, 2, func(config *fixtureConfig) {
				config.RunFile = filepath.Join(t.TempDir(), "runs.json")
				config.GetRoute = func(context.Context, protocol.StreamID) (closed *apiv1.StreamRoute, _ error) { return closed, nil }
				config.GetStream = func(context.Context, protocol.StreamID) (*apiv1.Stream, error) {
					return &apiv1.Stream{RouteVersion: 100, LastRoute: last.Load().CloneVT()}, nil
				}
			})
			for index, server := range f.servers {
				disjoint := f.route.CloneVT()
				disjoint.Relays = disjoint.Relays[index : index+1]
				server.SetRoutes([]*apiv1.StreamRoute{disjoint})
				last.Store(disjoint)
			}
			first, _ := f.publishRun(0, 0, 1)
			hidden := first.run.SignRunEnd(time.Now())
			first.publishStored(hidden)
			f.publishRun(1, 1, 2)
			f.servers[1].SetRoutes(nil)
			if isRestarted {
				f.restartRelayAfter(func(relay.Config) error { return nil })
			}
			f.servers[0].SetRoutes(nil)
			f.advanceClock(2 * time.Second)
			f.waitForBranch(1, hidden)
		})
	}
}

func TestStoppedPublisherAnnouncesOnlyItsOwnBranch(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1)
	f.publishRun(0, 0, 1)
	f.publishRun(0, 2, 2)
	subscriber, confirmed := f.subscribeAt(0, nil), f.signRuns(1, 1)[0]
	f.exchangeProofs(f.publisherKey, confirmed)
	f.advanceClock(5 * time.Second)
	subscriber.skipToBranch(confirmed)
	poll := f.subscribeAt(0, &apiv1.SetMode{Start: apiv1.Start_START_REPAIR_ONLY})
	require.Equal(t, [][]byte{wire.NewHeadProof(confirmed)}, poll.ack.GetBranchProofs())
	require.Equal(t, poll.ack.GetBranchProofs(), f.subscribeAt(0, startAfter(base)).ack.GetBranchProofs())
}

func TestAcknowledgementProvesTheResumedMessage(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1)
	batches := f.startPublisher(0).publishBatches(3)
	require.EqualValues(t, wire.NewHeadProof(batches[1]), f.subscribeAt(0, &apiv1.SetMode{ResumedSequence: uint64(base + 2)}).ack.GetAfterProof())
	for _, absent := range []protocol.Sequence{0, base, base + 4} {
		require.Empty(t, f.subscribeAt(0, &apiv1.SetMode{ResumedSequence: uint64(absent)}).ack.GetAfterProof())
	}
}

func TestBranchOfAReplacedKeyIsAnnouncedOnlyBelowTheHighestRun(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1)
	_, standby := f.publishRun(0, 1, 2)
	subscriber, batches := f.subscribeAt(0, nil), f.signRuns(0, 3)
	f.replacePublisherKey()
	f.exchangeProofs(identity.GenerateKey(), batches...)
	f.advanceClock(5 * time.Second)
	subscriber.skipToBranch(batches[0])
	poll := f.subscribeAt(0, &apiv1.SetMode{Start: apiv1.Start_START_REPAIR_ONLY})
	require.Len(t, poll.ack.GetBranchProofs(), 1)
	require.EqualValues(t, wire.NewHeadProof(standby), f.readState().GetHeadProof())
}

func TestReplacedKeyDisplacesNoBranchOfTheCurrentOne(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1)
	stolenKey := f.publisherKey
	f.replacePublisherKey()
	hidden := f.signRuns(100, 1)[0]
	f.publishRun(0, 101, 2)
	f.publisherKey = stolenKey
	f.exchangeProofs(identity.GenerateKey(), append(f.signRuns(0, wire.MaxBranchCount), hidden)...)
	require.NoError(t, f.checkBranch(hidden))
}

func TestBranchOfAKeyThatWasReplacedTwiceIsKept(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1)
	hidden := f.signRuns(0, 1)[0]
	f.replacePublisherKey()
	f.replacePublisherKey()
	f.publishRun(0, 1, 2)
	f.exchangeProofs(identity.GenerateKey(), hidden)
	require.NoError(t, f.checkBranch(hidden))
	f.replacePublisherKey()
	require.NoError(t, f.checkBranch(hidden))
}

func TestRelayThatMissedTwoKeysShowsItsRun(t *testing.T) {
	for name, isRestarted := range map[string]bool{"running": false, "restarted": true} {
		t.Run(name, func(t *testing.T) {
			f := newExchangeFixture(t)
			first, _ := f.publishRun(0, 0, 1)
			hidden := first.run.SignRunEnd(time.Now())
			first.publishStored(hidden)
			isolated := f.servers[0]
			f.servers = f.servers[1:]
			f.replacePublisherKey()
			f.replacePublisherKey()
			f.servers = slices.Insert(f.servers, 0, isolated)
			f.publishRun(1, 1, 2)
			if isRestarted {
				f.restartRelayAfter(func(relay.Config) error { return nil })
			}
			f.updateRoute(func(route *apiv1.StreamRoute) { route.RouteVersion += 2 })
			f.waitForBranch(1, hidden)
		})
	}
}

func TestEarlierKeyDisplacesNoBranchOfThePreviousOne(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1)
	stolenKey := f.publisherKey
	f.replacePublisherKey()
	hidden := f.signRuns(100, 1)[0]
	f.replacePublisherKey()
	f.publisherKey = stolenKey
	f.exchangeProofs(identity.GenerateKey(), append(f.signRuns(0, wire.MaxBranchCount), hidden)...)
	require.NoError(t, f.checkBranch(hidden))
}

func TestReplayOfForwardedRunsDisplacesNoBranch(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1)
	hidden := f.signRuns(0, 1)[0]
	publisher, _ := f.publishRun(0, 1, 2)
	var replayed []wire.Frame
	for range wire.MaxBranchCount + 2 { // The log's latest frame names the last two.
		publisher.run = publisher.run.StartNextRun(false)
		replayed = append(replayed, publisher.publishBatches(1)...)
	}
	f.exchangeProofs(identity.GenerateKey(), replayed...)
	f.exchangeProofs(identity.GenerateKey(), hidden)
	require.NoError(t, f.checkBranch(hidden))
}

func TestReplayOfUnknownRunsDisplacesNoBranch(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1)
	hidden := f.signRuns(0, 1)[0]
	f.publishRun(0, 100, 2)
	f.exchangeProofs(identity.GenerateKey(), append(f.signRuns(1, wire.MaxBranchCount), hidden)...)
	expectedfailure.Require(t, "lasting-partition-hides-second-run", f.checkBranch(hidden), "no branch for the hidden run")
}
