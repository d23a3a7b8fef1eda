package ledgersim

import (
	"crypto/sha256"
	"encoding/binary"
	"math"
	"slices"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/identity"
)

const (
	jurySize     = 21
	juryMajority = 11
)

// courtModel redraws every panel and recounts every ejection.
type courtModel struct {
	memberships map[uint64]*apiv1.Membership
	panels      map[panelKey]*modelPanel
	// convicted holds the relays that a jury has ejected.
	convicted map[uint32]bool
}

type panelKey struct {
	caseID uint64
	index  int
}

type modelPanel struct {
	seats []uint32
	// findings holds each juror's first accepted vote.
	findings map[uint32]apiv1.Finding
}

func newCourtModel() courtModel {
	return courtModel{memberships: map[uint64]*apiv1.Membership{}, panels: map[panelKey]*modelPanel{}, convicted: map[uint32]bool{}}
}

// observeVote takes the vote, or nil, of an accepted transaction.
func (m *model) observeVote(signer identity.PublicKey, vote *apiv1.CastVote) {
	if vote == nil {
		return
	}
	jurorID := uint32(m.reference.GetState().GetRelayIDByNodeKey(signer))
	panel := m.court.panels[panelKey{vote.CaseId, int(vote.PanelIndex)}]
	if panel == nil || !slices.Contains(panel.seats, jurorID) {
		m.world.fail("jury", "relay %d votes without a seat on panel %d of case %d", jurorID, vote.PanelIndex, vote.CaseId)
	}
	if first, hasVoted := panel.findings[jurorID]; hasVoted && first != vote.Finding {
		m.world.fail("jury", "relay %d votes %v and %v on panel %d of case %d", jurorID, first, vote.Finding, vote.PanelIndex, vote.CaseId)
	}
	panel.findings[jurorID] = vote.Finding
}

func (m *model) checkCourtEvent(event *apiv1.Event) {
	switch kind := event.Kind.(type) {
	case *apiv1.Event_MembershipFrozen:
		m.court.memberships[kind.MembershipFrozen.Epoch] = kind.MembershipFrozen
	case *apiv1.Event_PanelDrawn:
		m.checkPanel(kind.PanelDrawn)
	case *apiv1.Event_CaseClosed:
		m.checkVerdict(kind.CaseClosed)
	}
}

func (m *model) checkPanel(drawn *apiv1.Case) {
	key := panelKey{drawn.Id, len(drawn.Panels) - 1}
	panel := drawn.Panels[key.index]
	// The round must be the one being revealed: an earlier one was known when the panel was ordered.
	if panel.BeaconRound != uint64(len(m.beacon.randomness)) {
		m.world.fail("jury", "case %d draws from round %d, expected %d", drawn.Id, panel.BeaconRound, len(m.beacon.randomness))
	}
	expected := redrawSeats(m.court.memberships[panel.MembershipEpoch], m.beacon.randomness[panel.BeaconRound-1], key, len(panel.Seats))
	if m.court.panels[key] != nil || !slices.Equal(panel.Seats, expected) {
		m.world.fail("jury", "panel %d of case %d has seats %v, expected one draw of %v", key.index, drawn.Id, panel.Seats, expected)
	}
	m.court.panels[key] = &modelPanel{seats: panel.Seats, findings: map[uint32]apiv1.Finding{}}
	m.world.counts["panel"]++
}

// redrawSeats follows the specification of the draw with a linear scan.
func redrawSeats(membership *apiv1.Membership, randomness [sha256.Size]byte, key panelKey, seatCount int) (seats []uint32) {
	var totalStake uint64
	encoded := binary.BigEndian.AppendUint64([]byte("streamjury/membership/v1"), membership.Epoch)
	for index, stake := range membership.Stakes {
		encoded = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint32(encoded, membership.RelayIds[index]), stake)
		totalStake += stake
	}
	membershipHash := sha256.Sum256(encoded)
	prefix := slices.Concat([]byte("streamjury/panel/v1"), randomness[:], membershipHash[:])
	prefix = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(prefix, key.caseID), uint32(key.index))
	for counter := uint32(0); len(seats) < seatCount; counter++ {
		digest := sha256.Sum256(binary.BigEndian.AppendUint32(prefix, counter))
		candidate := binary.BigEndian.Uint64(digest[:])
		if candidate >= math.MaxUint64-math.MaxUint64%totalStake {
			continue
		}
		index := 0
		for remainder := candidate % totalStake; remainder >= membership.Stakes[index]; index++ {
			remainder -= membership.Stakes[index]
		}
		seats = append(seats, membership.RelayIds[index])
	}
	return seats
}

func (m *model) checkVerdict(closed *apiv1.Case) {
	isEjected := m.reference.GetState().GetRelay(protocol.RelayID(closed.AccusedId)).Status == apiv1.RelayStatus_RELAY_STATUS_EJECTED
	if !isEjected {
		m.world.counts["case closed without ejection"]++
		return
	}
	var seats []uint32
	guiltyCount := 0
	if panel := m.court.panels[panelKey{closed.Id, len(closed.Panels) - 1}]; panel != nil {
		seats = panel.seats
		for _, jurorID := range seats {
			if panel.findings[jurorID] == apiv1.Finding_FINDING_GUILTY {
				guiltyCount++
			}
		}
	}
	if len(seats) != jurySize || guiltyCount < juryMajority {
		m.world.fail("jury", "case %d ejects relay %d with %d guilty seats of %d", closed.Id, closed.AccusedId, guiltyCount, len(seats))
	}
	m.court.convicted[closed.AccusedId] = true
	m.world.counts["ejection"]++
}

// checkEjections checks that every ejected relay lost a case.
func (m *model) checkEjections() {
	state := m.reference.GetState()
	for id := range state.IterateRelayIDs(0) {
		if state.GetRelay(id).Status == apiv1.RelayStatus_RELAY_STATUS_EJECTED && !m.court.convicted[uint32(id)] {
			m.world.fail("jury", "relay %d is ejected without a verdict", id)
		}
	}
}
