package machine

import (
	"errors"
	"fmt"
	"slices"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/beacon"
	"github.com/streamjury/streamjury/internal/ledger/history"
	"github.com/streamjury/streamjury/internal/protocol"
)

// broadcastReport sends this member's clock, window and shares when it has news, and otherwise once per round.
// Every member receives them, so that a new leader can seal and reveal at once.
func (d *Driver) broadcastReport(now protocol.Timestamp, view View, actions *Actions) error {
	active := view.BeaconState.GetActive()
	report := &apiv1.MemberReport{ClockMs: int64(now), SessionId: active.GetSessionId()}
	hasNewShare := false
	var err error
	for _, checkpoint := range view.UnsignedCheckpoints[:min(len(view.UnsignedCheckpoints), maxUnrevealedRounds)] {
		share := findShare(d.reports[d.id], report.SessionId, checkpoint.Round)
		if share == nil {
			share = &apiv1.RoundShare{Round: checkpoint.Round}
			if share.Signature, err = d.member.SignShare(active, d.scheme.EncodeCheckpointMessage(checkpoint)); err != nil {
				break
			}
			hasNewShare = true
		}
		report.Shares = append(report.Shares, share)
	}
	windowSubject := d.getWindowSubject(view)
	if !hasNewShare && windowSubject == d.windowSubject && isWithin(now, d.reportedAt, d.roundLength) {
		return nil
	}
	if windowSubject != [2]uint64{} {
		report.SealWindow = d.attestWindow(now, view)
	}
	d.reports[d.id], d.reportedAt, d.windowSubject = report, now, windowSubject
	actions.Broadcast = encodeMessage(report)
	if errors.Is(err, beacon.ErrNoShare) { // Normal until the active key includes this member.
		return nil
	}
	return err
}

// proposeReveal combines the shares of the oldest unrevealed round. The signature exists only when a
// majority computed the same history, so a diverged minority can never publish one.
func (d *Driver) proposeReveal(now protocol.Timestamp, view View, actions *Actions) error {
	active := view.BeaconState.GetActive()
	if len(view.UnsignedCheckpoints) == 0 {
		return nil
	}
	checkpoint := view.UnsignedCheckpoints[0]
	subject := [2]uint64{checkpoint.Round}
	if d.lastReveal.isInFlight(subject, now) {
		return nil
	}
	shareByMember := map[protocol.ReplicaID][]byte{}
	for id, report := range d.reports {
		if share := findShare(report, active.SessionId, checkpoint.Round); share != nil {
			shareByMember[id] = share.Signature
		}
	}
	if len(shareByMember) < beacon.GetThreshold(len(active.Holders)) {
		return nil
	}
	signature, err := d.scheme.CombineShares(active, d.scheme.EncodeCheckpointMessage(checkpoint), shareByMember)
	if errors.Is(err, beacon.ErrOtherMessage) {
		return fmt.Errorf("%w: sign round %d: %w", history.ErrDiverged, checkpoint.Round, err)
	} else if err != nil {
		return fmt.Errorf("sign round %d; the members' histories may differ: %w", checkpoint.Round, err)
	}
	d.lastReveal = proposal{subject: subject, proposedAt: now}
	reveal := &apiv1.RevealRound{Round: checkpoint.Round, Signature: signature}
	actions.addProposal(&apiv1.Entry{Kind: &apiv1.Entry_RevealRound{RevealRound: reveal}})
	return nil
}

func findShare(report *apiv1.MemberReport, sessionID, round uint64) *apiv1.RoundShare {
	index := slices.IndexFunc(report.Shares, func(share *apiv1.RoundShare) bool { return share.Round == round })
	if report.SessionId != sessionID || index < 0 {
		return nil
	}
	return report.Shares[index]
}
