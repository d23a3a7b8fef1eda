package audit

import (
	"time"

	"github.com/streamjury/streamjury/internal/protocol/rules"
	"github.com/streamjury/streamjury/internal/stream/subscribercore"
)

// maxSurveys lets a flapping partition end before one survey, and still show in another.
const maxSurveys = 3

// outageSurvey finds a partition that cuts off many relays from the jurors, but not from the ledger. After a sample's
// connection has failed it attempts a handshake with the accused, and if that fails too, with other relays.
type outageSurvey struct {
	isRunning bool
	// isKnownDown is true from a survey until the next sample that gets a batch.
	isKnownDown bool
	// attemptCount is the number of handshakes in all of the surveyCount surveys.
	surveyCount, attemptCount int
	// first is the first half of the running survey, and worst the survey with the highest share of failures.
	first, worst SurveyEnded
}

func (o *outageSurvey) handleEvent(now time.Time, held *seat, event Event) {
	switch event := event.(type) {
	case verifiedSample:
		o.isKnownDown = o.isKnownDown && event.delivered.frames == 0
		isDisconnected := event.getDowntimeLoss() > 0 && event.outage.fault == subscribercore.FaultDisconnected && !event.LacksRoute
		if isDisconnected && !o.isRunning && !o.isKnownDown && o.surveyCount < maxSurveys {
			o.isRunning, held.juror.actions = true, append(held.juror.actions, AttemptHandshake{Relay: held.relay})
			held.budget.spendMessages(exchangeMessages)
		}
	case HandshakeEnded:
		if event.Relay != held.relay || !o.isRunning {
			return
		}
		if o.isRunning = event.IsUnreachable; o.isRunning {
			held.juror.actions = append(held.juror.actions, SurveyRelays{Accused: held.relay, Count: rules.ControlRelayCount})
		}
	case SurveyEnded:
		if event.Accused != held.relay || !o.isRunning {
			return
		}
		o.addResult(held, event)
	}
}

// addResult takes a second sample of controls if the first has failures, but too few to show a shared outage.
func (o *outageSurvey) addResult(held *seat, result SurveyEnded) {
	isFirst := o.first.AttemptCount == 0
	o.attemptCount += result.AttemptCount
	result.AttemptCount, result.FailedCount = result.AttemptCount+o.first.AttemptCount, result.FailedCount+o.first.FailedCount
	if isFirst && result.FailedCount > 0 && 100*result.FailedCount < rules.UnreachableControlPercent*result.AttemptCount {
		o.first, held.juror.actions = result, append(held.juror.actions, SurveyRelays{Accused: held.relay, Count: rules.ControlRelayCount})
		return
	}
	o.isRunning, o.isKnownDown, o.surveyCount, o.first = false, true, o.surveyCount+1, SurveyEnded{}
	if result.FailedCount*o.worst.AttemptCount >= o.worst.FailedCount*result.AttemptCount && result.AttemptCount > 0 {
		o.worst = result
	}
}
