package audit

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol"
)

// fullScaleDeliveries is 300,000 deliveries per second, over 6,000 relays.
const fullScaleDeliveries = 300_000 * 600

func newPeer(seed int) *PeerMonitor {
	monitor := NewPeerMonitor(testEpoch, newRandom(seed))
	monitor.SetTraffic(testStart, Traffic{DeliveriesPerEpoch: 2 * fullScaleDeliveries / 6000})
	return monitor
}

func addReports(monitor Selector, now protocol.Timestamp, firstSource, count int, template Report) {
	for source := range count {
		template.Accused, template.Source = accusedID, uint64(firstSource+source)
		monitor.AddReport(now, template)
	}
}

// examineSuspect runs the audit that the reports so far cause, and returns its charge and its end.
func examineSuspect(t *testing.T, monitor *PeerMonitor, now protocol.Timestamp, accused behavior) (apiv1.Charge, protocol.Timestamp) {
	t.Helper()
	relay, isSelected := monitor.SelectSuspect(now)
	for ; !isSelected; relay, isSelected = monitor.SelectSuspect(now) {
		require.NotEqual(t, Never, monitor.GetNextTime(now))
		now = now.Add(testEpoch / 1200)
	}
	examination := monitor.StartAudit(now, relay, newTarget())
	require.NotNil(t, examination)
	now = runAudit(examination, newTarget(), accused, monitor.random)
	accusation, _ := monitor.FinishAudit(now, examination)
	return accusation.Charge, now
}

func countCharges(t *testing.T, newMonitor func(seed int) *PeerMonitor, report Report, accused behavior, trialCount int) map[apiv1.Charge]int {
	counts := map[apiv1.Charge]int{}
	for seed := range trialCount {
		monitor := newMonitor(seed)
		addReports(monitor, testStart, 0, 20, report)
		charge, _ := examineSuspect(t, monitor, testStart, accused)
		counts[charge]++
	}
	return counts
}

// banReport is what a subscriber sends when it leaves a 10% dropper.
var banReport = Report{MissedCount: 4, ReceivedCount: 36}

func TestPeerFlagsDroppersAndSparesItsDeposit(t *testing.T) {
	require.Greater(t, countCharges(t, newPeer, banReport, dropAtRandom(0.1), 300)[dropping], 240)
	require.LessOrEqual(t, countCharges(t, newPeer, banReport, dropAtRandom(0.006), 1000)[dropping], 3)
	for _, report := range []Report{banReport, {MissedCount: 10, ReceivedCount: 100}} {
		require.Zero(t, countCharges(t, newPeer, report, listHonestPatterns()["one burst"], 300)[dropping])
	}
	require.Equal(t, 50, countCharges(t, newPeer, Report{Unavailable: true}, behavior{isIsolated: true}, 50)[apiv1.Charge_CHARGE_UNSPECIFIED])
}

func TestPeerWaitsForTheNextPeriodOfAFault(t *testing.T) {
	// Reports of short gaps obtain a long check only after a clean one.
	for _, report := range []Report{{MissedCount: 30, ReceivedCount: 100}, banReport} {
		flaggedCount := 0
		for seed := range 300 {
			monitor, now, charge := newPeer(seed), testStart, apiv1.Charge_CHARGE_UNSPECIFIED
			for round := 0; round < 3 && charge != dropping; round++ {
				addReports(monitor, now, 100*round, 20, report)
				if _, isSelected := monitor.SelectSuspect(now); isSelected {
					examination := monitor.StartAudit(now, accusedID, newTarget())
					now = runAudit(examination, newTarget(), dropDuring(isLateInPeriod), monitor.random)
					accusation, _ := monitor.FinishAudit(now, examination)
					charge = accusation.Charge
				}
			}
			if charge == dropping {
				flaggedCount++
			}
		}
		require.Greater(t, flaggedCount, 180)
	}
	recurring := failDuring(func(elapsed time.Duration) bool { return elapsed%(200*time.Second) < 22*time.Second })
	require.Greater(t, countCharges(t, newPeer, Report{Unavailable: true}, recurring, 300)[unavailable], 240)
	restart := failDuring(func(elapsed time.Duration) bool { return elapsed < 30*time.Second })
	require.Zero(t, countCharges(t, newPeer, Report{Unavailable: true}, restart, 300)[unavailable])
}

// countStartedChecks returns the number of 1,000 peers that start a check on one report each.
func countStartedChecks(report Report) (checkCount int) {
	for seed := range 1000 {
		monitor := newPeer(seed)
		addReports(monitor, testStart, 0, 1, report)
		if relay, isSelected := monitor.SelectSuspect(testStart); isSelected && monitor.StartAudit(testStart, relay, newTarget()) != nil {
			checkCount++
		}
	}
	return checkCount
}

func TestOneReportStartsACheckOnlyWhenHonestRelaysRarelyCauseIt(t *testing.T) {
	require.Greater(t, countStartedChecks(banReport), 300)
	require.Greater(t, countStartedChecks(Report{Unavailable: true, MissedCount: 1}), 300, "a stale head")
	require.Less(t, countStartedChecks(Report{MissedCount: 1, ReceivedCount: 150}), 10)
}

func TestCheckForUnavailabilityDoesNotBlockACheckForLoss(t *testing.T) {
	monitor := NewPeerMonitor(testEpoch, newRandom(1))
	monitor.SetTraffic(testStart, Traffic{DeliveriesPerEpoch: fullScaleDeliveries / 6000})
	addReports(monitor, testStart, 0, 20, Report{Unavailable: true})
	_, now := examineSuspect(t, monitor, testStart, behavior{})
	for relay := range protocol.RelayID(2) {
		for source := range uint64(2) {
			monitor.AddReport(now, Report{Accused: 100 + relay, Source: 100*uint64(1+relay) + source, MissedCount: 4})
		}
		_, isSelected := monitor.SelectSuspect(now)
		require.Equal(t, relay == 0, isSelected)
	}
}

func TestFewPeersOfANetworkWithLittleTrafficStartAnUrgentCheck(t *testing.T) {
	startedCount := 0
	for seed := range 200 {
		monitor := NewPeerMonitor(testEpoch, newRandom(seed))
		monitor.SetTraffic(testStart, Traffic{DeliveriesPerEpoch: 3000})
		addReports(monitor, testStart, 0, 20, banReport)
		if _, isSelected := monitor.SelectSuspect(testStart); isSelected {
			startedCount++
		}
	}
	require.InDelta(t, 20, startedCount, 15)
}

func TestStrongReportBelowTheThresholdOnlyDelaysACheck(t *testing.T) {
	for seed := range 100 {
		monitor := newPeer(seed)
		addReports(monitor, testStart, 0, 1, banReport)
		relay, _ := monitor.SelectSuspect(testStart)
		if monitor.StartAudit(testStart, relay, newTarget()) == nil {
			require.Less(t, monitor.GetNextTime(testStart), testStart.Add(testEpoch/3))
		}
	}
}

func TestFullCourtDefersAllButCorroboratedChecks(t *testing.T) {
	status := &apiv1.NetworkStatus{DeliveriesPerEpoch: fullScaleDeliveries, ActiveRelayCount: 3000, AuditBudgetCommitted: 99, AuditBudgetLimit: 100}
	for reportCount, expected := range map[int]bool{2: false, 3: true} {
		monitor := NewPeerMonitor(testEpoch, newRandom(1))
		monitor.SetTraffic(testStart, NewPeerTraffic(status, false))
		addReports(monitor, testStart, 0, reportCount, banReport)
		_, isSelected := monitor.SelectSuspect(testStart)
		require.Equal(t, expected, isSelected)
	}
}

func TestCleanCheckOfSteadyLossEndsEarly(t *testing.T) {
	for report, isEarly := range map[Report]bool{banReport: true, {MissedCount: 30, ReceivedCount: 100}: false, {MissedCount: 4, ReceivedCount: 150}: false} {
		monitor := newPeer(1)
		addReports(monitor, testStart, 0, 20, report)
		_, endedAt := examineSuspect(t, monitor, testStart, behavior{})
		require.Equal(t, isEarly, endedAt.Sub(testStart) < testEpoch/4)
	}
}

func TestOneReportOfAStaleHeadQueuesASuspect(t *testing.T) {
	for seed := range 100 {
		monitor := newPeer(seed)
		monitor.AddReport(testStart, Report{Accused: accusedID, Source: 2, Unavailable: true, MissedCount: 1})
		require.Equal(t, testStart, monitor.GetNextTime(testStart))
	}
}

func TestSilentStreamsDoNotEndACheck(t *testing.T) {
	monitor := newPeer(1)
	addReports(monitor, testStart, 0, 20, banReport)
	relay, _ := monitor.SelectSuspect(testStart)
	check := monitor.StartAudit(testStart, relay, newTarget())
	for range 40 {
		now := check.GetNextTime()
		if request, isDue := check.Poll(now); isDue {
			check.Record(now, request, SampleResult{Outcome: OutcomeServed, Cost: SampleOverhead})
		}
	}
	require.False(t, check.IsDone())
}

func TestOneSourceCountsOnceInEachInterval(t *testing.T) {
	monitor := newPeer(1)
	for index := range 100 {
		require.Equal(t, index == 0, monitor.AddReport(testStart+protocol.Timestamp(index), Report{Accused: accusedID, Source: 1}))
	}
	require.Equal(t, Never, monitor.GetNextTime(testStart))
}

func TestUnlimitedLiarsCannotExceedTheBudget(t *testing.T) {
	const deliveriesPerEpoch = 1_000_000
	for name, test := range map[string]struct {
		monitor *PeerMonitor
		share   float64
	}{
		"peer": {NewPeerMonitor(testEpoch, newRandom(1)), peerShareWithoutSentinel},
	} {
		t.Run(name, func(t *testing.T) {
			monitor, spentCount, source := test.monitor, 0, uint64(0)
			monitor.SetTraffic(testStart, Traffic{DeliveriesPerEpoch: deliveriesPerEpoch})
			for now := testStart; now.Sub(testStart) < budgetEpochCount*testEpoch; now = now.Add(time.Second) {
				for range 20 {
					source++
					monitor.AddReport(now, Report{Accused: protocol.RelayID(1 + source%50), Source: source, MissedCount: 4})
				}
				if relay, isSelected := monitor.SelectSuspect(now); isSelected {
					if examination := monitor.StartAudit(now, relay, newTarget()); examination != nil {
						runAudit(examination, newTarget(), behavior{}, monitor.random)
						monitor.FinishAudit(now, examination)
						spentCount += examination.GetSpentCount()
					}
				}
			}
			require.Positive(t, spentCount)
			require.LessOrEqual(t, float64(spentCount), test.share*budgetEpochCount*deliveriesPerEpoch)
		})
	}
}

func TestForwardingFilterKeepsBudgetForNewSources(t *testing.T) {
	filter := NewForwardingFilter(testEpoch)
	filter.SetTraffic(testStart, Traffic{DeliveriesPerEpoch: fullScaleDeliveries / 6000})
	admittedCount := 0
	for relay := range protocol.RelayID(1000) {
		if filter.AdmitReport(testStart, Report{Accused: relay, Source: 1}) {
			admittedCount++
		}
	}
	require.LessOrEqual(t, admittedCount, 18)
	for source := range uint64(10) {
		require.Equal(t, source < maxForwardedPerAccused, filter.AdmitReport(testStart, Report{Accused: 5000, Source: 2 + source}))
	}
}

func TestRepeatedDeparturesAndSecondaryRelaysWeighLess(t *testing.T) {
	sources, report := newSourceTable(testEpoch, 8), Report{Source: 1, MissedCount: 100}
	require.Equal(t, 1.0, sources.admitReport(testStart, report))
	require.Less(t, sources.admitReport(testStart.Add(testEpoch/10), report), 0.3)
	require.Equal(t, 0.25, sources.admitReport(testStart, Report{Source: 2, MissedCount: 100, IsSecondary: true}))
}
