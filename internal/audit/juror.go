package audit

import (
	"slices"
	"time"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/rules"
	"github.com/streamjury/streamjury/internal/subscribercore"
)

const (
	// maxThresholdSeats caps the power to which several seats raise a juror's threshold. 250^-4 is far below P2's bound.
	maxThresholdSeats = 4
	// handshakesPerEpoch spaces the attempts to reach an absent relay so that a restart fails about two.
	handshakesPerEpoch = 40
	// maxControls is the number of other relays of which one must answer before a failure counts.
	maxControls = 3
	// minConclusiveCount is the fewest samples that support an acquittal, or handshakes that support a vote of downtime.
	minConclusiveCount = 3
	// minVoteTime is the time that a vote gets to reach the ledger, and the least time for samples.
	minVoteTime = time.Second
)

// Juror serves a relay's seats on screening panels and juries.
type Juror struct {
	engine
	seats []*seat
}

// seat is the juror's duty on one panel, for all of its seats there.
type seat struct {
	*suspect
	panel        *apiv1.Panel
	panelIndex   int
	logThreshold float64
	// voteAt is when the juror votes without a proof. It follows a total outage until watchUntil before it votes.
	voteAt, watchUntil time.Time

	// handshakeAt is the next attempt to reach an absent accused. It is zero while one is in progress.
	handshakeAt time.Time
	// unreachable covers the handshakes that failed since the last one that completed.
	unreachable downtime
	// ballot is a vote of downtime that waits for a handshake to set is_unreachable.
	ballot   *apiv1.CastVote
	hasVoted bool
}

// NewJuror returns the Core of relay config.Self.
func NewJuror(config Config) *Juror {
	juror := &Juror{engine: engine{config: config}}
	juror.judgeSample = func(now time.Time, audited *suspect, _ *Sample) { juror.decideVote(now, juror.findSeat(audited.relay)) }
	return juror
}

// GetWakeTime implements Core.
func (j *Juror) GetWakeTime() time.Time {
	wakeAt := j.getWakeTime()
	for _, held := range j.seats {
		if held.ballot == nil {
			wakeAt = subscribercore.GetEarliest(wakeAt, subscribercore.GetEarliest(held.voteAt, held.handshakeAt))
		}
	}
	return wakeAt
}

// Step implements Core.
func (j *Juror) Step(now time.Time, event Event) []Action {
	j.applyEvent(now, event)
	switch event := event.(type) {
	case CaseUpdated:
		j.applyCase(now, event)
	case HandshakeEnded:
		j.applyHandshake(now, event)
	case SurveyEnded:
		if held := j.findSeat(event.Accused); held != nil && held.ballot.GetIsUnreachable() && !held.hasVoted {
			held.ballot.ControlCount, held.ballot.UnreachableControlCount = uint32(event.AttemptCount), uint32(event.FailedCount)
			j.submitBallot(held)
		}
	}
	j.seats = slices.DeleteFunc(j.seats, func(held *seat) bool { return held.hasVoted && now.Sub(held.voteAt) > j.config.EpochLength })
	for _, held := range j.seats {
		if held.ballot == nil && isDue(now, held.handshakeAt) {
			held.handshakeAt = now.Add(j.config.EpochLength / handshakesPerEpoch)
			if held.needsHandshakes() {
				j.attemptHandshake(now, held)
			}
		}
		if isDue(now, held.voteAt) {
			j.decideVote(now, held)
		}
	}
	return j.actions
}

func (j *Juror) findSeat(accused protocol.RelayID) *seat {
	if index := slices.IndexFunc(j.seats, func(held *seat) bool { return held.relay == accused }); index >= 0 {
		return j.seats[index]
	}
	return nil
}

func (j *Juror) applyCase(now time.Time, update CaseUpdated) {
	record, self := update.Case, uint32(j.config.Self)
	held, panelIndex := j.findSeat(protocol.RelayID(record.GetAccusedId())), len(record.GetPanels())-1
	if panelIndex < 0 || held != nil && uint64(held.caseID) > record.GetId() {
		return
	}
	panel := record.GetPanels()[panelIndex]
	isVoteDue := record.GetStatus() == apiv1.CaseStatus_CASE_STATUS_VOTING && slices.Contains(panel.GetSeats(), self) &&
		!slices.ContainsFunc(panel.GetVotes(), func(vote *apiv1.Vote) bool { return vote.GetJurorId() == self })
	if held != nil && (!isVoteDue || uint64(held.caseID) != record.GetId() || held.panelIndex != panelIndex) {
		j.removeSuspect(held.suspect)
		j.seats = slices.DeleteFunc(j.seats, func(other *seat) bool { return other == held })
		held = nil
	}
	if !isVoteDue {
		return
	} else if held == nil {
		held = j.addSeat(now, update, panelIndex)
	}
	remaining := update.Deadline.Sub(now)
	held.voteAt = subscribercore.GetEarliest(held.voteAt, update.Deadline.Add(-min(remaining/2, minVoteTime+remaining/20)))
}

func (j *Juror) addSeat(now time.Time, update CaseUpdated, panelIndex int) *seat {
	record := update.Case
	panel, parameters, seatCount := record.GetPanels()[panelIndex], &jurorPolicy, 0.0
	for _, holder := range panel.GetSeats() {
		if protocol.RelayID(holder) == j.config.Self {
			seatCount++
		}
	}
	added := &seat{panel: panel, panelIndex: panelIndex, logThreshold: parameters.logThreshold * min(seatCount, maxThresholdSeats), handshakeAt: now}
	switch {
	case panel.GetTask() == apiv1.PanelTask_PANEL_TASK_CONFIRM_RECORD:
		parameters = &confirmationPolicy
	case panel.GetKind() == apiv1.PanelKind_PANEL_KIND_SCREENING:
		parameters, added.logThreshold = &screeningPolicy, screeningPolicy.logThreshold
	case len(record.GetPriorDowntime()) > 0 || panel.GetTask() == apiv1.PanelTask_PANEL_TASK_CONNECT:
		added.watchUntil = now.Add(rules.GetDowntimeWatch(j.config.EpochLength))
	}
	messageCount := seatCount * float64(panel.GetSeatMessageBudget())
	added.suspect = j.addSuspect(now, protocol.RelayID(record.GetAccusedId()), parameters, &budget{capacity: newCost(messageCount), fill: 1})
	duration := max(minVoteTime, min(update.Deadline.Sub(now), scaleDuration(j.config.EpochLength, parameters.durationEpochs)))
	added.caseID, added.rateScale = protocol.CaseID(record.GetId()), messageCount*j.config.EpochLength.Seconds()/duration.Seconds()
	added.voteAt = now.Add(duration)
	if panel.GetTask() == apiv1.PanelTask_PANEL_TASK_CONNECT {
		added.rateScale = 0
	}
	j.seats = append(j.seats, added)
	return added
}

// needsHandshakes reports whether the accused cannot be expected to serve a sample.
func (s *seat) needsHandshakes() bool {
	isOffStreams := s.isAbsent || !s.targetAt.IsZero() && len(s.streams) == 0
	return s.panel.GetTask() == apiv1.PanelTask_PANEL_TASK_CONNECT || s.panel.GetTask() == apiv1.PanelTask_PANEL_TASK_SAMPLE && isOffStreams
}

func (j *Juror) attemptHandshake(now time.Time, held *seat) {
	attempt, holders := AttemptHandshake{Relay: held.relay}, held.panel.GetSeats()
	for _, index := range j.config.Random.Perm(len(holders)) {
		control := protocol.RelayID(holders[index])
		if control != j.config.Self && control != held.relay && len(attempt.Controls) < maxControls && !slices.Contains(attempt.Controls, control) {
			attempt.Controls = append(attempt.Controls, control)
		}
	}
	held.handshakeAt, j.actions = time.Time{}, append(j.actions, attempt)
	held.budget.spendMessages(now, exchangeMessages)
}

func (j *Juror) applyHandshake(now time.Time, result HandshakeEnded) {
	held := j.findSeat(result.Relay)
	if held == nil || held.hasVoted || !held.handshakeAt.IsZero() {
		return
	}
	held.handshakeAt = now.Add(j.config.EpochLength / handshakesPerEpoch)
	hasFailed := !result.IsReachable && result.IsControlReachable
	if held.ballot != nil {
		j.completeDowntimeBallot(now, held, hasFailed)
		return
	}
	outage := &held.unreachable
	if hasFailed {
		outage.firstAt, outage.lastAt = subscribercore.GetEarliest(outage.firstAt, now), now
		outage.total, outage.failedCount = outage.getSpan(), outage.failedCount+1
		held.sampleCount, held.failedCounts[classPath] = held.sampleCount+1, held.failedCounts[classPath]+1
	}
	switch {
	case outage.failedCount >= minConclusiveCount && (result.IsReachable || !now.Before(held.watchUntil)):
		j.voteUnreachable(now, held, hasFailed)
	case result.IsReachable && held.panel.GetTask() == apiv1.PanelTask_PANEL_TASK_CONNECT:
		held.sampleCount++
		j.prepareBallot(now, held, apiv1.Finding_FINDING_INNOCENT, proof{})
		j.submitBallot(held)
	case result.IsReachable:
		*outage = downtime{}
	}
}

func (j *Juror) voteUnreachable(now time.Time, held *seat, isUnreachable bool) {
	j.prepareBallot(now, held, apiv1.Finding_FINDING_UNAVAILABLE, proof{class: classPath, downtime: held.unreachable})
	j.completeDowntimeBallot(now, held, isUnreachable)
}

// completeDowntimeBallot submits the ballot. For an unreachable accused it first finds out whether the outage is shared.
func (j *Juror) completeDowntimeBallot(now time.Time, held *seat, isUnreachable bool) {
	if held.ballot.IsUnreachable = isUnreachable; !isUnreachable || held.panel.GetKind() == apiv1.PanelKind_PANEL_KIND_SCREENING {
		j.submitBallot(held)
		return
	}
	held.budget.spendMessages(now, exchangeMessages*rules.ControlRelayCount)
	j.actions = append(j.actions, SurveyRelays{Accused: held.relay, Count: rules.ControlRelayCount})
}

// decideVote votes if the samples, or the time, allow it.
func (j *Juror) decideVote(now time.Time, held *seat) {
	isLastChance := isDue(now, held.voteAt)
	if held.ballot != nil {
		return
	} else if held.panel.GetTask() == apiv1.PanelTask_PANEL_TASK_CONFIRM_RECORD {
		j.confirmRecord(now, held, isLastChance)
		return
	}
	found, isProved := held.findProof(now, classRelay, held.logThreshold, j.config.EpochLength)
	switch {
	case isProved && found.class == classRelay:
		j.prepareBallot(now, held, apiv1.Finding_FINDING_GUILTY, found)
	case isProved && (isLastChance || !found.isDown || !now.Before(held.watchUntil)):
		if j.prepareBallot(now, held, apiv1.Finding_FINDING_UNAVAILABLE, found); !held.handshakeAt.IsZero() {
			j.attemptHandshake(now, held)
		}
		return
	case !isLastChance:
		if isProved {
			held.provedUntil = held.watchUntil
		}
		return
	case held.unreachable.failedCount >= minConclusiveCount:
		j.voteUnreachable(now, held, true)
		return
	default:
		// Evidence that would pass a screening is no ground for an acquittal, which costs the flaggers their deposits.
		finding := apiv1.Finding_FINDING_INNOCENT
		if _, isSuspicious := held.findProof(now, classRelay, screeningPolicy.logThreshold, j.config.EpochLength); isSuspicious || held.sampleCount < minConclusiveCount {
			finding = apiv1.Finding_FINDING_ABSTAIN
		}
		j.prepareBallot(now, held, finding, proof{})
	}
	j.submitBallot(held)
}

// confirmRecord votes a sentinel's charge. The juror's own samples decide only whether the accused is slashed.
func (j *Juror) confirmRecord(now time.Time, held *seat, isLastChance bool) {
	if held.failedCounts[classRelay] == 0 && !isLastChance {
		return
	}
	if record := held.panel.GetRecord().GetRecord(); record.GetCharge() == apiv1.Charge_CHARGE_DROPPING {
		j.prepareBallot(now, held, apiv1.Finding_FINDING_GUILTY, proof{})
	} else {
		j.prepareBallot(now, held, apiv1.Finding_FINDING_UNAVAILABLE, proof{})
		held.ballot.Samples.Downtime = record.GetSamples().GetDowntime()
	}
	j.submitBallot(held)
}

// prepareBallot ends the seat's audit.
func (j *Juror) prepareBallot(now time.Time, held *seat, finding apiv1.Finding, found proof) {
	j.removeSuspect(held.suspect)
	held.ballot = &apiv1.CastVote{
		CaseId: uint64(held.caseID), PanelIndex: uint32(held.panelIndex), Finding: finding, Samples: held.summarizeSamples(now, found),
		ObservedLoss: finding == apiv1.Finding_FINDING_GUILTY && held.failedCounts[classRelay] > 0,
	}
}

func (j *Juror) submitBallot(held *seat) {
	held.hasVoted, held.ballot.Samples.MessageCount = true, uint32((1-held.budget.fill)*held.budget.capacity.messages)
	j.submitBody(&apiv1.TransactionBody{Action: &apiv1.TransactionBody_CastVote{CastVote: held.ballot}})
}
