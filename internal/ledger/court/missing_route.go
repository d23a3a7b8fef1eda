package court

import (
	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol"
)

// RouteFinding describes a verdict of a jury whose majority has no route to the accused, or cannot resolve its host
// name. Such a verdict never leads to an ejection, and no sentinel withholds pay for that fault.
type RouteFinding struct {
	// IsRepeated is true if the previous case also ended in a verdict of downtime.
	IsRepeated bool
	// HasConfirmedDropping is true if the case leaves a confirmed charge of dropping unanswered.
	HasConfirmedDropping bool
}

// MarkMissingRoute states in ballot that the juror has no route to the accused, as a shared outage with one control
// relay. No survey has that result: it follows a completed handshake with a control, and tries every relay of a small network.
func MarkMissingRoute(ballot *apiv1.CastVote) {
	ballot.ControlCount, ballot.UnreachableControlCount = 1, 1
}

// HasMissingRouteMark reports whether ballot has the counts of MarkMissingRoute.
func HasMissingRouteMark(ballot *apiv1.CastVote) bool {
	return ballot.ControlCount == 1 && ballot.UnreachableControlCount == 1
}

func reportsMissingRoute(ballot *apiv1.CastVote) bool {
	return ballot.IsUnreachable && HasMissingRouteMark(ballot)
}

// preventsLapse reports whether the requested jury must not wait for its budget, because a first suspension for a missing route
// would lapse meanwhile. A repeated one lasts for epochs, so each such jury follows one that the bucket has paid for.
func (c *Court) preventsLapse(request panelRequest) bool {
	waiting := request.waiting
	accused, _ := c.ledger.GetRelayStanding(protocol.RelayID(waiting.AccusedId))
	return request.task == taskConnect && waiting.FollowsMissingRoute && waiting.PreviousVerdict == apiv1.Verdict_VERDICT_SUSPENDED &&
		len(waiting.Panels) == 0 && uint64(accused.ResumeRound) < waiting.QueuedRound+c.countRounds(2*c.epochLength)
}

// getRouteFinding returns nil for any other verdict, and before rules 3.
func (c *Court) getRouteFinding(closed *apiv1.Case) *RouteFinding {
	if c.rulesVersion >= 4 && closed.Verdict == apiv1.Verdict_VERDICT_SUSPENDED {
		return &RouteFinding{IsRepeated: true, HasConfirmedDropping: HasConfirmedDropping(closed)}
	}
	if c.rulesVersion < 3 || !isDowntime(closed.Verdict) || countSeats(GetCurrentPanel(closed), reportsMissingRoute) < c.getMajority() {
		return nil
	}
	return &RouteFinding{IsRepeated: isDowntime(closed.PreviousVerdict), HasConfirmedDropping: HasConfirmedDropping(closed)}
}
