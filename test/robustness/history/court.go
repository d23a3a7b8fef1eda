package history

import (
	"bytes"
	"fmt"
	"math"
	"slices"
	"time"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/sim/recount"
)

const (
	jurySize = recount.JurySize

	maxLedgerBackoff = 2 * time.Second
)

// checkJuries requires every panel and verdict that a node returned to be the export's.
func checkJuries(h *History, report reportFunc) {
	type draw struct{ caseID, round uint64 }
	seats, verdicts := map[draw][]uint32{}, map[uint64]apiv1.Verdict{}
	for _, drawn := range h.ListDraws() {
		for _, panel := range drawn.GetPanels() {
			seats[draw{drawn.GetId(), panel.GetBeaconRound()}] = panel.GetSeats()
		}
	}
	for _, closed := range h.ListClosedCases() {
		verdicts[closed.GetId()] = closed.GetVerdict()
	}
	for _, read := range h.CaseReads {
		if !read.Found {
			report("case %d was not found in call %+v", read.CaseID, read.Call)
		}
		if read.Verdict != apiv1.Verdict_VERDICT_UNSPECIFIED && read.Verdict != verdicts[read.CaseID] {
			report("case %d has verdict %v on node %d and %v in the export", read.CaseID, read.Verdict, read.NodeID, verdicts[read.CaseID])
		}
		for round, actual := range read.SeatsByRound {
			if expected := seats[draw{read.CaseID, round}]; !slices.Equal(actual, expected) {
				report("case %d, round %d has seats %v on node %d and %v in the export", read.CaseID, round, actual, read.NodeID, expected)
			}
		}
	}
}

// hasSuspendingMajority recounts the votes: 11 seats of one jury must have found the accused down.
func hasSuspendingMajority(closed *apiv1.Case) bool {
	return slices.ContainsFunc(closed.GetPanels(), func(panel *apiv1.Panel) bool {
		return len(slices.DeleteFunc(recount.ListSeatVotes(panel), func(vote *apiv1.Vote) bool {
			finding := vote.GetBallot().GetFinding()
			return finding != apiv1.Finding_FINDING_UNAVAILABLE && finding != apiv1.Finding_FINDING_CHRONICALLY_UNAVAILABLE
		})) >= recount.MajoritySeats
	})
}

// IsProtected reports whether each outage of the relay was shared or counted for at most 1.25 epochs, with three epochs
// between outages. Only the first epoch of a stopped process counts.
func (h *History) IsProtected(relayID uint32) bool {
	previousEnd := -3 * h.Epoch
	for _, outage := range h.RelayOutages {
		if outage.RelayID != relayID || outage.IsRestart {
			continue
		}
		exemptTime := max(0, outage.StoppedUntil-outage.Start-h.Epoch)
		if (outage.End-outage.Start-exemptTime > h.Epoch*5/4 && !outage.IsShared) || outage.Start-previousEnd < 3*h.Epoch {
			return false
		}
		previousEnd = outage.End
	}
	return relayID != h.DeadRelayID
}

// listOutages returns the periods in which the relay could not serve.
func (h *History) listOutages(relayID uint32) (outages []RelayOutage) {
	if relayID == h.DeadRelayID {
		outages = append(outages, RelayOutage{Interval: Interval{h.DeadRelayKilledAt, math.MaxInt64}, RelayID: relayID, StoppedUntil: math.MaxInt64})
	}
	for _, outage := range h.RelayOutages {
		if outage.RelayID != relayID {
			continue
		}
		if outage.HasOldDisk {
			outage.End = h.findLedgerContact(outage)
		}
		outages = append(outages, outage)
	}
	return outages
}

// findLedgerContact returns when a relay that returned with an old disk must have read the ledger.
func (h *History) findLedgerContact(outage RelayOutage) time.Duration {
	returnedAt := outage.End
	for {
		read, found := h.findReadAfterReturn(outage)
		if !found {
			return outage.End
		}
		// The relay's delay between attempts grows with the time for which the ledger has not answered.
		backoff := Interval{read.End, read.End + min(read.End-returnedAt, maxLedgerBackoff)}
		restartedAt, isInterrupted := h.findRestartOfNodes(outage.MaxKnownNodeID, backoff)
		if !isInterrupted {
			return backoff.End
		}
		outage.End = restartedAt
	}
}

// findRestartOfNodes returns when the last of the ledger nodes 1 to maxNodeID restarted on an old disk, if all did so in period.
func (h *History) findRestartOfNodes(maxNodeID uint64, period Interval) (restartedAt time.Duration, found bool) {
	for id := range maxNodeID {
		index := slices.IndexFunc(h.Faults, func(fault Fault) bool {
			return fault.Kind == "ledger old disk" && fault.Target == fmt.Sprintf("ledger-%d", id+1) && period.Start < fault.Start && fault.Start <= period.End
		})
		if index < 0 {
			return 0, false
		}
		restartedAt = max(restartedAt, h.Faults[index].End)
	}
	return restartedAt, maxNodeID > 0
}

// hasOutage reports whether the relay was down at some time in period.
func (h *History) hasOutage(relayID uint32, period Interval) bool {
	return slices.ContainsFunc(h.listOutages(relayID), func(outage RelayOutage) bool { return outage.overlaps(period) })
}

// checkEjections relies on the workload: no relay drops a message, so none may be slashed. One that stays down loses
// its streams, but not its membership.
func checkEjections(h *History, report reportFunc) {
	hasVerdict, hasSuspension := map[uint32]bool{}, map[uint32]bool{}
	cases := h.ListClosedCases()
	for index, closed := range cases {
		verdict, id := closed.GetVerdict(), closed.GetAccusedId()
		if verdict == apiv1.Verdict_VERDICT_EJECTED_AND_SLASHED || closed.GetSlashedAmount() > 0 {
			report("case %d slashed relay %d by %d", closed.GetId(), id, closed.GetSlashedAmount())
		}
		if verdict == apiv1.Verdict_VERDICT_EJECTED || verdict == apiv1.Verdict_VERDICT_EJECTED_AND_SLASHED {
			hasVerdict[id] = recount.IsEjectionProved(cases[:index+1], h.Epoch)
		}
		if verdict == apiv1.Verdict_VERDICT_SUSPENDED && hasSuspendingMajority(closed) {
			hasSuspension[id] = true
		}
	}
	for _, relay := range h.Final.Relays {
		id, isEjected := relay.GetId(), relay.GetStatus() == apiv1.RelayStatus_RELAY_STATUS_EJECTED
		switch {
		case isEjected && !hasVerdict[id]:
			report("relay %d is ejected without a recorded majority of %d seats", id, jurySize)
		case id == h.DeadRelayID && (relay.GetStatus() != apiv1.RelayStatus_RELAY_STATUS_SUSPENDED || relay.GetStreamCount() > 0):
			report("relay %d stayed down, and has the status %v and %d streams; expected a suspension and none", id, relay.GetStatus(), relay.GetStreamCount())
		case id == h.DeadRelayID && !hasSuspension[id] && !slices.ContainsFunc(h.ListSettlements(), usesSightings): // Under rules 4 an absence suspends without a jury.
			report("relay %d is suspended without a recorded majority of %d seats", id, jurySize)
		case isEjected && h.IsProtected(id):
			report("relay %d is ejected, although its outages were within the limits", id)
		}
	}
}

// FalseFlagCommitment marks the invented samples of the workload's flags.
var FalseFlagCommitment = make([]byte, 32)

// checkAccusations relies on the workload: no relay drops a message, so no real auditor may count a miss or vote guilty.
// Neither the ledger nor the sentinel may file evidence against a relay whose outages were within the limits. Under
// rules 2 absence and path faults are no evidence, but they too need a recent outage.
func checkAccusations(h *History, report reportFunc) {
	for _, event := range h.ListEvents() {
		for _, found := range []*apiv1.Case{event.GetCaseOpened(), event.GetPanelDrawn(), event.GetCaseClosed()} {
			if found == nil {
				continue
			}
			id, accusedID := found.GetId(), found.GetAccusedId()
			isReported := found.GetAbsenceEvidence() != nil || len(found.GetSentinelEvidence()) > 0
			isEvidence := found.GetRulesVersion() < 2 || slices.ContainsFunc(found.GetSentinelEvidence(), func(evidence *apiv1.SentinelEvidence) bool {
				return !evidence.GetRecord().GetHasPathFaults()
			})
			recent := Interval{h.convertLedgerTime(found.GetOpenedAtMs()) - 3*h.Epoch, h.convertLedgerTime(event.GetTimeMs())}
			if isReported && h.IsProtected(accusedID) && (isEvidence || !h.hasOutage(accusedID, recent)) {
				report("case %d has evidence against relay %d, although its outages were within the limits: {%v} %v",
					id, accusedID, found.GetAbsenceEvidence(), found.GetSentinelEvidence())
			}
			for _, flag := range found.GetFlags() {
				if samples := flag.GetAccusation().GetSamples(); samples.GetMissCount() > 0 && !bytes.Equal(samples.GetCommitment(), FalseFlagCommitment) {
					report("case %d against relay %d has a flag with misses: {%v}", id, accusedID, flag)
				}
			}
			for _, panel := range found.GetPanels() {
				for _, vote := range panel.GetVotes() {
					if ballot := vote.GetBallot(); ballot.GetFinding() == apiv1.Finding_FINDING_GUILTY || ballot.GetObservedLoss() || ballot.GetSamples().GetMissCount() > 0 {
						report("case %d against relay %d has a vote that claims loss: {%v}", id, accusedID, vote)
					}
				}
			}
		}
	}
}
