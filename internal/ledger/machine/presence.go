package machine

import (
	"errors"
	"fmt"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/attestation"
	"github.com/streamjury/streamjury/internal/ledger/state"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/identity"
)

const sightingsDomain identity.Domain = "sightings"

// ErrUnsignedPresence refuses a report in the format of earlier rules, as one that races with their end.
var ErrUnsignedPresence = errors.New("the rules in force accept no unsigned presence report")

// EncodeSightings returns the entry in which member, whose node key is nodeKey, signs report.
func EncodeSightings(nodeKey identity.PrivateKey, member protocol.ReplicaID, scope attestation.Scope, report *apiv1.Sightings) []byte {
	attested := attestation.Sign(nodeKey, member, scope, sightingsDomain, encodeMessage(report))
	return encodeMessage(&apiv1.Entry{Kind: &apiv1.Entry_Sightings{Sightings: attested}})
}

func (m *Machine) recordSightings(entry Entry) (state.Outcome, error) {
	attested, report := entry.Message.GetSightings(), new(apiv1.Sightings)
	if err := m.checkAttestation(sightingsDomain, attested); err != nil {
		return state.Outcome{}, err
	}
	if err := report.UnmarshalVT(attested.Body); err != nil {
		return state.Outcome{}, fmt.Errorf("decode sightings of member %d: %w", attested.MemberId, err)
	}
	// Unknown fields would let a member store any amount of data in the history.
	known := &apiv1.Entry{Kind: &apiv1.Entry_Sightings{Sightings: &apiv1.Attestation{
		MemberId: attested.MemberId, Body: encodeMessage(&apiv1.Sightings{TimeMs: report.TimeMs, Bitmap: report.Bitmap}), Signature: attested.Signature,
	}}}
	if len(entry.Encoded) > known.SizeVT() {
		return state.Outcome{}, fmt.Errorf("sightings of member %d have %d bytes, expected %d", attested.MemberId, len(entry.Encoded), known.SizeVT())
	}
	return m.state.RecordSightings(protocol.ReplicaID(attested.MemberId), report)
}

// recordPresence applies an unsigned report.
func (m *Machine) recordPresence(presence *apiv1.Presence) (state.Outcome, error) {
	if m.state.GetRulesVersion() >= state.SightingsRulesVersion {
		return state.Outcome{}, ErrUnsignedPresence
	}
	relayIDs := decodeRelayBitmap(presence.GetRelayBitmap(), m.state.GetRelayCount())
	return m.state.RecordDatedPresence(relayIDs, presence.GetDate(), presence.GetDowntimes()...), nil
}
