package relay_test

import (
	"errors"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol/identity"
	"github.com/streamjury/streamjury/internal/protocol/wire"
	"github.com/streamjury/streamjury/internal/stream/relay"
	"github.com/streamjury/streamjury/internal/stream/relayclient"
	"github.com/streamjury/streamjury/internal/testsupport/expectedfailure"
)

func newStoringFixture(t *testing.T) *fixture {
	t.Parallel()
	path := filepath.Join(t.TempDir(), "runs.json")
	return newFixture(t, 1, func(config *fixtureConfig) { config.RunFile, config.RunDigestPath = path, path+".digest" })
}

// restartRelay replaces the only relay by one whose predecessor wrote runFile last, and that has no stream yet.
func (f *fixture) restartRelay(runFile []byte) {
	f.restartRelayAfter(func(config relay.Config) error {
		return relay.WriteWithRunDigest(config.RunDigestPath, runFile, func() error { return os.WriteFile(config.RunFile, runFile, 0o600) })
	})
}

func (f *fixture) restartRelayAfter(changeHost func(relay.Config) error) {
	require.NoError(f, f.servers[0].Close())
	config := f.configs[0]
	require.NoError(f, changeHost(config.Config))
	endpoints, err := relay.Listen(config.listener)
	require.NoError(f, err)
	config.Listener = endpoints
	server, err := relay.Start(config.Config)
	require.NoError(f, err)
	f.Cleanup(func() { require.NoError(f, server.Close()) })
	f.servers[0], f.route = server, f.route.CloneVT()
	f.route.Relays[0].Address = endpoints.Addr().String()
}

// crashRelay restarts the only relay with what its disk has now.
func (f *fixture) crashRelay() {
	stored, err := os.ReadFile(f.configs[0].RunFile)
	require.NoError(f, err)
	f.restartRelay(stored)
	f.updateRoute(func(*apiv1.StreamRoute) {})
}

// publishStored returns once the relay has acknowledged frame.
func (p *publisherClient) publishStored(frame wire.Frame) {
	p.publishFrames(frame)
	p.waitForAck(func(ack *apiv1.StreamAck) bool { return string(ack.GetHeadProof()) == string(wire.NewHeadProof(frame)) })
}

func (f *fixture) readState() *apiv1.StreamAck {
	publisher, _ := f.attachRun(0, nil)
	publisher.waitForAck(func(ack *apiv1.StreamAck) bool { return ack != nil })
	return publisher.lastAck
}

func (f *fixture) closeStream() relayclient.CloseError {
	subscriber := f.subscribeAt(0, nil)
	f.servers[0].SetRoutes(nil)
	f.advanceClock(time.Minute)
	for {
		if _, err := subscriber.ReadFrame(); err != nil {
			return requireCloseCode(f, apiv1.CloseCode_CLOSE_CODE_NOT_ASSIGNED, err)
		}
	}
}

func TestRestartedRelayConfirmsNoSupersededRun(t *testing.T) {
	f := newStoringFixture(t)
	superseded := f.getStream().StartFirstRun()
	standby, _ := f.attachRun(0, f.getStream().StartRun(wire.Run{Generation: wire.MinGeneration + 1, ID: 2}, wire.Position{}, true))
	claim := standby.run.SignClaim(time.Now())
	standby.publishStored(claim)
	f.crashRelay()

	publisher, _ := f.attachRun(0, superseded)
	ack := publisher.publishFrames(signBatches(superseded, 1, 20)...)
	require.Zero(t, ack.GetHead())
	require.EqualValues(t, wire.NewHeadProof(claim), ack.GetHeadProof())
	require.False(t, ack.GetWitness(), "the standby's batches are forgotten")
	require.True(t, f.closeStream().IsHeadUncertain)
}

func TestRelayThatHasLeftShowsItsHighestRun(t *testing.T) {
	f := newStoringFixture(t)
	publisher := f.startPublisher(0)
	end := publisher.run.SignRunEnd(time.Now())
	publisher.publishStored(end)
	f.closeStream()
	_, ack := f.attachRun(0, nil)
	require.Equal(t, apiv1.CloseCode_CLOSE_CODE_NOT_ASSIGNED, ack.GetRefusal())
	require.EqualValues(t, wire.NewHeadProof(end), ack.GetHeadProof())
}

func TestRestartAfterARunEndForgetsNothing(t *testing.T) {
	f := newStoringFixture(t)
	publisher := f.startPublisher(0)
	publisher.publishBatches(2)
	end := publisher.run.SignRunEnd(time.Now())
	publisher.publishStored(end)
	f.crashRelay()

	require.True(t, f.readState().GetWitness())
	closed := f.closeStream()
	require.Equal(t, wire.NewHeadProof(end), closed.HeadProof)
	require.False(t, closed.IsHeadUncertain)
}

func TestRestoredHeadIsMarkedUntilAPublisherSendsAFrame(t *testing.T) {
	f := newStoringFixture(t)
	publisher := f.startPublisher(0)
	publisher.publishStored(publisher.run.SignRunEnd(time.Now()))
	f.crashRelay()
	require.True(t, f.subscribeAt(0, nil).ack.GetHeadRestored())

	successor, _ := f.attachRun(0, publisher.run.StartNextRun(false))
	successor.publishStored(successor.run.SignClaim(time.Now()))
	require.False(t, f.subscribeAt(0, nil).ack.GetHeadRestored())
}

func TestHeadIsMarkedFromADepartureUntilAPublisherSendsAFrame(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1)
	publisher := f.startPublisher(0)
	publisher.publishFrames(publisher.run.SignRunEnd(time.Now()))
	require.False(t, f.subscribeAt(0, nil).ack.GetHeadRestored())
	f.closeStream()
	require.True(t, f.subscribeAt(0, startLatest).ack.GetHeadRestored(), "after the departure")
	f.updateRoute(func(*apiv1.StreamRoute) {})
	require.True(t, f.subscribeAt(0, nil).ack.GetHeadRestored(), "after the return")
	f.startRun(0, publisher.run.StartNextRun(false))
	require.False(t, f.subscribeAt(0, nil).ack.GetHeadRestored())
}

func TestHeadIsMarkedAtARelayThatHasHeardOnlyAPeer(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 2)
	publisher := f.startPublisher(1)
	publisher.publishBatches(1)
	keepPublisherAlive(publisher)
	f.subscribeAt(0, nil)
	f.advanceClockUntil(0, func(s relay.Statistics) bool { return s.ReceivedCount == 1 })
	require.True(t, f.subscribeAt(0, nil).ack.GetHeadRestored())
}

func TestHeadIsMarkedUntilThePublisherHasResentItsBatches(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1)
	publisher, _ := f.attachRun(0, f.getStream().StartFirstRun())
	publisher.publishBatches(2)
	require.True(t, f.subscribeAt(0, nil).ack.GetHeadRestored())
	publisher.publishFrames(publisher.run.SignHeartbeat(time.Now()))
	publisher.publishBatches(1)
	require.False(t, f.subscribeAt(0, nil).ack.GetHeadRestored())
}

func TestRelayWithAStalledDiskFollowsARunAndConfirmsItOnceStored(t *testing.T) {
	t.Parallel()
	requireConfirmationAfterStall(t, func(*fixture) {})
}

func TestRelayConfirmsTheRunOfAStreamAssignedDuringADiskStall(t *testing.T) {
	t.Parallel()
	requireConfirmationAfterStall(t, func(f *fixture) {
		publisher, _ := f.attachRun(0, f.getStream().StartFirstRun())
		publisher.publishFrames(signBatches(publisher.run, 1, 20)...)
		publisher.waitForAck(func(ack *apiv1.StreamAck) bool { return ack.GetGapEnd() != 0 })
		f.updateRoute(func(route *apiv1.StreamRoute) { route.Name += "-replaced" })
	})
}

func requireConfirmationAfterStall(t *testing.T, runDuringStall func(*fixture)) {
	path, isReleased := filepath.Join(t.TempDir(), "runs.json"), make(chan struct{})
	f := newFixture(t, 1, func(config *fixtureConfig) { config.RunFile = path; config.DelayRunFileWrites(isReleased) })
	releaseDisk := sync.OnceFunc(func() { close(isReleased) })
	t.Cleanup(releaseDisk)
	runDuringStall(f)
	publisher, _ := f.attachRun(0, f.getStream().StartFirstRun())
	batches := signBatches(publisher.run, 2, 20)
	publisher.publishFrames(batches...)
	publisher.waitForAck(func(ack *apiv1.StreamAck) bool { return ack.GetHead() == uint64(base+2) })
	require.EqualValues(t, base+2, publisher.lastAck.GetGapEnd())

	releaseDisk()
	publisher.waitForAck(func(ack *apiv1.StreamAck) bool { return ack.GetGapEnd() == 0 })
}

func TestHeadIsUncertainUntilThePublisherHasResentItsBatches(t *testing.T) {
	for _, isResent := range []bool{false, true} {
		f := newFixture(t, 1)
		publisher, _ := f.attachRun(0, f.getStream().StartFirstRun())
		if publisher.publishBatches(1); isResent {
			publisher.publishFrames(publisher.run.SignHeartbeat(time.Now()))
		}
		require.Equal(t, !isResent, f.closeStream().IsHeadUncertain)
	}
}

func TestHeadStaysFinalUntilTheRouteHasTooFewRelays(t *testing.T) {
	for vacancyCount, isUncertain := range []bool{false, false, true} {
		f := newFixture(t, 5)
		f.startPublisher(0)
		f.updateRoute(func(route *apiv1.StreamRoute) {
			route.Relays[4].NodeKey = identity.GenerateKey().Public().Bytes()
			for index := range vacancyCount {
				route.Relays[index+1] = new(apiv1.RelayEndpoint)
			}
		})
		closed := f.closeStream()
		require.Equal(t, isUncertain, closed.IsHeadUncertain)
		require.EqualValues(t, 5, closed.MaxRelayCount)
	}
}

func TestMaxRelayCountFallsOnlyToThePublishersCount(t *testing.T) {
	for statedCount, expectedCount := range map[uint8]int{0: 5, 2: 3, 3: 3, 5: 5, 7: 7} {
		for _, signStatement := range []func(*wire.Signer, time.Time) wire.Frame{(*wire.Signer).SignHeartbeat, (*wire.Signer).SignRunEnd} {
			f := newFixture(t, 5)
			publisher := f.startPublisher(0)
			f.updateRoute(func(route *apiv1.StreamRoute) { route.Relays = route.Relays[:3] })
			publisher.run.SetRelayCount(statedCount)
			publisher.publishFrames(signStatement(publisher.run.Signer, time.Now()))
			closed := f.closeStream()
			require.EqualValues(t, expectedCount, closed.MaxRelayCount, "stated count %d", statedCount)
			require.Equal(t, expectedCount > 3, closed.IsHeadUncertain, "stated count %d", statedCount)
		}
	}
}

func TestOnlyARelayWithARunFileIsAWitnessOfANewStream(t *testing.T) {
	const emptyFile = `{"format_version": 1, "streams": {}}`
	for name, test := range map[string]struct {
		runFile      string
		routeVersion uint64
		isWitness    bool
	}{
		"new stream":                  {emptyFile, 2, true},
		"replaced relays":             {emptyFile, 3, false},
		"damaged file":                {"{", 2, false},
		"later format":                {`{"format_version": 2, "streams": {}}`, 2, false},
		"stored without a run":        {`{"format_version": 1, "streams": {"7": {"max_relay_count": 1, "witness": true, "route_version": 9}}}`, 9, true},
		"route changed while stopped": {`{"format_version": 1, "streams": {"7": {"max_relay_count": 1, "witness": true, "route_version": 9}}}`, 10, false},
	} {
		t.Run(name, func(t *testing.T) {
			f := newStoringFixture(t)
			f.restartRelay([]byte(test.runFile))
			f.updateRoute(func(route *apiv1.StreamRoute) { route.RouteVersion = test.routeVersion })
			require.Equal(t, test.isWitness, f.readState().GetWitness())
		})
	}
}

func TestVersion1RunFileOpens(t *testing.T) {
	f := newStoringFixture(t)
	stored, err := os.ReadFile("testdata/runs-v1.json")
	require.NoError(t, err)
	f.restartRelay(stored)
	f.publisherKey = identity.NewKeyFromSeed([32]byte{1})
	f.updateRoute(func(route *apiv1.StreamRoute) { route.PublisherKey = f.publisherKey.Public().Bytes() })
	state := f.readState()
	require.EqualValues(t, base+2, state.GetHead())
	require.True(t, state.GetWitness())
	require.False(t, f.closeStream().IsHeadUncertain)
}

func TestRelayAcknowledgesWhenItsRunFileIsUnwritable(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1, func(config *fixtureConfig) { config.RunFile = filepath.Join(t.TempDir(), "absent", "runs.json") })
	publisher, _ := f.attachRun(0, f.getStream().StartFirstRun())
	publisher.publishStored(publisher.run.SignClaim(time.Now()))
}

func TestRelayConfirmsNoRunWhileItCanNeitherWriteNorRemoveItsRunFile(t *testing.T) {
	t.Parallel()
	path := filepath.Join(t.TempDir(), "runs.json")
	require.NoError(t, os.MkdirAll(filepath.Join(path, "entry"), 0o700)) // As on a read-only disk, both calls fail.
	f := newFixture(t, 1, func(config *fixtureConfig) { config.RunFile = path })
	publisher, _ := f.attachRun(0, f.getStream().StartFirstRun())
	publisher.publishBatches(1)
	publisher.waitForAck(func(ack *apiv1.StreamAck) bool { return ack.GetHead() != 0 })
	require.Equal(t, publisher.lastAck.GetHead(), publisher.lastAck.GetGapEnd())

	require.NoError(t, os.Rename(path, path+".moved"))
	publisher.waitForAck(func(ack *apiv1.StreamAck) bool { return ack.GetGapEnd() == 0 })
}

func TestHeadIsFinalAfterAFallOfTheCountThatFollowsTheLastRun(t *testing.T) {
	f := newFixture(t, 5)
	publisher := f.startPublisher(0)
	publisher.run.SetRelayCount(5)
	publisher.publishFrames(publisher.run.SignRunEnd(time.Now()))
	f.updateRoute(func(route *apiv1.StreamRoute) { route.Relays = route.Relays[:3] })
	var violation error
	if f.closeStream().IsHeadUncertain {
		violation = errors.New("head_uncertain is set, although the relay has every message")
	}
	expectedfailure.Require(t, "relay-count-change-gives-needless-gap", violation, "head_uncertain is set")
}
