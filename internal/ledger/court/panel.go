package court

import (
	"slices"
	"time"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/sortition"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/rules"
	"github.com/streamjury/streamjury/internal/protocol/transaction"
)

const (
	// minVotingPeriod covers a watch update, a ticket request, a few samples and the vote's commit.
	minVotingPeriod = 5 * time.Second
	// sampleDialTimeout is the time for which a sample waits for the answer to a dial.
	sampleDialTimeout = 5 * time.Second
	// minVotingRounds is the least length of any period in rounds.
	minVotingRounds = 3

	taskSample        = apiv1.PanelTask_PANEL_TASK_SAMPLE
	taskConfirmRecord = apiv1.PanelTask_PANEL_TASK_CONFIRM_RECORD
	taskConnect       = apiv1.PanelTask_PANEL_TASK_CONNECT
)

// GetVotingPeriod returns the time that the case's current panel, which has the given kind, has for its votes, if rounds
// are sealed on time.
func GetVotingPeriod(record *apiv1.Case, kind apiv1.PanelKind, epochLength time.Duration) time.Duration {
	// Jurors must outlast one permitted outage, whatever the charge. A repeat screening lasts as long, so that a relay
	// which behaves only while accused cannot drop much on average.
	period := 2 * epochLength
	switch task := GetCurrentPanel(record).GetTask(); {
	case task == taskConnect:
		// After a verdict on downtime one jury can outlast the excuses, because the time between juries counts for nothing.
		period = rules.GetDowntimeWatch(epochLength) + rules.GetExcusedRestart(epochLength)
		if LacksSurveyBudget(GetCurrentPanel(record)) { // Its survey and vote follow both excuses.
			period += rules.GetExcusedOutage(epochLength) + minVotingPeriod
		} else if len(record.GetPriorDowntime()) > 0 {
			period += rules.GetExcusedOutage(epochLength)
		}
	case task == taskConfirmRecord, task != taskSample && hasEvidence(record):
		period = epochLength / 4
	case kind == apiv1.PanelKind_PANEL_KIND_SCREENING && record.GetPriorCaseCount() == 0:
		period = epochLength / 2
	case record.GetSamplingHint() != nil: // Parts of the excuses do not shrink with the epoch.
		period += rules.GetExcusedRestart(epochLength)
		if record.GetRulesVersion() >= 3 { // A fault of whole streams needs a proof before and after an excused partition.
			period += rules.GetDowntimeWatch(epochLength)
		}
	}
	return max(period, minVotingPeriod)
}

// getMinSamplingPeriod returns the time in which a seat can vote on samples whose dials the accused leaves unanswered, or 0
// before rules 3. The sponsor sets the deadline, so the result is at most the period of an ordinary jury.
func (c *Court) getMinSamplingPeriod(openCase *apiv1.Case) time.Duration {
	if c.rulesVersion < 3 || GetCurrentPanel(openCase).Task != taskSample {
		return 0
	}
	return min(2*c.epochLength, sampleDialTimeout+c.ledger.GetLongestDeadline(protocol.RelayID(openCase.AccusedId))+minVotingPeriod)
}

// LacksSurveyBudget reports whether a jury that only connects cannot pay for its control relays. Its jurors then try them,
// and vote downtime, only once the outage ejects. An excused outage needs no verdict, because the accused is absent and unpaid.
func LacksSurveyBudget(panel *apiv1.Panel) bool {
	return panel.GetTask() == taskConnect && panel.SeatMessageBudget < rules.SurveyMessages
}

func (c *Court) countRounds(period time.Duration) uint64 {
	return uint64(max(minVotingRounds, (period+c.roundLength-1)/c.roundLength))
}

func (c *Court) getSeatCount(kind apiv1.PanelKind) uint32 {
	if kind == apiv1.PanelKind_PANEL_KIND_SCREENING {
		return c.parameters.ScreeningSize
	}
	return c.parameters.JurySize
}

func (c *Court) getReservation(panel *apiv1.Panel) uint64 {
	return uint64(panel.SeatMessageBudget) * uint64(c.getSeatCount(panel.Kind))
}

// orderPanel fixes every input of a draw except the randomness. The caller reserves the panel's budget.
func (c *Court) orderPanel(waiting *apiv1.Case, class apiv1.AdmissionClass, seatMessages uint32) *apiv1.Panel {
	pool := c.pools[len(c.pools)-1]
	membershipHash := pool.GetHash()
	panel := &apiv1.Panel{
		Kind:              waiting.NextPanelKind,
		BeaconRound:       uint64(c.sealedRound),
		MembershipEpoch:   pool.GetMembership().Epoch,
		MembershipHash:    membershipHash[:],
		SeatMessageBudget: seatMessages,
		AdmissionClass:    class,
	}
	waiting.Panels = append(waiting.Panels, panel)
	waiting.Status, waiting.NextPanelKind = apiv1.CaseStatus_CASE_STATUS_DRAWING, apiv1.PanelKind_PANEL_KIND_UNSPECIFIED
	c.indexCase(waiting)
	c.markChanged(waiting)
	return panel
}

func (c *Court) drawPanel(openCase *apiv1.Case, round protocol.Round, randomness protocol.Hash) {
	panel := GetCurrentPanel(openCase)
	panel.Seats = c.findPool(panel.MembershipEpoch).DrawSeats(
		randomness, protocol.CaseID(openCase.Id), len(openCase.Panels)-1, int(c.getSeatCount(panel.Kind)))
	panel.BeaconRound, panel.Randomness, panel.DrawnAtMs = uint64(round), randomness[:], int64(c.now)
	panel.DeadlineRound = uint64(c.sealedRound) + c.countRounds(max(GetVotingPeriod(openCase, panel.Kind, c.epochLength), c.getMinSamplingPeriod(openCase)))
	openCase.Status = apiv1.CaseStatus_CASE_STATUS_VOTING
	c.emitEvent(openCase, &apiv1.Event{Kind: &apiv1.Event_PanelDrawn{PanelDrawn: openCase.CloneVT()}})
}

func (c *Court) findPool(epoch uint64) *sortition.Pool {
	for _, pool := range c.pools {
		if pool.GetMembership().Epoch == epoch {
			return pool
		}
	}
	return nil
}

// prunePools deletes the earlier pools that no pending draw names.
func (c *Court) prunePools() {
	if len(c.pools) < 2 {
		return
	}
	oldestEpoch := c.pools[len(c.pools)-1].GetMembership().Epoch
	for _, openCase := range c.activeCases {
		if openCase.Status == apiv1.CaseStatus_CASE_STATUS_DRAWING {
			oldestEpoch = min(oldestEpoch, GetCurrentPanel(openCase).MembershipEpoch)
		}
	}
	c.pools = slices.DeleteFunc(c.pools, func(pool *sortition.Pool) bool { return pool.GetMembership().Epoch < oldestEpoch })
}

// endPanel returns the unspent seat budget of the case's running panel, if any. The caller must then change the
// case's status.
func (c *Court) endPanel(openCase *apiv1.Case) {
	if hasLivePanel(openCase) {
		c.policy.settleReservation(GetCurrentPanel(openCase))
	}
}

// estimateSpending charges each seat what its vote claims, up to 1.25 times the median claim, so that colluders
// cannot inflate the total. A seat without a vote sampled no longer than the last voter, and is charged that cap.
func estimateSpending(panel *apiv1.Panel) uint64 {
	var claims []uint64
	for _, vote := range panel.Votes {
		// The vote is itself a message.
		seatClaim := uint64(vote.Ballot.Samples.GetMessageCount())/uint64(vote.SeatCount) + 1
		claims = append(claims, slices.Repeat([]uint64{seatClaim}, int(vote.SeatCount))...)
	}
	seatCap := uint64(panel.SeatMessageBudget)
	if slices.Sort(claims); len(claims) > 0 {
		seatCap = min(seatCap, claims[len(claims)/2]*5/4)
	}
	spentCount := seatCap * uint64(len(panel.Seats)-len(claims))
	for _, claim := range claims {
		spentCount += min(claim, seatCap)
	}
	return spentCount
}

// CastVote records the juror's vote for all of its seats on the case's current panel, and decides the panel when
// the remaining seats cannot change its outcome. An identical repeat succeeds without effect, and a NewRetraction replaces the ballot.
func (c *Court) CastVote(jurorID protocol.RelayID, ballot *apiv1.CastVote) error {
	if err := checkBallot(ballot); err != nil {
		return err
	}
	openCase := c.cases[protocol.CaseID(ballot.CaseId)]
	if openCase == nil {
		return transaction.Reject(transaction.NotFound, "case %d is not open", ballot.CaseId)
	}
	if openCase.Status != apiv1.CaseStatus_CASE_STATUS_VOTING || int(ballot.PanelIndex) != len(openCase.Panels)-1 {
		return transaction.Reject(transaction.WrongState, "panel %d of case %d takes no votes: the case has %d panels and status %v",
			ballot.PanelIndex, openCase.Id, len(openCase.Panels), openCase.Status)
	}
	panel := GetCurrentPanel(openCase)
	if ballot.AnnouncesRestart {
		return c.recordRestart(openCase, jurorID)
	}
	seatCount := CountSeats(panel, jurorID)
	if seatCount == 0 {
		return transaction.Reject(transaction.Unauthorized, "relay %d has no seat on panel %d of case %d", jurorID, ballot.PanelIndex, openCase.Id)
	}
	for _, vote := range panel.Votes {
		if vote.JurorId != uint32(jurorID) {
			continue
		}
		if vote.Ballot.EqualVT(ballot) {
			return nil
		}
		if IsRetraction(openCase, jurorID, ballot) {
			vote.Ballot = ballot.CloneVT()
			c.markChanged(openCase)
			return nil
		}
		return transaction.Reject(transaction.Conflict, "relay %d already voted %v on panel %d of case %d",
			jurorID, vote.Ballot.Finding, ballot.PanelIndex, openCase.Id)
	}
	vote := &apiv1.Vote{JurorId: uint32(jurorID), SeatCount: seatCount, Ballot: ballot.CloneVT(), CastAtMs: int64(c.now)}
	if err := c.policy.assessVote(openCase, vote); err != nil {
		return err
	}
	panel.Votes = append(panel.Votes, vote)
	c.markChanged(openCase)
	c.evaluatePanel(openCase, false)
	return nil
}

func checkBallot(ballot *apiv1.CastVote) error {
	if ballot.GetAnnouncesRestart() && ballot.Finding == apiv1.Finding_FINDING_UNSPECIFIED {
		return nil
	}
	if finding := ballot.GetFinding(); finding < apiv1.Finding_FINDING_INNOCENT || finding > apiv1.Finding_FINDING_ABSTAIN {
		return transaction.Reject(transaction.Malformed, "finding is %v, expected one of FINDING_INNOCENT to FINDING_ABSTAIN", finding)
	}
	return checkSamples(ballot.Samples)
}

// enqueueCase ends the case's running panel, if any, and makes the case wait for a panel of the given kind.
func (c *Court) enqueueCase(openCase *apiv1.Case, kind apiv1.PanelKind) {
	c.endPanel(openCase)
	openCase.Status, openCase.NextPanelKind, openCase.QueuedAtMs = apiv1.CaseStatus_CASE_STATUS_WAITING, kind, int64(c.now)
	c.policy.noteQueued(openCase)
	c.markChanged(openCase)
}
