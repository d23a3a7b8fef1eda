package relaynode

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/client"
	"github.com/streamjury/streamjury/internal/audit"
	"github.com/streamjury/streamjury/internal/ledger/ledgertest"
	"github.com/streamjury/streamjury/internal/ledger/view"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/identity"
	"github.com/streamjury/streamjury/internal/protocol/transaction"
	"github.com/streamjury/streamjury/internal/stream/relay"
)

const (
	statusActive      = apiv1.RelayStatus_RELAY_STATUS_ACTIVE
	statusMaintenance = apiv1.RelayStatus_RELAY_STATUS_MAINTENANCE
	checkedEpoch      = 2 * time.Second
	// Relay 1 and the next three have 85% of the stake, and the other 12 share the rest.
	peerCount, honestCount   = 15, 4
	firstColluderID, noRelay = honestCount + 1, 100
)

// checkedRelay runs the selfCheck of relay 1 against a ledger, on a host that always retransmits a tenth of its segments.
type checkedRelay struct {
	*ledgertest.Cluster
	t      *testing.T
	relays []ledgertest.Relay
	config Config
	check  *selfCheck
	view   *view.View
	stop   func()
	// The paths to the relays with an ID from firstLossyID on lose a tenth. The others give no result while areOthersBusy.
	firstLossyID  atomic.Uint32
	areOthersBusy atomic.Bool
	// isLossBrief makes every second check clean.
	isLossBrief   atomic.Bool
	pathTestCount atomic.Int32
	// beforeSubmission, when set, is the check of the daemon's registration.
	beforeSubmission atomic.Pointer[func() error]
}

func startCheckedRelay(t *testing.T) *checkedRelay {
	t.Parallel()
	r := &checkedRelay{Cluster: ledgertest.Start(t, ledgertest.Config{NodeCount: 1, EpochLength: checkedEpoch}), t: t}
	var views sync.WaitGroup
	t.Cleanup(views.Wait)
	for index := range peerCount + 1 {
		stake := protocol.Amount(10_000)
		if index < honestCount {
			stake = 170_000
		}
		added := r.AddRelay(fmt.Sprintf("relay-%d.invalid:7200", index), stake)
		followed := view.New(view.Config{Client: r.NewClient(added.NodeKey), Filter: view.NewRelayFilter(added.NodeKey.Public()), Logger: slog.New(slog.DiscardHandler)})
		views.Go(func() { _ = followed.Run(t.Context()) })
		if r.relays = append(r.relays, added); index == 0 {
			r.view = followed
		}
	}
	r.AddStream(r.AddSponsor("sponsor", "issuer.invalid:7300"), &apiv1.StreamSettings{
		Name: "quotes", PublisherKey: identity.GenerateKey().Public().Bytes(), RelayCount: peerCount + 1, PayPerEpoch: 1000, DeadlineMs: 2000,
	})
	r.WaitUntil("the relay has its stream", func() bool { return len(r.view.GetSnapshot().Routes) > 0 })
	r.Launch()
	r.firstLossyID.Store(noRelay)
	r.config = Config{
		Genesis: r.Genesis, Key: r.relays[0].NodeKey, DataDirectory: t.TempDir(), Logger: slog.New(slog.DiscardHandler), AllowsMaintenance: func() bool { return true },
	}
	r.startCheck()
	t.Cleanup(func() { r.stop() })
	return r
}

func (r *checkedRelay) startCheck() {
	var counts segmentCounts
	check := newSelfCheck(r.config, r.NewClient(r.config.Key), r.view, func(context.Context, *apiv1.Relay) error {
		if beforeSubmission := r.beforeSubmission.Load(); beforeSubmission != nil {
			return (*beforeSubmission)()
		}
		return nil
	})
	check.readSegments = func() (segmentCounts, error) {
		counts = segmentCounts{sent: counts.sent + 1000, retransmitted: counts.retransmitted + 100}
		return counts, nil
	}
	check.measurePath = func(_ context.Context, witness *apiv1.RelayEndpoint) (float64, bool) {
		if r.pathTestCount.Add(1); witness.GetRelayId() >= r.firstLossyID.Load() && (!r.isLossBrief.Load() || int(counts.sent)%2000 == 0) {
			return 0.1, true
		}
		return 0, !r.areOthersBusy.Load()
	}
	ctx, cancel := context.WithCancel(r.t.Context())
	var running sync.WaitGroup
	running.Go(func() { check.run(ctx) })
	r.check, r.stop = check, func() { cancel(); running.Wait() }
}

// stopBetweenSubmissions stops a daemon that repeats a request. One that is in flight at the stop could apply afterwards.
func (r *checkedRelay) stopBetweenSubmissions() {
	var isRefused atomic.Bool
	refuse := func() error { isRefused.Store(true); return errOtherReplica }
	r.beforeSubmission.Store(&refuse)
	r.WaitUntil("the daemon's earlier requests have ended", isRefused.Load)
	r.stop()
	r.beforeSubmission.Store(nil)
}

func (r *checkedRelay) getStatus() apiv1.RelayStatus {
	record, err := r.Client.GetRelay(r.NewContext(), 1)
	require.NoError(r.t, err)
	return record.Status
}

func (r *checkedRelay) waitForEntry() {
	r.WaitUntil("the daemon has entered", func() bool { return testutil.ToFloat64(r.check.maintenance.isEntered) == 1 })
	require.Equal(r.t, statusMaintenance, r.getStatus())
}

func (r *checkedRelay) waitForRelease() {
	r.WaitUntil("the daemon is done with the maintenance", func() bool { return testutil.ToFloat64(r.check.maintenance.isEntered) == 0 })
}

// requireStatusAfterTests lets the daemon complete several tests of its link.
func (r *checkedRelay) requireStatusAfterTests(expected apiv1.RelayStatus) {
	for endCount := r.pathTestCount.Load() + 5*peerCount; r.pathTestCount.Load() < endCount; {
		previousCount := r.pathTestCount.Load()
		r.WaitUntil("a path is tested", func() bool { return r.pathTestCount.Load() > previousCount })
		require.Equal(r.t, expected, r.getStatus())
	}
}

func (r *checkedRelay) setMaintenance(index int, isEnabled bool) {
	r.Submit(r.relays[index].OwnerKey, transaction.NewBody(&apiv1.SetMaintenance{RelayId: uint32(r.relays[index].ID), Enabled: isEnabled}))
}

func TestLossyLinkEntersMaintenanceUntilItRecoversEvenAcrossARestartOnAnEmptyDisk(t *testing.T) {
	r := startCheckedRelay(t)
	r.firstLossyID.Store(1)
	r.waitForEntry()
	r.stop()
	r.config.DataDirectory = t.TempDir()
	r.startCheck()
	r.waitForEntry()
	r.requireStatusAfterTests(statusMaintenance)
	require.InDelta(t, 0.1, testutil.ToFloat64(r.check.linkLoss), 0)
	r.firstLossyID.Store(noRelay)
	r.waitForRelease()
	require.Equal(t, statusActive, r.getStatus())
}

func TestColludersWithSplitStakeNeitherMoveARelayNorKeepItAway(t *testing.T) {
	r := startCheckedRelay(t)
	r.areOthersBusy.Store(true)
	r.firstLossyID.Store(firstColluderID)
	r.requireStatusAfterTests(statusActive)
	r.firstLossyID.Store(1)
	r.waitForEntry()
	r.firstLossyID.Store(firstColluderID)
	r.waitForRelease()
	require.Equal(t, statusActive, r.getStatus())
}

func TestSharedLossNeedsTenOfSixteenDraws(t *testing.T) {
	for lossyCount, expected := range map[int]float64{lossyDrawCount - 1: 0, lossyDrawCount: 0.1} {
		witnesses := []witness{{&apiv1.RelayEndpoint{RelayId: 1}, 1}, {&apiv1.RelayEndpoint{RelayId: 1}, lossyCount - 1}, {&apiv1.RelayEndpoint{}, witnessDrawCount - lossyCount}}
		require.InDelta(t, expected, measureSharedLoss(witnesses, func(endpoint *apiv1.RelayEndpoint) (float64, bool) { return 0.1 * float64(endpoint.RelayId), true }), 0)
	}
}

func TestOneLossyWitnessIsNoSharedLoss(t *testing.T) {
	witnesses := []witness{{&apiv1.RelayEndpoint{RelayId: 1}, witnessDrawCount - 1}, {&apiv1.RelayEndpoint{}, 1}}
	require.Zero(t, measureSharedLoss(witnesses, func(endpoint *apiv1.RelayEndpoint) (float64, bool) { return 0.1 * float64(endpoint.RelayId), true }))
}

func TestDaemonAtAnotherAddressNeitherStartsNorEndsAMaintenance(t *testing.T) {
	r := startCheckedRelay(t)
	var refusalCount atomic.Int32
	refuse := func() error { refusalCount.Add(1); return errOtherReplica }
	r.beforeSubmission.Store(&refuse)
	r.firstLossyID.Store(1)
	r.WaitUntil("two entries are refused", func() bool { return refusalCount.Load() >= 2 })
	require.Equal(t, statusActive, r.getStatus())

	r.beforeSubmission.Store(nil)
	r.waitForEntry()
	refusalCount.Store(0)
	r.beforeSubmission.Store(&refuse)
	r.firstLossyID.Store(noRelay)
	r.WaitUntil("two returns are refused", func() bool { return refusalCount.Load() >= 2 })
	require.Equal(t, statusMaintenance, r.getStatus())
}

func TestDelayedEntryDoesNotUndoTheOperatorsEndOfAMaintenance(t *testing.T) {
	r := startCheckedRelay(t)
	r.stop()
	repair := func() error { r.setMaintenance(0, true); r.setMaintenance(0, false); return nil }
	r.beforeSubmission.Store(&repair)
	require.Equal(t, apiv1.RejectionCode_REJECTION_CODE_SUPERSEDED, client.GetRejectionCode(r.check.maintenance.submit(r.NewContext(), true)))
	require.Equal(t, statusActive, r.getStatus())
}

func TestDaemonDoesNotEndAMaintenanceThatTheOperatorRepeated(t *testing.T) {
	r := startCheckedRelay(t)
	r.firstLossyID.Store(1)
	r.waitForEntry()
	r.setMaintenance(0, true)
	r.firstLossyID.Store(noRelay)
	r.waitForRelease()
	require.Equal(t, statusMaintenance, r.getStatus())
}

func TestRelayStaysWhileATenthIsInMaintenanceOrItsOperatorForbidsIt(t *testing.T) {
	r := startCheckedRelay(t)
	r.setMaintenance(1, true)
	r.setMaintenance(2, true)
	r.firstLossyID.Store(1)
	r.requireStatusAfterTests(statusActive)

	r.stopBetweenSubmissions()
	r.setMaintenance(1, false)
	r.config.AllowsMaintenance = func() bool { return false }
	r.startCheck()
	r.requireStatusAfterTests(statusActive)
	require.InDelta(t, 0.1, testutil.ToFloat64(r.check.linkLoss), 0)

	r.stop()
	r.config.AllowsMaintenance = func() bool { return true }
	r.startCheck()
	r.waitForEntry()
}

func TestEachEntryForSkipsLastsTwiceAsLong(t *testing.T) {
	r := startCheckedRelay(t)
	for _, minStay := range []time.Duration{checkedEpoch, 2 * checkedEpoch} {
		r.WaitUntil("the view shows an active relay", func() bool { return r.view.GetSnapshot().Relay.GetStatus() == statusActive })
		startedAt := time.Now()
		r.WaitUntil("the relay enters maintenance", func() bool {
			r.check.addSample(audit.SelfSampled{LossRatio: 0.1, IsExcessive: true})
			return r.getStatus() == statusMaintenance
		})
		r.waitForEntry()
		r.waitForRelease()
		require.Equal(t, statusActive, r.getStatus())
		require.Greater(t, time.Since(startedAt), minStay)
	}
}

func TestTriggerRepeatsACleanTestRarelyUnlessTheLossRises(t *testing.T) {
	var trigger linkTrigger
	addInterval := func(loss float64) bool {
		return trigger.addCounts(segmentCounts{sent: trigger.previous.sent + 1000, retransmitted: trigger.previous.retransmitted + 1000*loss})
	}
	require.False(t, addInterval(0.005))
	require.True(t, addInterval(0.02))
	trigger.recordCleanTest()
	for range 5 {
		require.False(t, addInterval(0.02))
	}
	require.True(t, addInterval(0.05))
}

func TestOnlyARetransmissionWithoutADuplicateIsALossAndOnlyOnceForEachPing(t *testing.T) {
	for expected, lostCounts := range [][]uint64{{0, 2, 0, 3, 1, 0, 2}, {0, 0, 4, 4, 6, 4, 4}, {0, 3, 1, 1, 2, 2}} {
		require.Equal(t, expected, countLastingRises(lostCounts), lostCounts)
	}
	require.Zero(t, countLastingRises([]uint64{0}))
}

func TestLossDuringOneCheckAtATimeStartsNoMaintenance(t *testing.T) {
	r := startCheckedRelay(t)
	r.isLossBrief.Store(true)
	r.firstLossyID.Store(1)
	r.requireStatusAfterTests(statusActive)
}

func TestWitnessAnswersABoundedNumberOfPathTests(t *testing.T) {
	key := identity.GenerateKey()
	listener, err := relay.Listen(relay.ListenerConfig{Key: key, Address: "127.0.0.1:0"})
	require.NoError(t, err)
	defer listener.Close()
	witness := newAddressCheck(Config{Listener: listener})
	go witness.Accept() //nolint:errcheck // It returns when the listener closes.
	endpoint := &apiv1.RelayEndpoint{NodeKey: key.Public().Bytes(), Address: listener.Addr().(*net.TCPAddr).String()}

	loss, isMeasured := measurePath(t.Context(), nil, endpoint)
	require.True(t, isMeasured)
	require.Less(t, loss, maxLinkLoss)

	require.NoError(t, witness.pathTests.Acquire(t.Context(), maxServedPathTests))
	_, isMeasured = measurePath(t.Context(), nil, endpoint)
	require.False(t, isMeasured)
	instanceID, err := ProbeAddress(t.Context(), nil, endpoint)
	require.NoError(t, err)
	require.Equal(t, witness.instanceID, instanceID)
}
