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
	surveyCount int
	// worst has the most failures.
	worst SurveyEnded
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
		if o.isRunning, o.isKnownDown, o.surveyCount = false, true, o.surveyCount+1; event.FailedCount >= o.worst.FailedCount {
			o.worst = event
		}
	}
}
