package proof

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/beacon"
	"github.com/streamjury/streamjury/internal/ledger/court"
	"github.com/streamjury/streamjury/internal/ledger/history"
	"github.com/streamjury/streamjury/internal/ledger/sortition"
	"github.com/streamjury/streamjury/internal/protocol"
)

// VerifyPayment returns the payment of proof, and the round that settled it.
func (t *TrustedKeys) VerifyPayment(proof *apiv1.PaymentProof) (*apiv1.Payment, *apiv1.LedgerCheckpoint, error) {
	if proof.Settlement != nil {
		_, outcome, err := t.openRecord(proof.Settlement)
		if err != nil {
			return nil, nil, err
		}
		checkpoint := proof.Settlement.Checkpoint
		if proof, _ = history.ProvePayment(outcome.Events, proof.Epoch, proof.RelayId); proof == nil {
			return nil, nil, errors.New("the record has no payment for the proof's epoch and relay")
		}
		proof.Checkpoint = checkpoint
	} else if err := errors.Join(history.CheckPayment(proof), t.verifyCheckpoint(proof.Checkpoint)); err != nil {
		return nil, nil, err
	}
	payment := new(apiv1.Payment)
	if err := payment.UnmarshalVT(proof.Payment); err != nil {
		return nil, nil, fmt.Errorf("decode payment: %w", err)
	}
	if payment.RelayId != proof.RelayId {
		return nil, nil, fmt.Errorf("payment is to relay %d, and relay_id is %d", payment.RelayId, proof.RelayId)
	}
	return payment, proof.Checkpoint, nil
}

// VerifyCase returns the case of proof, after it has redrawn each panel and counted the votes.
func (t *TrustedKeys) VerifyCase(proof *apiv1.CaseProof) (*apiv1.Case, error) {
	_, outcome, err := t.openRecord(proof.Closure)
	if err != nil {
		return nil, err
	}
	closed := findClosedCase(outcome.Events, proof.CaseId)
	if closed == nil {
		return nil, fmt.Errorf("record %d does not close case %d", proof.Closure.RecordIndex, proof.CaseId)
	}
	hasMajority := false
	for index, panel := range closed.Panels {
		if err := errors.Join(t.checkDraw(proof, index, panel), checkVotes(panel)); err != nil {
			return nil, fmt.Errorf("panel %d of case %d: %w", index, closed.Id, err)
		}
		tally, seatCount := court.CountVotes(panel), len(panel.Seats)
		hasMajority = hasMajority || seatCount == t.jurySize && 2*(tally.Guilty+tally.Unavailable+tally.ChronicallyUnavailable) > seatCount
	}
	if court.IsEjection(closed.Verdict) && !hasMajority {
		return nil, fmt.Errorf("case %d has the verdict %s, but no majority of a jury of %d seats voted against the relay", closed.Id, closed.Verdict, t.jurySize)
	}
	return closed, nil
}

func findClosedCase(events []*apiv1.Event, id uint64) *apiv1.Case {
	for _, event := range events {
		if closed := event.GetCaseClosed(); closed != nil && closed.Id == id {
			return closed
		}
	}
	return nil
}

func (t *TrustedKeys) checkDraw(proof *apiv1.CaseProof, panelIndex int, panel *apiv1.Panel) error {
	if len(panel.Seats) == 0 {
		return nil
	}
	roundIndex := slices.IndexFunc(proof.Rounds, func(round *apiv1.LedgerCheckpoint) bool { return round.Round == panel.BeaconRound })
	membershipIndex := slices.IndexFunc(proof.Memberships, func(membership *apiv1.Membership) bool { return membership.Epoch == panel.MembershipEpoch })
	if roundIndex < 0 || membershipIndex < 0 {
		return fmt.Errorf("the proof lacks round %d or the membership of epoch %d", panel.BeaconRound, panel.MembershipEpoch)
	}
	if err := t.verifyCheckpoint(proof.Rounds[roundIndex]); err != nil {
		return err
	}
	if randomness := beacon.DeriveRandomness(proof.Rounds[roundIndex].Signature); !bytes.Equal(randomness[:], panel.Randomness) {
		return fmt.Errorf("randomness is %x, but round %d gives %s", panel.Randomness, panel.BeaconRound, randomness)
	}
	return sortition.CheckDraw(proof.Memberships[membershipIndex], protocol.CaseID(proof.CaseId), panelIndex, panel)
}

// checkVotes requires that each vote counts exactly its juror's seats, once.
func checkVotes(panel *apiv1.Panel) error {
	seatCounts := map[uint32]uint32{}
	for _, jurorID := range panel.Seats {
		seatCounts[jurorID]++
	}
	for _, vote := range panel.Votes {
		if vote.SeatCount != seatCounts[vote.JurorId] {
			return fmt.Errorf("vote of relay %d counts %d seats, and it has %d that have not voted", vote.JurorId, vote.SeatCount, seatCounts[vote.JurorId])
		}
		delete(seatCounts, vote.JurorId)
	}
	return nil
}
