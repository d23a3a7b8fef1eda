package audit

import (
	"slices"
	"time"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/court"
	"github.com/streamjury/streamjury/internal/protocol"
)

// retraction keeps trying to reach an accused that the juror has voted unreachable, while a majority has done so and the
// jury waits for its other seats. The verdict would otherwise suspend a relay whose partition has ended.
type retraction struct {
	accused protocol.RelayID
	ballot  *apiv1.CastVote
	// handshakeAt is zero during an attempt, and once the ballot is submitted.
	handshakeAt time.Time
	isSubmitted bool
}

func (j *Juror) findRetraction(accused protocol.RelayID) (index int) {
	return slices.IndexFunc(j.retractions, func(pending *retraction) bool { return pending.accused == accused })
}

func (j *Juror) updateRetraction(now time.Time, record *apiv1.Case) {
	var ballot *apiv1.CastVote
	if court.HasPendingSuspension(record) {
		ballot = court.NewRetraction(record, j.config.Self)
	}
	accused := protocol.RelayID(record.GetAccusedId())
	if index := j.findRetraction(accused); index >= 0 {
		if known := j.retractions[index].ballot; known.GetCaseId() > record.GetId() || known.EqualVT(ballot) {
			return
		}
		j.retractions = slices.Delete(j.retractions, index, index+1)
	}
	if ballot != nil {
		j.retractions = append(j.retractions, &retraction{accused: accused, ballot: ballot, handshakeAt: now})
	}
}

func (j *Juror) applyRetractionHandshake(now time.Time, result HandshakeEnded) {
	index := j.findRetraction(result.Relay)
	if index < 0 || j.retractions[index].isSubmitted {
		return
	}
	pending := j.retractions[index]
	if pending.handshakeAt = now.Add(j.config.EpochLength / handshakesPerEpoch); result.IsReachable {
		pending.handshakeAt, pending.isSubmitted = time.Time{}, true
		j.submitBody(&apiv1.TransactionBody{Action: &apiv1.TransactionBody_CastVote{CastVote: pending.ballot}})
	}
}

func (j *Juror) advanceRetractions(now time.Time) {
	for _, pending := range j.retractions {
		if isDue(now, pending.handshakeAt) {
			attempt := AttemptHandshake{Relay: pending.accused, NeedsWebSocketRoute: court.HasMissingRouteMark(pending.ballot)}
			pending.handshakeAt, j.actions = time.Time{}, append(j.actions, attempt)
		}
	}
}
