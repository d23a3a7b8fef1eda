package audit

import (
	"slices"
	"time"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/court"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/stream/subscribercore"
)

const (
	// minConclusiveCount is the fewest samples that support an acquittal.
	minConclusiveCount = 3
	// minVoteTime is the time that a vote gets to reach the ledger, and the least time for samples.
	minVoteTime = time.Second
)

// Juror serves a relay's seats on screening panels and juries.
type Juror struct {
	engine
	duties []*duty
}

// task is the part of a juror's duty that depends on the kind of panel.
type task interface {
	// handleEvent takes every event of the Juror, after the engine has, and each verifiedSample of the accused.
	handleEvent(now time.Time, event Event)
	// selectBallot follows each Step. It returns nil until the vote is decided.
	selectBallot(now time.Time) *apiv1.CastVote
}

// verifiedSample is a conclusive sample, or a part of one, whose loss the accused owed.
type verifiedSample struct{ *Sample }

func (verifiedSample) isEvent() {}

// duty is a juror's work on one panel, for all of its seats there.
type duty struct {
	*seat
	task task
	// hasVoted keeps a duty from starting again before its vote is recorded.
	hasVoted bool
}

// seat is what every task knows of its panel and its samples.
type seat struct {
	*suspect
	juror      *Juror
	record     *apiv1.Case
	panel      *apiv1.Panel
	panelIndex int
	// The task is asked for its ballot at voteAt, which it sets, and at lastVoteAt, which the ledger sets.
	voteAt, lastVoteAt time.Time
	// wasStalled is true once a ledger outage has stopped the samples.
	wasStalled bool
}

// NewJuror returns the Core of relay config.Self.
func NewJuror(config Config) *Juror {
	juror := &Juror{engine: engine{config: config}}
	juror.judgeSample = func(now time.Time, audited *suspect, sample *Sample) {
		juror.findDuty(audited.relay).task.handleEvent(now, verifiedSample{sample})
	}
	return juror
}

// GetWakeTime implements Core.
func (j *Juror) GetWakeTime() time.Time {
	wakeAt := j.getWakeTime()
	for _, current := range j.duties {
		if !current.hasVoted {
			wakeAt = subscribercore.GetEarliest(wakeAt, current.getVoteTime())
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
	case LedgerStalled:
		for _, current := range j.duties {
			current.stalledAt, current.wasStalled = subscribercore.GetEarliest(current.stalledAt, event.Since), true
			j.scheduleSuspect(now, current.suspect)
		}
	}
	j.duties = slices.DeleteFunc(j.duties, func(current *duty) bool {
		return current.hasVoted && now.Sub(current.lastVoteAt) > j.config.EpochLength
	})
	for _, current := range j.duties {
		if current.hasVoted {
			continue
		}
		current.task.handleEvent(now, event)
		if ballot := current.task.selectBallot(now); ballot != nil {
			j.removeSuspect(current.suspect)
			j.submitBody(&apiv1.TransactionBody{Action: &apiv1.TransactionBody_CastVote{CastVote: ballot}})
			current.hasVoted = true
		}
	}
	return j.actions
}

func (j *Juror) findDuty(accused protocol.RelayID) *duty {
	if index := slices.IndexFunc(j.duties, func(current *duty) bool { return current.relay == accused }); index >= 0 {
		return j.duties[index]
	}
	return nil
}

func (j *Juror) applyCase(now time.Time, update CaseUpdated) {
	record, panel := update.Case, court.GetCurrentPanel(update.Case)
	current := j.findDuty(protocol.RelayID(record.GetAccusedId()))
	if panel == nil || current != nil && uint64(current.caseID) > record.GetId() {
		return
	}
	isVoteDue := record.GetStatus() == apiv1.CaseStatus_CASE_STATUS_VOTING && court.CountSeats(panel, j.config.Self) > 0 && !court.HasVoted(panel, j.config.Self)
	if current != nil && (!isVoteDue || uint64(current.caseID) != record.GetId() || current.panelIndex != len(record.GetPanels())-1) {
		j.removeSuspect(current.suspect)
		j.duties = slices.DeleteFunc(j.duties, func(other *duty) bool { return other == current })
		current = nil
	}
	if !isVoteDue {
		return
	} else if current == nil {
		current = j.addDuty(now, update)
	} else if !current.stalledAt.IsZero() {
		current.resumeAfterStall(now)
	}
	remaining := update.Deadline.Sub(now)
	current.record, current.panel = record, panel
	current.lastVoteAt = subscribercore.GetEarliest(current.lastVoteAt, update.Deadline.Add(-min(remaining/2, minVoteTime+remaining/20)))
}

func (j *Juror) addDuty(now time.Time, update CaseUpdated) *duty {
	record, panel := update.Case, court.GetCurrentPanel(update.Case)
	added := &duty{seat: &seat{juror: j, record: record, panel: panel, panelIndex: len(record.GetPanels()) - 1}}
	switch {
	case panel.GetTask() == apiv1.PanelTask_PANEL_TASK_CONFIRM_RECORD:
		added.startSamples(now, selectRecordPolicy(record, panel), update.Deadline)
		added.task = &recordTask{seat: added.seat}
	case panel.GetKind() == apiv1.PanelKind_PANEL_KIND_SCREENING:
		added.startSamples(now, &screeningPolicy, update.Deadline)
		added.task = newScreeningTask(added.seat)
	default:
		added.startSamples(now, &jurorPolicy, update.Deadline)
		added.task = newJuryTask(now, added.seat)
	}
	j.duties = append(j.duties, added)
	return added
}

func (s *seat) countSeats() float64 { return float64(court.CountSeats(s.panel, s.juror.config.Self)) }

// startSamples spreads the budget of all of the juror's seats over the policy's duration.
func (s *seat) startSamples(now time.Time, parameters *policy, deadline time.Time) {
	epochLength, messageCount := s.juror.config.EpochLength, s.countSeats()*float64(s.panel.GetSeatMessageBudget())
	s.suspect = s.juror.addSuspect(now, protocol.RelayID(s.record.GetAccusedId()), parameters, newBudget(messageCount))
	duration := max(minVoteTime, min(deadline.Sub(now), scaleDuration(epochLength, parameters.durationEpochs)))
	s.caseID, s.rateScale, s.voteAt = protocol.CaseID(s.record.GetId()), messageCount*epochLength.Seconds()/duration.Seconds(), now.Add(duration)
}

// resumeAfterStall adds the time of a ledger outage to the seat's period, as the ledger does.
func (s *seat) resumeAfterStall(now time.Time) {
	if !s.voteAt.IsZero() {
		s.voteAt = s.voteAt.Add(now.Sub(s.stalledAt))
	}
	if s.pacing != nil {
		s.pacing.endsAt = s.pacing.endsAt.Add(now.Sub(s.stalledAt))
	}
	s.stalledAt, s.lastVoteAt, s.suspectedAt = time.Time{}, time.Time{}, now
	if s.juror.scheduleSuspect(now, s.suspect); len(s.unverified) > 0 {
		s.juror.refreshTarget(now, s.suspect, now)
	}
}

func (s *seat) getVoteTime() time.Time {
	if !s.stalledAt.IsZero() {
		return time.Time{}
	}
	return subscribercore.GetEarliest(s.voteAt, s.lastVoteAt)
}

// hasOpenSamples reports whether a sample's result is still to come.
func (s *seat) hasOpenSamples() bool { return s.runningCount+len(s.unverified) > 0 }

func (s *seat) newBallot(now time.Time, finding apiv1.Finding, found proof) *apiv1.CastVote {
	summary := s.summarizeSamples(now, found)
	summary.MessageCount = uint32(s.budget.getSpent())
	return &apiv1.CastVote{
		CaseId: uint64(s.caseID), PanelIndex: uint32(s.panelIndex), Finding: finding, Samples: summary,
		ObservedLoss: finding == apiv1.Finding_FINDING_GUILTY,
	}
}

// selectLastBallot ends a seat that has proved nothing. isSuspicious evidence is no ground for an acquittal, which costs the
// flaggers their deposits. It returns nil while open samples may still decide: one of a silent relay can outlast a short epoch.
func (s *seat) selectLastBallot(now time.Time, isSuspicious bool) *apiv1.CastVote {
	if !isSuspicious && len(s.unverified) == 0 && s.sampleCount >= minConclusiveCount {
		return s.newBallot(now, apiv1.Finding_FINDING_INNOCENT, proof{})
	} else if s.hasOpenSamples() && !isDue(now, s.lastVoteAt) {
		s.voteAt = now.Add(getRefreshInterval(s.juror.config.EpochLength))
		return nil
	}
	return s.newBallot(now, apiv1.Finding_FINDING_ABSTAIN, proof{})
}
