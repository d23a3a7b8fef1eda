package audit

import (
	"slices"
	"time"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/court"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/rules"
	"github.com/streamjury/streamjury/internal/stream/subscribercore"
)

const (
	// maxThresholdSeats caps the power to which several seats raise a juror's threshold. 250^-4 is far below P2's bound.
	maxThresholdSeats = 4
	// minConclusiveCount is the fewest samples that support an acquittal, or handshakes that support a vote of downtime.
	minConclusiveCount = 3
	// minVoteTime is the time that a vote gets to reach the ledger, and the least time for samples.
	minVoteTime = time.Second
)

// Juror serves a relay's seats on screening panels and juries.
type Juror struct {
	engine
	seats       []*seat
	retractions []*retraction
}

// seat is the juror's duty on one panel, for all of its seats there.
type seat struct {
	*suspect
	record       *apiv1.Case
	panel        *apiv1.Panel
	panelIndex   int
	logThreshold float64
	// The juror votes without a proof at voteAt, which failures postpone, or at lastVoteAt, which the ledger sets.
	voteAt, lastVoteAt time.Time

	watch        downtimeWatch
	reachability reachability
	check        recordCheck
	// routedReachability leaves out the handshakes without a route. missingRouteCount is the number of those since any other result.
	routedReachability reachability
	missingRouteCount  int
	// isRoutedView marks the copy that selectBallotEvidence returns.
	isRoutedView bool
	// silence, when set, replaces the seat's samples.
	silence *silenceAudit
	// hasReachedAccused ends a panel whose task is to connect.
	hasReachedAccused bool
	hasVoted          bool
}

func (s *seat) isScreening() bool { return s.panel.GetKind() == apiv1.PanelKind_PANEL_KIND_SCREENING }

func (s *seat) getVoteTime() time.Time {
	if !s.stalledAt.IsZero() {
		return time.Time{}
	}
	return subscribercore.GetEarliest(s.voteAt, s.lastVoteAt)
}

// NewJuror returns the Core of relay config.Self.
func NewJuror(config Config) *Juror {
	juror := &Juror{engine: engine{config: config}}
	juror.judgeSample, juror.fitBudget = juror.recordSample, juror.fitSeatToBudget
	return juror
}

// GetWakeTime implements Core.
func (j *Juror) GetWakeTime() time.Time {
	wakeAt := j.getWakeTime()
	for _, held := range j.seats {
		if !held.hasVoted {
			wakeAt = subscribercore.GetEarliest(wakeAt, subscribercore.GetEarliest(held.getVoteTime(), held.reachability.handshakeAt))
		}
	}
	for _, pending := range j.retractions {
		wakeAt = subscribercore.GetEarliest(wakeAt, pending.handshakeAt)
	}
	return wakeAt
}

// Step implements Core.
func (j *Juror) Step(now time.Time, event Event) []Action {
	j.applyEvent(now, event)
	switch event := event.(type) {
	case CaseUpdated:
		j.applyCase(now, event)
		j.updateRetraction(now, event.Case)
	case LedgerStalled:
		j.retractions = nil // The next CaseUpdated restores them.
		for _, held := range j.seats {
			held.stalledAt = subscribercore.GetEarliest(held.stalledAt, event.Since)
			j.scheduleSuspect(now, held.suspect)
		}
	case SampleEnded:
		if held := j.findSeat(event.Sample.sampler.suspect.relay); held != nil && held.suspect == event.Sample.sampler.suspect && held.policy == &confirmationPolicy {
			if held.check.addSample(event.Sample); held.voteAt.IsZero() || held.hasExcessSkips() {
				held.voteAt = now
			}
		}
	case HandshakeEnded:
		j.applyRetractionHandshake(now, event)
		if held := j.findSeat(event.Relay); held.awaitsHandshakes() {
			j.applyHandshake(now, held, event)
			j.decideVote(now, held)
		}
	case SurveyEnded:
		if held := j.findSeat(event.Accused); held.awaitsHandshakes() {
			j.applySurvey(now, held, event)
			j.decideVote(now, held)
		}
	}
	j.seats = slices.DeleteFunc(j.seats, func(held *seat) bool { return held.hasVoted && now.Sub(held.lastVoteAt) > j.config.EpochLength })
	for _, held := range j.seats {
		if held.silence != nil && !held.hasVoted {
			j.advanceSilenceAudit(now, held)
		}
		if held.isExhausted() {
			held.voteAt = now
		}
		if isDue(now, held.getVoteTime()) {
			j.decideVote(now, held)
		} else if !held.hasVoted {
			j.attemptDueHandshake(now, held)
		}
	}
	j.advanceRetractions(now)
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
	} else if !held.stalledAt.IsZero() {
		j.resumeSeat(now, held)
	}
	remaining := update.Deadline.Sub(now)
	held.lastVoteAt = subscribercore.GetEarliest(held.lastVoteAt, update.Deadline.Add(-min(remaining/2, minVoteTime+remaining/20)))
}

// resumeSeat adds the time of a ledger outage to the seat's period, as the ledger does.
func (j *Juror) resumeSeat(now time.Time, held *seat) {
	if !held.voteAt.IsZero() {
		held.voteAt = held.voteAt.Add(now.Sub(held.stalledAt))
	}
	if held.pacing != nil {
		held.pacing.endsAt = held.voteAt
	}
	held.stalledAt, held.lastVoteAt, held.suspectedAt = time.Time{}, time.Time{}, now
	if j.scheduleSuspect(now, held.suspect); len(held.unverified) > 0 {
		j.refreshTarget(now, held.suspect, now)
	}
}

func (j *Juror) addSeat(now time.Time, update CaseUpdated, panelIndex int) *seat {
	record := update.Case
	panel, parameters, seatCount := record.GetPanels()[panelIndex], &jurorPolicy, 0.0
	for _, holder := range panel.GetSeats() {
		if protocol.RelayID(holder) == j.config.Self {
			seatCount++
		}
	}
	added := &seat{
		record: record, panel: panel, panelIndex: panelIndex, logThreshold: parameters.logThreshold * min(seatCount, maxThresholdSeats),
		reachability: reachability{handshakeAt: now},
	}
	switch {
	case panel.GetTask() == apiv1.PanelTask_PANEL_TASK_CONFIRM_RECORD:
		parameters = &confirmationPolicy
	case added.isScreening():
		parameters, added.logThreshold = &screeningPolicy, screeningPolicy.logThreshold
	}
	messageCount := seatCount * float64(panel.GetSeatMessageBudget())
	added.suspect = j.addSuspect(now, protocol.RelayID(record.GetAccusedId()), parameters, &budget{capacity: newCost(messageCount), fill: 1})
	duration := max(minVoteTime, min(update.Deadline.Sub(now), scaleDuration(j.config.EpochLength, parameters.durationEpochs)))
	added.caseID, added.rateScale = protocol.CaseID(record.GetId()), messageCount*j.config.EpochLength.Seconds()/duration.Seconds()
	added.voteAt = now.Add(duration)
	if panel.GetTask() == apiv1.PanelTask_PANEL_TASK_CONNECT {
		added.rateScale, added.voteAt = 0, time.Time{}
	} else if court.WatchesSilence(record) {
		added.rateScale, added.voteAt = 0, time.Time{}
		added.silence = &silenceAudit{sampler: sampler{suspect: added.suspect}, pendingCount: watchesPerSeat * int(min(seatCount, maxThresholdSeats))}
	} else if hint := record.GetSamplingHint(); hint != nil && parameters == &jurorPolicy {
		added.followHint(hint, j.config.EpochLength)
		added.paceSamples(now, true, j.config.EpochLength)
	} else if added.isScreening() && panelIndex == 0 && court.HasSilenceBacking(record) {
		added.samplers[freshSampler].setHint(court.NewSilenceHint(), j.config.EpochLength) // Brief samples confirm a silence sooner.
	} else if parameters == &jurorPolicy {
		added.pacing = &seatPacing{duration: duration, endsAt: added.voteAt}
	}
	j.seats = append(j.seats, added)
	return added
}

func (j *Juror) recordSample(now time.Time, audited *suspect, sample *Sample) {
	held, hasFailed, epochLength := j.findSeat(audited.relay), sample.getDowntimeLoss() > 0, j.config.EpochLength
	if sample.window.isWatch {
		j.recordWatch(now, held, sample)
		return
	}
	watch := &held.watch
	if watch.addSample(sample); hasFailed && held.panel.GetTask() == apiv1.PanelTask_PANEL_TASK_SAMPLE {
		held.separateMissingRoutes(now, sample, epochLength)
		if found, isProved := held.findProof(now, classPath, held.logThreshold, epochLength); isProved && watch.provingSampler == nil {
			held.followProof(found, epochLength)
		}
		watch.testIntermittence(held.logThreshold, epochLength)
		if sample.outage.fault == subscribercore.FaultDisconnected && !held.isScreening() {
			held.noteDisconnection(now)
			j.attemptDueHandshake(now, held)
		}
	}
	if held.panel.GetTask() == apiv1.PanelTask_PANEL_TASK_SAMPLE {
		sample.sampler.setEmphasizedStreams(sample.sampler.history.listDownStreams(), epochLength)
	}
	if held.focus.sampler != nil {
		held.paceSamples(now, sample.hasLoss(), epochLength)
	}
	j.decideVote(now, held)
}

// decideVote votes if the samples, or the time, allow it. A jury follows downtime until that ejects, or has ended.
func (j *Juror) decideVote(now time.Time, held *seat) {
	isLastChance, epochLength := isDue(now, held.getVoteTime()), j.config.EpochLength
	if held.hasVoted {
		return
	} else if held.panel.GetTask() == apiv1.PanelTask_PANEL_TASK_CONFIRM_RECORD {
		j.confirmRecord(now, held, isLastChance)
		return
	}
	if found, isProved := held.findProof(now, classRelay, held.logThreshold, epochLength); isProved && found.class == classRelay {
		j.submitBallot(held, apiv1.Finding_FINDING_GUILTY, held.summarizeSamples(now, found))
		return
	}
	selected := held.selectBallotEvidence(now, epochLength)
	switch summary := selected.summarizeDowntime(now, epochLength); {
	case summary != nil && !held.reachability.needsSurvey:
		isDecided := held.isScreening() || !selected.awaitsRoutedProof(now, epochLength) &&
			(selected.hasLongOutage(summary, epochLength) || court.ExceedsExcuse(held.record, held.record.GetPriorDowntime(), summary, epochLength))
		if now.Sub(time.UnixMilli(summary.GetDowntime().GetEndedAtMs())) >= rules.GetDowntimeWatch(epochLength) {
			summary.Hint = nil
		}
		if held.isScreening() && held.watch.servedCount == 0 && held.showsOnlySilence() {
			summary.Hint = court.NewSilenceHint() // A screening votes on fewer samples than describeFailures needs.
		}
		if isLastChance || isDecided && !held.awaitsHandshakes() {
			j.submitBallot(selected, apiv1.Finding_FINDING_UNAVAILABLE, summary)
			held.hasVoted = true
		}
	case isLastChance:
		// Evidence that would pass a screening is no ground for an acquittal, which costs the flaggers their deposits.
		finding := apiv1.Finding_FINDING_INNOCENT
		_, isSuspicious := held.findProof(now, classRelay, screeningPolicy.logThreshold, epochLength)
		needsConnection := held.sampleCount < minConclusiveCount || held.panel.GetTask() == apiv1.PanelTask_PANEL_TASK_CONNECT
		if isSuspicious || held.silence != nil || len(held.unverified) > 0 || needsConnection && !held.hasReachedAccused {
			finding = apiv1.Finding_FINDING_ABSTAIN
		}
		// A sample of a relay that answers nothing can outlast a short epoch.
		if finding == apiv1.Finding_FINDING_ABSTAIN && held.focus.sampler == nil && held.runningCount+len(held.unverified) > 0 && !isDue(now, held.lastVoteAt) {
			held.voteAt = now.Add(getRefreshInterval(epochLength))
			return
		}
		j.submitBallot(held, finding, held.summarizeSamples(now, proof{}))
	}
}

// submitBallot ends the seat's audit.
func (j *Juror) submitBallot(held *seat, finding apiv1.Finding, summary *apiv1.SampleSummary) {
	j.removeSuspect(held.suspect)
	held.hasVoted, summary.MessageCount = true, uint32((1-held.budget.fill)*held.budget.capacity.messages)
	ballot := &apiv1.CastVote{
		CaseId: uint64(held.caseID), PanelIndex: uint32(held.panelIndex), Finding: finding, Samples: summary,
		ObservedLoss: finding == apiv1.Finding_FINDING_GUILTY && (held.policy != &confirmationPolicy || held.hasExcessSkips()),
	}
	if r := held.reachability; finding == apiv1.Finding_FINDING_UNAVAILABLE {
		ballot.IsUnreachable = r.outage.failedCount > 0
		ballot.ControlCount, ballot.UnreachableControlCount = uint32(r.worstSurvey.AttemptCount), uint32(r.worstSurvey.FailedCount)
		// Every relay of that network is out of this host's reach. A shared outage suspends, and never ejects.
		// A vote on a sentinel's record uses none of the seat's failed dials.
		if held.lacksRoute && !held.isRoutedView && held.policy != &confirmationPolicy {
			court.MarkMissingRoute(ballot)
		}
	}
	j.submitBody(&apiv1.TransactionBody{Action: &apiv1.TransactionBody_CastVote{CastVote: ballot}})
}
