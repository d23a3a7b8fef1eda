package state_test

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/court"
	"github.com/streamjury/streamjury/internal/ledger/genesis"
	"github.com/streamjury/streamjury/internal/ledger/state"
	"github.com/streamjury/streamjury/internal/ledger/state/statetest"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/rules"
)

const (
	courtRelayCount    = 40
	courtPositionCount = 30
	courtStake         = 1000
	// positionPay is one unit for each 10 ms of service.
	positionPay = 60_000
)

// relayFault is what jurors see of a relay.
type relayFault struct {
	// downPercent of the deliveries fail as downtime. With 0 the relay skips batches instead.
	downPercent   int64
	isUnreachable bool
	// lacksRoute makes the jurors' own hosts fail each dial.
	lacksRoute bool
}

// courtNetwork has one busy stream, and jurors that vote on the faults which a test sets.
type courtNetwork struct {
	*statetest.Network
	t                    require.TestingT
	accusedID, flaggerID protocol.RelayID
	faults               map[protocol.RelayID]relayFault
	// observed is the downtime that each panel, identified by its case and index, has seen.
	observed map[[2]uint64]*apiv1.DowntimePeriod
	// unreachableControlCount is what each juror finds among its control relays.
	unreachableControlCount uint32
	hasNoTraffic            bool
	// messagesPerEpoch replaces the default rate of the stream, unless it is 0.
	messagesPerEpoch uint64
}

func newCourtNetwork(t require.TestingT, rulesVersion uint32) *courtNetwork {
	return populateCourtNetwork(t, statetest.NewNetworkWithRules(t, epochLength, rulesVersion))
}

func populateCourtNetwork(t require.TestingT, network *statetest.Network) *courtNetwork {
	network.JoinRelays(courtRelayCount, courtStake)
	network.CreateStreams(newOrder("quotes", courtPositionCount, courtPositionCount*positionPay, 1<<40))
	network.Launch()
	n := &courtNetwork{
		Network: network, t: t, accusedID: getHolder(network, 1, 0), flaggerID: getHolder(network, 1, 1),
		faults: map[protocol.RelayID]relayFault{}, observed: map[[2]uint64]*apiv1.DowntimePeriod{},
	}
	n.reportTraffic()
	network.AfterRound = n.confirmTraffic
	return n
}

// confirmTraffic sends the heartbeats without which rules 4 give the traffic no audit budget.
func (n *courtNetwork) confirmTraffic() {
	if n.GetRulesVersion() >= 4 && int64(n.GetTime())%(epochLength/genesis.ConfirmationsPerEpoch).Milliseconds() < n.GetParameters().RoundMs {
		n.Submit(publisher, new(apiv1.ReportPublishRates))
		n.Submit(service, new(apiv1.ReportAudiences))
	}
}

func launchCourtNetwork(t *testing.T) *courtNetwork {
	n := newCourtNetwork(t, state.MaxRulesVersion)
	t.Cleanup(func() { require.NoError(t, n.CheckInvariants()) })
	return n
}

// launchLegacyCourtNetwork is for the connection juries, suspensions and successor cases that rules 4 do not have.
func launchLegacyCourtNetwork(t *testing.T) *courtNetwork {
	n := newCourtNetwork(t, lastLegacyVersion)
	t.Cleanup(func() { require.NoError(t, n.CheckInvariants()) })
	return n
}

func requireLegacyCourtFixedByRules3(t *testing.T, isCorrect func(t *testing.T, n *courtNetwork) bool) {
	requireFixedByLegacyRules3(t, func(t *testing.T, network *statetest.Network) bool {
		t.Cleanup(func() { require.NoError(t, network.CheckInvariants()) })
		return isCorrect(t, populateCourtNetwork(t, network))
	})
}

// requireCourtFixedByRules3 runs one scenario under each version from 2 on, and requires the fault under rules 2 only.
func requireCourtFixedByRules3(t *testing.T, isCorrect func(t *testing.T, n *courtNetwork) bool) {
	requireFixedByRules(t, 3, func(t *testing.T, network *statetest.Network) bool {
		t.Cleanup(func() { require.NoError(t, network.CheckInvariants()) })
		return isCorrect(t, populateCourtNetwork(t, network))
	})
}

func (n *courtNetwork) reportTraffic() {
	messagesPerEpoch := cmp.Or(n.messagesPerEpoch, 60_000)
	if n.hasNoTraffic {
		messagesPerEpoch = 0
	}
	n.MustSubmit(publisher, &apiv1.ReportPublishRates{StreamIds: []uint32{1}, MessagesPerEpoch: []uint64{messagesPerEpoch}})
	n.MustSubmit(service, &apiv1.ReportAudiences{Audiences: []*apiv1.Audience{
		{StreamId: 1, SubscriberCounts: slices.Repeat([]uint32{100}, courtPositionCount)},
	}})
}

func (n *courtNetwork) submitFlag(flaggerID, accusedID protocol.RelayID, charge apiv1.Charge) *apiv1.TransactionResult {
	return n.Submit(statetest.DeriveNodeKey(flaggerID), &apiv1.FlagRelay{AccusedId: uint32(accusedID), Charge: charge})
}

func (n *courtNetwork) flagAccused() {
	require.Empty(n.t, n.submitFlag(n.flaggerID, n.accusedID, apiv1.Charge_CHARGE_DROPPING).RejectionReason)
}

func (n *courtNetwork) reportPathFaults(accusedID protocol.RelayID) *apiv1.TransactionResult {
	return n.Submit(service, &apiv1.SentinelRecord{
		AccusedId: uint32(accusedID), Charge: apiv1.Charge_CHARGE_UNAVAILABLE, HasPathFaults: true,
		Samples: &apiv1.SampleSummary{SampleCount: 9, UnavailableCount: 9},
	})
}

// submitRecord files a record of dropping, or one of declared faults when downtime is set.
func (n *courtNetwork) submitRecord(accusedID protocol.RelayID, downtime *apiv1.DowntimePeriod) *apiv1.TransactionResult {
	record := newSentinelRecord(accusedID)
	if record.Samples.LogEvidenceMillis, record.Samples.Downtime = rules.RecordLogEvidenceMillis, downtime; downtime != nil {
		record.Charge = apiv1.Charge_CHARGE_UNAVAILABLE
	}
	return n.Submit(service, record)
}

func (n *courtNetwork) setMaintenance(isEnabled bool) *apiv1.TransactionResult {
	return n.Submit(owner, &apiv1.SetMaintenance{RelayId: uint32(n.accusedID), Enabled: isEnabled})
}

func (n *courtNetwork) leaveNetwork() {
	n.MustSubmit(owner, &apiv1.LeaveRelay{RelayId: uint32(n.accusedID)})
}

func (n *courtNetwork) getAccused() *apiv1.Relay { return n.GetRelay(n.accusedID) }

func (n *courtNetwork) getOpenCase() *apiv1.Case {
	return n.GetCase(protocol.CaseID(n.getAccused().OpenCaseId))
}

func (n *courtNetwork) requireStatus(expected apiv1.RelayStatus) {
	require.Equal(n.t, expected.String(), n.getAccused().Status.String())
}

// getKeptPay returns the accused's settled pay, less deductions.
func (n *courtNetwork) getKeptPay() uint64 {
	return n.getAccused().TotalPaid - n.getAccused().Penalties.GetDeductedPay()
}

func (n *courtNetwork) listVerdicts() (verdicts []apiv1.Verdict) {
	for _, event := range n.Events {
		if closed := event.GetCaseClosed(); closed.GetAccusedId() == uint32(n.accusedID) {
			verdicts = append(verdicts, closed.Verdict)
		}
	}
	return verdicts
}

func (n *courtNetwork) startFault(relayID protocol.RelayID, fault relayFault) {
	n.faults[relayID] = fault
}

func (n *courtNetwork) stopProcess(relayID protocol.RelayID) {
	n.Silent[relayID] = true
	n.startFault(relayID, relayFault{downPercent: 100, isUnreachable: true})
}

func (n *courtNetwork) endFault(relayID protocol.RelayID) {
	delete(n.Silent, relayID)
	delete(n.faults, relayID)
}

// castSeats casts copies of ballot for at most seatCount further seats of the case's current panel.
func (n *courtNetwork) castSeats(voted *apiv1.Case, seatCount uint32, ballot *apiv1.CastVote) {
	panel := court.GetCurrentPanel(voted)
	ballot.CaseId, ballot.PanelIndex = voted.Id, uint32(len(voted.Panels)-1)
	for _, holderID := range slices.Compact(slices.Sorted(slices.Values(panel.Seats))) {
		jurorID := protocol.RelayID(holderID)
		if heldCount := court.CountSeats(panel, jurorID); heldCount <= seatCount && !court.HasVoted(panel, jurorID) {
			seatCount -= heldCount
			result := n.Submit(statetest.DeriveNodeKey(jurorID), ballot)
			require.NotEqual(n.t, apiv1.RejectionCode_REJECTION_CODE_MALFORMED, result.RejectionCode, result.RejectionReason)
		}
	}
}

func (n *courtNetwork) castFinding(seatCount uint32, finding apiv1.Finding) {
	n.castSeats(n.getOpenCase(), seatCount, newBallot(n.getOpenCase(), finding))
}

// runAudits advances time while every panel votes.
func (n *courtNetwork) runAudits(duration time.Duration) {
	for end := n.GetTime().Add(duration); n.GetTime() < end; {
		previousEpoch := n.GetEpoch()
		if n.AdvanceRound(); n.GetEpoch() > previousEpoch {
			n.reportTraffic()
		}
		for _, caseID := range n.GetOpenCaseIDs() {
			if voted := n.GetCase(caseID); voted.GetStatus() == apiv1.CaseStatus_CASE_STATUS_VOTING {
				if ballot := n.auditAccused(voted); ballot != nil {
					n.castSeats(voted, court.JurySize, ballot)
				}
			}
		}
	}
}

// auditAccused returns nil until the jurors have decided. They prove a fault once it has cost 3% of an epoch's deliveries.
func (n *courtNetwork) auditAccused(voted *apiv1.Case) *apiv1.CastVote {
	panel, nowMs, roundMs := court.GetCurrentPanel(voted), int64(n.GetTime()), n.GetParameters().RoundMs
	fault, isFaulty := n.faults[protocol.RelayID(voted.AccusedId)]
	isFaulty = isFaulty && (fault.isUnreachable || panel.Task == apiv1.PanelTask_PANEL_TASK_SAMPLE)
	ballot, key := newBallot(voted, apiv1.Finding_FINDING_UNAVAILABLE), [2]uint64{voted.Id, uint64(len(voted.Panels))}
	if ballot.Samples.Downtime = panel.Record.GetRecord().GetSamples().GetDowntime(); ballot.Samples.Downtime != nil {
		return ballot
	}
	if panel.Record != nil || isFaulty && fault.downPercent == 0 {
		return newBallot(voted, apiv1.Finding_FINDING_GUILTY)
	}
	observed := n.observed[key]
	if isFaulty && observed == nil {
		n.observed[key] = &apiv1.DowntimePeriod{StartedAtMs: nowMs, EndedAtMs: nowMs}
	} else if isFaulty {
		observed.EndedAtMs, observed.DownMs = nowMs, min(nowMs-observed.StartedAtMs, observed.DownMs+roundMs*fault.downPercent/100)
	}
	isConnecting := panel.Task == apiv1.PanelTask_PANEL_TASK_CONNECT
	isFollowing := isFaulty && fault.downPercent == 100 && voted.RulesVersion < 4 && len(panel.Seats) == court.JurySize && (isConnecting || len(voted.PriorDowntime) > 0) &&
		observed.GetDownMs() < rules.GetDowntimeWatch(epochLength).Milliseconds()
	switch {
	case observed.GetDownMs() >= epochLength.Milliseconds()*3/100 && !isFollowing:
		if ballot.Samples.Downtime, ballot.IsUnreachable = observed, isFaulty && fault.isUnreachable; fault.isUnreachable || !isFaulty {
			ballot.ControlCount, ballot.UnreachableControlCount = rules.ControlRelayCount, n.unreachableControlCount
		}
		if voted.RulesVersion >= 4 {
			ballot.IsUnreachable, observed.LacksRoute = false, fault.lacksRoute
		} else if fault.lacksRoute {
			court.MarkMissingRoute(ballot)
			ballot.Samples.MessageCount = court.JurySize * panel.SeatMessageBudget
		}
		return ballot
	case !isFaulty && (isConnecting || uint64(n.GetSealedRound())+2 >= panel.DeadlineRound):
		return newBallot(voted, apiv1.Finding_FINDING_INNOCENT)
	}
	return nil
}
