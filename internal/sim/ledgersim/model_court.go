package ledgersim

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"math"
	"slices"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/identity"
	"github.com/streamjury/streamjury/internal/sim/recount"
)

// courtModel redraws every panel and recounts every ejection.
type courtModel struct {
	memberships map[uint64]*apiv1.Membership
	panels      map[panelKey]*modelPanel
	// convicted holds the relays that a jury has ejected.
	convicted   map[uint32]bool
	closedCases []*apiv1.Case
}

type panelKey struct {
	caseID uint64
	index  int
}

type modelPanel struct {
	seats []uint32
	// ballots holds each juror's first accepted vote.
	ballots map[uint32]*apiv1.CastVote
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
	if first := panel.ballots[jurorID]; first != nil && !first.EqualVT(vote) {
		m.world.fail("jury", "relay %d votes {%v} and {%v}", jurorID, first, vote)
	}
	panel.ballots[jurorID] = vote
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
	m.court.panels[key] = &modelPanel{seats: panel.Seats, ballots: map[uint32]*apiv1.CastVote{}}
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

// checkVerdict recounts the record of a case, once that has proved to hold the drawn seats and the accepted votes.
func (m *model) checkVerdict(closed *apiv1.Case) {
	for index, panel := range closed.Panels {
		drawn := cmp.Or(m.court.panels[panelKey{closed.Id, index}], new(modelPanel))
		if !slices.Equal(panel.Seats, drawn.seats) || slices.ContainsFunc(panel.Votes, func(vote *apiv1.Vote) bool { return !vote.Ballot.EqualVT(drawn.ballots[vote.JurorId]) }) {
			m.world.fail("jury", "panel %d of case %d is {%v}, expected the seats %v and the ballots %v", index, closed.Id, panel, drawn.seats, drawn.ballots)
		}
	}
	m.court.closedCases = append(m.court.closedCases, closed)
	if m.reference.GetState().GetRelay(protocol.RelayID(closed.AccusedId)).Status != apiv1.RelayStatus_RELAY_STATUS_EJECTED {
		m.world.counts["case closed without ejection"]++
		return
	}
	if !recount.IsEjectionProved(m.court.closedCases, epochLength) {
		m.world.fail("jury", "case %d ejects relay %d without the votes for it: {%v}", closed.Id, closed.AccusedId, closed)
	}
	if closed.AccusedId == unreliableRelayID && len(closed.PriorDowntime) > 0 {
		m.world.counts["ejection for downtime"]++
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
