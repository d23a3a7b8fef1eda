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
	// handshakesPerEpoch spaces the attempts to reach the accused so that a restart fails about two.
	handshakesPerEpoch = 40
	// maxControls is the number of other relays of which one must answer before a failure counts.
	maxControls = 3
)

// reachability is what a seat learns from handshakes: the outages of an accused that owes no samples, and whether other
// relays share an outage.
type reachability struct {
	// handshakeAt is the time of the next attempt. It is zero while an attempt or a survey is in progress.
	handshakeAt time.Time
	// hasDisconnection is true once a sample has failed for lack of a connection.
	hasDisconnection bool
	// outage covers the handshakes that failed since the last one that completed. longestOutage has minConclusiveCount
	// of them, or none.
	outage, longestOutage downtime
	// failedAt is the last attempt if that failed, and otherwise zero. observedTime sums the outage's intervals between two
	// failed attempts. The accused may have been reachable in any other.
	failedAt     time.Time
	observedTime time.Duration
	// hasControls is true if the last attempt could try other relays.
	hasControls bool
	// worstSurvey has the most failures of the surveyCount surveys.
	worstSurvey SurveyEnded
	surveyCount int
	// needsSurvey is true while a survey is deferred. The seat then votes no downtime, which might have been shared.
	needsSurvey bool
}

// awaitsHandshakes is false for a nil seat.
func (s *seat) awaitsHandshakes() bool {
	return s != nil && !s.hasVoted && s.reachability.handshakeAt.IsZero()
}

// needsHandshakes reports whether the accused cannot be expected to serve a sample, or may be cut off from this juror.
func (s *seat) needsHandshakes() bool {
	isOffStreams := s.isAbsent || !s.targetAt.IsZero() && len(s.streams) == 0
	return s.panel.GetTask() == apiv1.PanelTask_PANEL_TASK_CONNECT ||
		s.panel.GetTask() == apiv1.PanelTask_PANEL_TASK_SAMPLE && (isOffStreams || s.reachability.hasDisconnection)
}

// needsWebSocketRoute is false until samples prove more than the allowed loss, because few subscribers may use that URL.
func (s *seat) needsWebSocketRoute() bool {
	return s.lacksRoute && s.watch.provingSampler != nil || s.panel.GetTask() == apiv1.PanelTask_PANEL_TASK_CONNECT && s.record.GetFollowsMissingRoute()
}

// noteDisconnection makes the first handshake precede any vote on a failed connection.
func (s *seat) noteDisconnection(now time.Time) {
	r := &s.reachability
	if !r.hasDisconnection && !r.handshakeAt.IsZero() {
		r.handshakeAt = now
	}
	r.hasDisconnection = true
}

func (j *Juror) attemptDueHandshake(now time.Time, held *seat) {
	if !isDue(now, held.reachability.handshakeAt) {
		return
	} else if !held.needsHandshakes() {
		j.scheduleHandshake(now, held)
		return
	}
	attempt, holders := AttemptHandshake{Relay: held.relay, NeedsWebSocketRoute: held.needsWebSocketRoute()}, held.panel.GetSeats()
	// A handshake without a control counts as no failure, but can still end the outage.
	if outage := held.reachability.outage; held.reachability.needsSurvey && len(held.record.GetPriorDowntime()) == 0 &&
		outage.failedCount >= minConclusiveCount-1 && now.Sub(outage.firstAt) < rules.GetExcusedOutage(j.config.EpochLength) {
		holders = nil
	}
	for _, index := range j.config.Random.Perm(len(holders)) {
		control := protocol.RelayID(holders[index])
		if control != j.config.Self && control != held.relay && len(attempt.Controls) < maxControls && !slices.Contains(attempt.Controls, control) {
			attempt.Controls = append(attempt.Controls, control)
		}
	}
	held.reachability.handshakeAt, held.reachability.hasControls, j.actions = time.Time{}, len(attempt.Controls) > 0, append(j.actions, attempt)
	held.budget.spendMessages(now, exchangeMessages)
}

// scheduleHandshake varies the interval while it looks for an outage, or it could miss every period of a flapping one.
// It keeps pace with the samples, so that several handshakes fail before those prove anything.
func (j *Juror) scheduleHandshake(now time.Time, held *seat) {
	r, interval := &held.reachability, j.config.EpochLength/handshakesPerEpoch
	if held.watch.provingSampler != nil && held.routedReachability.surveyCount == 0 && held.hasRecentRoutedFailure(now, j.config.EpochLength) {
		// No handshake has shown the proved fault, and its samples need the budget.
		interval = scaleDuration(getRefreshInterval(j.config.EpochLength), 1+j.config.Random.Float64())
	} else if r.hasDisconnection && r.outage.failedCount == 0 {
		if current := held.focus.sampler; current != nil && r.surveyCount < minConclusiveCount {
			interval = scaleDuration(time.Second, min(interval.Seconds(), minConclusiveCount/current.samplesPerS))
		}
		interval = scaleDuration(interval, 0.5+j.config.Random.Float64())
	} else if (r.needsSurvey || held.budget.fill == 0 && r.outage.failedCount >= minConclusiveCount) && held.record.GetPreviousVerdict() != apiv1.Verdict_VERDICT_SUSPENDED {
		interval = 2 * getRefreshInterval(j.config.EpochLength) // That would delay the return of a suspended relay.
	}
	r.handshakeAt = now.Add(interval)
}

// observeAttempt leaves out of observedTime the intervals in which the juror was paused, isolated or without a ledger.
func (r *reachability) observeAttempt(now time.Time, result HandshakeEnded, epochLength time.Duration) {
	// The longest interval that scheduleHandshake sets is followed by the timeouts of a survey and of the attempt.
	interval, maxInterval := now.Sub(r.failedAt), 2*getRefreshInterval(epochLength)+rules.GetExcusedRestart(epochLength)
	if r.failedAt = (time.Time{}); result.IsReachable || result.IsInconclusive || r.hasControls && !result.IsControlReachable {
		return
	}
	if r.failedAt = now; r.outage.failedCount == 0 {
		r.observedTime = 0
	} else if interval <= maxInterval {
		r.observedTime += interval
	}
}

func (r *reachability) extendOutage(now time.Time) {
	r.outage.firstAt, r.outage.lastAt = subscribercore.GetEarliest(r.outage.firstAt, now), now
	r.outage.total, r.outage.failedCount = r.observedTime, r.outage.failedCount+1
	if r.outage.failedCount >= minConclusiveCount && r.outage.total > r.longestOutage.total {
		r.longestOutage = r.outage
	}
}

func (j *Juror) applyHandshake(now time.Time, held *seat, result HandshakeEnded) {
	r := &held.reachability
	held.lacksRoute = held.lacksRoute || result.LacksRoute
	j.scheduleHandshake(now, held)
	r.observeAttempt(now, result, j.config.EpochLength)
	held.applyRoutedHandshake(now, result, j.config.EpochLength)
	if result.IsReachable {
		if r.outage = (downtime{}); held.panel.GetTask() == apiv1.PanelTask_PANEL_TASK_CONNECT {
			held.sampleCount, held.voteAt, held.hasReachedAccused = held.sampleCount+1, now, true
		}
		return
	}
	if held.budget.spendMessages(now, exchangeMessages); !result.IsControlReachable {
		return
	}
	r.extendOutage(now)
	held.sampleCount, held.failedCounts[classPath] = held.sampleCount+1, held.failedCounts[classPath]+1
	// A short outage can end before its survey does, so the first few get one each. The mark of a missing route replaces a survey.
	r.needsSurvey = r.needsSurvey || !result.LacksRoute && r.outage.failedCount == 1 && r.surveyCount < minConclusiveCount && !held.isScreening()
	if r.needsSurvey && !held.defersSurvey(now, j.config.EpochLength) {
		r.surveyCount, r.handshakeAt, r.needsSurvey = r.surveyCount+1, time.Time{}, false
		held.budget.spendMessages(now, rules.SurveyMessages)
		j.actions = append(j.actions, SurveyRelays{Accused: held.relay, Count: rules.ControlRelayCount})
	}
}

// defersSurvey reports whether a seat that cannot afford a survey has seen no more than an excused outage.
func (s *seat) defersSurvey(now time.Time, epochLength time.Duration) bool {
	if !court.LacksSurveyBudget(s.panel) {
		return false
	}
	summary := s.summarizeDowntime(now, epochLength)
	return summary == nil || !court.ExceedsExcuse(s.record, s.record.GetPriorDowntime(), summary, epochLength)
}

func (j *Juror) applySurvey(now time.Time, held *seat, survey SurveyEnded) {
	if j.scheduleHandshake(now, held); survey.FailedCount >= held.reachability.worstSurvey.FailedCount {
		held.reachability.worstSurvey = survey
	}
}
