package consensus

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/streamjury/streamjury/internal/ledger/replica/replicapb"
	"github.com/streamjury/streamjury/internal/protocol"
)

// recoveryState makes a replica safe although its disk may be old. After every start the replica ignores Raft
// messages until it is admitted, which gives it two bounds on what it may have forgotten:
//
//   - fenceTerm: it votes only in later terms, and accepts no entry from a leader of an earlier term.
//   - floor: it votes only for a log, its own included, that is at least this up to date.
//
// There are two ways to be admitted. A leader commits an entry without this replica, which shows that no campaign
// or entry that depends on a forgotten message can still succeed. Or every voter reports its term and last entry
// in one round during which none of them restarted. journal/replica-recovery.md has the argument and the fault bound.
type recoveryState struct {
	isAdmitted  bool
	isRecovered bool
	fenceTerm   uint64
	floor       Position

	// round numbers the current collection of reports. It starts again whenever a peer's incarnation changes.
	round      uint64
	reports    map[uint64]*replicapb.Report
	isProbeDue bool
	// witnesses holds the peers whose current incarnation has accepted this one's claim.
	witnesses map[uint64]bool
	// resumeTick ends the silence of a superseded process.
	resumeTick uint64
	obstacle   string
}

// mayVoteFor lets a pre-vote of a fenced term pass, because its rejection tells the candidate the current term.
func (c *Core) mayVoteFor(request *raftpb.Message) bool {
	isFenced := request.GetType() == raftpb.MsgVote && request.GetTerm() <= c.recovery.fenceTerm
	return !isFenced && !Position{Term: request.GetLogTerm(), Index: request.GetIndex()}.IsBefore(c.recovery.floor)
}

func (c *Core) mayCampaign() bool {
	return c.recovery.isAdmitted && !c.log.getLastPosition().IsBefore(c.recovery.floor) &&
		!c.snapshots.isInstalling && isVoter(c.membership.committed, c.id) && isVoter(c.getNewestMembership(), c.id)
}

// observeIncarnation discards what the core knew about the peer's previous incarnation.
func (c *Core) observeIncarnation(id, incarnation uint64) {
	c.drainRaft() // Messages that Raft built for the previous incarnation must be addressed to it.
	peer := c.ensurePeer(id)
	hasRestarted := peer.incarnation != 0
	peer.incarnation, peer.admission = incarnation, Position{}
	delete(c.recovery.witnesses, id)
	c.startRound()
	c.recovery.isProbeDue = true
	if c.isLeading() {
		c.resetProgress(id)
	} else if hasRestarted {
		c.suspectLeader(id)
	}
}

// resetProgress sets the leader's Match for id to 0. The library has no call for that, but removing and adding
// the member locally recreates its progress. The library recomputes the commit index after each step, so a
// placeholder voter that has acknowledged nothing keeps the quorum from shrinking in between.
func (c *Core) resetProgress(id uint64) {
	member := findMember(c.membership.committed, id)
	if member == nil {
		return
	}
	apply := func(changeType raftpb.ConfChangeType, id uint64) {
		c.node.ApplyConfChange(&raftpb.ConfChange{Type: changeType.Enum(), NodeId: &id})
	}
	apply(raftpb.ConfChangeAddNode, placeholderID)
	apply(raftpb.ConfChangeRemoveNode, id)
	if member.IsLearner {
		apply(raftpb.ConfChangeAddLearnerNode, id)
	} else {
		apply(raftpb.ConfChangeAddNode, id)
	}
	apply(raftpb.ConfChangeRemoveNode, placeholderID)
}

func (c *Core) startRound() {
	c.recovery.round++
	clear(c.recovery.reports)
}

func (c *Core) tickRecovery() {
	if c.tickCount%probeIntervalTicks == 0 {
		c.recovery.isProbeDue = true
	}
}

func (c *Core) flushRecovery() {
	recovery := &c.recovery
	if c.tickCount < recovery.resumeTick {
		return
	}
	if !recovery.isRecovered {
		if !recovery.isAdmitted || c.leader == 0 {
			c.completeRound()
			c.drainRaft()
		}
		if recovery.isAdmitted && c.leader != 0 && !c.log.applied.Position.IsBefore(recovery.floor) {
			recovery.isRecovered = true
			c.config.Logger.Info("replica recovered", "applied_index", c.log.applied.Position.Index)
		}
	}
	// A replica without a leader also probes, because the leader may be a member that it has not heard of.
	if recovery.isProbeDue && (c.leader == 0 || !recovery.isAdmitted) {
		for _, member := range c.listPeers() {
			envelope := c.newEnvelope(uint64(member.ID))
			envelope.Body = &replicapb.Envelope_Probe{
				Probe: &replicapb.Probe{Round: recovery.round, NeedsAdmission: !recovery.isAdmitted && c.isClaimWitnessed()},
			}
			c.send(envelope)
		}
	}
	recovery.isProbeDue = false
	c.reportAdmissions()
}

func (c *Core) answerProbe(from uint64, probe *replicapb.Probe) {
	c.drainRaft()
	peer := c.ensurePeer(from)
	if probe.GetNeedsAdmission() && c.isLeading() && peer.admission.Term != c.hardState.Term && c.node.Propose(nil) == nil {
		c.drainRaft()
		peer.admission, peer.isAdmissionReported = c.log.getLastPosition(), false
	}
	c.sendReport(from, probe.GetRound())
}

// reportAdmissions saves a recovering peer the wait for its next probe.
func (c *Core) reportAdmissions() {
	for _, member := range c.membership.committed.Members {
		if peer := c.peers[member.Id]; peer != nil && !peer.isAdmissionReported && c.isAdmissionCommitted(peer) {
			peer.isAdmissionReported = true
			c.sendReport(member.Id, 0)
		}
	}
}

func (c *Core) isAdmissionCommitted(peer *peerState) bool {
	return c.isLeading() && peer.admission.Term == c.hardState.Term && peer.admission.Index <= c.hardState.Commit
}

func (c *Core) sendReport(to, round uint64) {
	report := c.newReport(round)
	if peer := c.ensurePeer(to); c.isAdmissionCommitted(peer) {
		report.Admission = peer.admission.Encode()
	}
	envelope := c.newEnvelope(to)
	envelope.Body = &replicapb.Envelope_Report{Report: report}
	c.send(envelope)
}

// newReport includes unsynced state: a candidate or leader may be counting on a forgotten message about it.
func (c *Core) newReport(round uint64) *replicapb.Report {
	return &replicapb.Report{
		Round:               round,
		Term:                c.hardState.Term,
		Last:                c.log.getLastPosition().Encode(),
		Committed:           c.log.getPosition(c.hardState.Commit).Encode(),
		CommittedMembership: c.log.getMembershipAt(c.hardState.Commit),
		LastMembership:      c.log.getMembershipAt(math.MaxUint64),
		Lineage:             c.lineage,
		Claims:              c.listClaims(),
		RecordedMembership:  c.membership.recorded,
	}
}

func (c *Core) recordReport(from uint64, report *replicapb.Report) error {
	for _, membership := range []*replicapb.Membership{report.GetCommittedMembership(), report.GetLastMembership()} {
		if err := validateMembership(membership); err != nil {
			return fmt.Errorf("report from replica %d: %w", from, err)
		}
	}
	if term := max(report.Term, report.Admission.GetTerm()); term > maxTerm {
		return fmt.Errorf("report from replica %d: term %d is invalid", from, term)
	}
	if !c.followLineage(report) || !c.mergeClaims(report.Claims...) {
		return nil
	}
	wasWitnessed := c.isClaimWitnessed()
	c.recovery.witnesses[from] = true
	c.observeReportedMemberships(report)
	if !c.recovery.isAdmitted && c.isClaimWitnessed() {
		c.recovery.isProbeDue = c.recovery.isProbeDue || !wasWitnessed
		if report.Admission != nil {
			c.admit(report.Admission.Term, NewPosition(report.Admission), "leader")
		}
	}
	if report.Round == c.recovery.round {
		c.recovery.reports[from] = report
	}
	return nil
}

// completeRound admits this replica if every voter has reported in the current round.
func (c *Core) completeRound() {
	if c.tickCount < introductionWaitTicks {
		return
	}
	c.recovery.reports[c.id] = c.newReport(0)
	term, floor, obstacle := c.evaluateRound()
	switch {
	case obstacle != "":
		if !c.recovery.isAdmitted {
			c.recovery.obstacle = obstacle
		}
		return
	case !c.recovery.isAdmitted:
		c.admit(term, floor, "all voters")
	case floor.IsBefore(c.recovery.floor):
		// The only holder of the earlier floor has lost it. Each round's floor is safe by itself.
		c.recovery.floor = floor
	}
	c.startRound()
}

// evaluateRound returns the bounds that the current round's reports give, or why they give none.
func (c *Core) evaluateRound() (term uint64, floor Position, obstacle string) {
	for _, id := range slices.Sorted(maps.Keys(c.peers)) {
		if compareLineages(c.peers[id].refusal.GetOtherLineage(), c.lineage) > 0 {
			return 0, floor, c.describeRefusal(id)
		}
	}
	if introduced := c.listIntroducedMembers(); len(introduced) > 0 {
		return 0, floor, fmt.Sprintf("member %d belongs to a newer membership and has not answered", introduced[0].Id)
	}
	membership := c.getNewestMembership()
	if obstacle := cmp.Or(c.describeMissingVoters(membership), c.describeMissingSeeds(membership)); obstacle != "" {
		return 0, floor, obstacle
	}
	for _, report := range c.recovery.reports {
		term = max(term, report.Term)
	}
	// A learner's position does not count: it cannot be elected, so no candidate might reach it.
	voterIDs := listVoterIDs(membership)
	var emptyIDs []uint64
	for _, id := range voterIDs {
		report := c.recovery.reports[id]
		if report.GetTerm() == 0 {
			emptyIDs = append(emptyIDs, id)
			continue
		}
		if last := NewPosition(report.Last); floor.IsBefore(last) {
			floor = last
		}
		// A member that a pending change promotes may know the change to be committed, and be the leader.
		if report.LastMembership.Index > membership.Index {
			obstacle = cmp.Or(obstacle, c.describeMissingVoters(report.LastMembership))
		}
	}
	if floor.IsBefore(startPosition) {
		obstacle = "no voter holds a history: run 'ledger init' for a new network, or 'ledger restore'"
	} else if floor != startPosition && len(emptyIDs) > len(voterIDs)/2 {
		obstacle = fmt.Sprintf("voters %v, a majority, have lost their data: run 'ledger salvage' and 'ledger restore'", emptyIDs)
	}
	return term, floor, cmp.Or(obstacle, c.describeForgottenMembership(floor))
}

func (c *Core) isLost(id uint64) bool {
	return slices.Contains(c.config.LostMemberIDs, protocol.ReplicaID(id))
}

// describeMissingVoters returns "" if every voter of membership has reported in the current round or is lost.
func (c *Core) describeMissingVoters(membership *replicapb.Membership) string {
	missingIDs := slices.DeleteFunc(listVoterIDs(membership), func(id uint64) bool { return c.recovery.reports[id] != nil || c.isLost(id) })
	if len(missingIDs) == 0 {
		return ""
	}
	for _, id := range missingIDs {
		if refusal := c.describeRefusal(id); refusal != "" {
			return refusal
		}
	}
	return fmt.Sprintf("no leader, and no answer from voters %v", missingIDs)
}

// describeMissingSeeds returns "" unless the configured members that are newer than membership, and have not reported,
// are a majority of the configured ones. Such members may be running the ledger without any of its voters.
func (c *Core) describeMissingSeeds(membership *replicapb.Membership) string {
	lastID := membership.Members[len(membership.Members)-1].Id
	var missingIDs []uint64
	for _, seed := range c.config.SeedMembers {
		if id := uint64(seed.ID); id > lastID && c.recovery.reports[id] == nil && !c.isLost(id) {
			missingIDs = append(missingIDs, id)
		}
	}
	if len(missingIDs) <= len(c.config.SeedMembers)/2 {
		return ""
	}
	return fmt.Sprintf("no answer from members %v, which the members setting lists and no voter's data directory does", missingIDs)
}

func (c *Core) admit(term uint64, floor Position, source string) {
	c.recovery.isAdmitted, c.recovery.fenceTerm, c.recovery.floor = true, term, floor
	c.recovery.obstacle = ""
	c.config.Logger.Info("replica admitted", "source", source, "fence_term", term, "floor_term", floor.Term, "floor_index", floor.Index)
	if term > c.hardState.Term {
		c.adoptTerm(term)
	}
	c.scheduleCampaign(0)
}

func (c *Core) adoptTerm(term uint64) {
	// Any message of a later term makes the library adopt that term, and this one has no other effect.
	c.stepLocal(&raftpb.Message{Type: raftpb.MsgForgetLeader.Enum(), Term: &term})
	c.drainRaft()
}
