package machine

import (
	"errors"
	"fmt"
	"slices"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/attestation"
	"github.com/streamjury/streamjury/internal/ledger/beacon"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/identity"
)

// AttestedRulesVersion is the first version of the rules in which no single member decides the ledger's time.
const AttestedRulesVersion = 4

const sealWindowKind identity.Domain = "seal-window"

var errOtherSession = errors.New("seal was attested under another beacon key")

// AttestSealWindow returns member id's consent to a seal of the round after view at a time from minTime to maxTime.
func AttestSealWindow(nodeKey identity.PrivateKey, id protocol.ReplicaID, view View, minTime, maxTime protocol.Timestamp) *apiv1.Attestation {
	return attestation.Sign(nodeKey, id, view.Scope, sealWindowKind, encodeMessage(&apiv1.SealWindow{
		Round: uint64(view.SealedRound) + 1, SessionId: view.BeaconState.GetActive().GetSessionId(), MinTimeMs: int64(minTime), MaxTimeMs: int64(maxTime),
	}))
}

// checkSealWindow returns an error unless attested is a key holder's consent to seal.
func checkSealWindow(view View, seal *apiv1.SealRound, attested *apiv1.Attestation) error {
	window, active := new(apiv1.SealWindow), view.BeaconState.GetActive()
	if err := window.UnmarshalVT(attested.GetBody()); err != nil {
		return fmt.Errorf("decode window of member %d: %w", attested.GetMemberId(), err)
	}
	if window.SessionId != active.GetSessionId() {
		return fmt.Errorf("%w: session_id is %d, expected %d", errOtherSession, window.SessionId, active.GetSessionId())
	}
	if window.Round != seal.Round || seal.TimeMs < window.MinTimeMs || seal.TimeMs > window.MaxTimeMs {
		return fmt.Errorf("member %d attests time_ms %d to %d for round %d", attested.GetMemberId(), window.MinTimeMs, window.MaxTimeMs, window.Round)
	}
	return attestation.Verify(active.GetHolders(), view.Scope, sealWindowKind, attested)
}

// CheckSealWindows returns an error for a next seal whose time no majority of the key holders has attested. A member
// attests only the round after the last that it has applied, so nobody can collect windows for many rounds.
func (m *Machine) CheckSealWindows(seal *apiv1.SealRound) error {
	view := m.GetView()
	if view.RulesVersion < AttestedRulesVersion || view.BeaconState.Active == nil || seal.Round != uint64(view.SealedRound)+1 {
		return nil
	}
	for index, attested := range seal.Windows {
		err := checkSealWindow(view, seal, attested)
		if err == nil && slices.ContainsFunc(seal.Windows[:index], func(earlier *apiv1.Attestation) bool { return earlier.MemberId == attested.MemberId }) {
			err = fmt.Errorf("member %d has two windows", attested.MemberId)
		}
		if errors.Is(err, errOtherSession) { // The key can change between a proposal and its position in the log.
			return err
		} else if err != nil {
			return fmt.Errorf("%w: seal of round %d at time_ms %d: %w", ErrForged, seal.Round, seal.TimeMs, err)
		}
	}
	if threshold := beacon.GetThreshold(len(view.BeaconState.Active.Holders)); len(seal.Windows) < threshold {
		return fmt.Errorf("%w: seal of round %d has %d windows, expected %d", ErrForged, seal.Round, len(seal.Windows), threshold)
	}
	return nil
}
