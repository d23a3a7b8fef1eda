package ledgersim

import (
	"bytes"
	"crypto/sha256"
	"time"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/beacon"
)

// maxLedgerTimeLead is the clock skew plus the lead that the leader's clock may have over the majority's.
const maxLedgerTimeLead = maxClockSkew + 2*time.Second + 2*roundLength

type beaconModel struct {
	publicKey   []byte
	sessionID   uint64
	sealedRound uint64
	// keysAtSeal holds the key that was active at each seal, indexed by round - 1.
	keysAtSeal [][]byte
	// randomness is indexed by round - 1.
	randomness [][sha256.Size]byte
}

// checkBeaconEntry takes an entry that the reference machine has accepted.
func (m *model) checkBeaconEntry(entry *apiv1.Entry) {
	w, b := m.world, &m.beacon
	switch kind := entry.Kind.(type) {
	case *apiv1.Entry_Keygen:
		m.checkKeygenStep()
	case *apiv1.Entry_SealRound:
		if b.sealedRound++; kind.SealRound.Round != b.sealedRound {
			w.fail("beacon", "round %d is sealed, expected %d", kind.SealRound.Round, b.sealedRound)
		}
		b.keysAtSeal = append(b.keysAtSeal, b.publicKey)
		// While every clock is wrong, the ledger's time runs a tenth faster.
		limit := maxLedgerTimeLead + w.faults.sharedStepTime/10
		if lead := m.reference.GetState().GetTime().Sub(w.getTrueTime()); lead > limit {
			w.fail("ledger time", "ledger time leads the true time by %v, limit %v", lead, limit)
		}
	case *apiv1.Entry_RevealRound:
		reveal, scheme := kind.RevealRound, m.reference.GetScheme()
		if b.randomness = append(b.randomness, sha256.Sum256(reveal.Signature)); reveal.Round != uint64(len(b.randomness)) {
			w.fail("beacon", "round %d is revealed, expected %d", reveal.Round, len(b.randomness))
		}
		signed := beacon.SignedMessage{Message: scheme.EncodeCheckpointMessage(m.reference.GetCheckpoint()), Signature: reveal.Signature}
		if err := scheme.Verify(b.keysAtSeal[reveal.Round-1], signed); err != nil {
			w.fail("beacon", "signature of round %d under the key of its seal: %v", reveal.Round, err)
		}
		w.counts["round"]++
		if m.reference.GetBeaconState().Active.SessionId != b.sessionID {
			m.checkKeygenStep()
		}
	}
}

func (m *model) checkKeygenStep() {
	w, b, state := m.world, &m.beacon, m.reference.GetBeaconState()
	session := "key generation"
	if b.publicKey != nil {
		session = "key rotation"
	}
	switch {
	case state.Active.GetSessionId() != b.sessionID:
		if bytes.Equal(b.publicKey, beacon.GetPublicKey(state)) {
			w.fail("beacon", "session %d kept the public key", state.Active.SessionId)
		}
		b.publicKey, b.sessionID = beacon.GetPublicKey(state), state.Active.SessionId
		w.record(session + " completed")
		w.faults.crashDuringKeygen(session + " completion")
	case len(state.Pending.GetApproverIds()) > 0:
		w.faults.crashDuringKeygen(session + " approval")
	default:
		w.faults.crashDuringKeygen(session + " deal")
	}
}

// checkShares checks that no share of a round leaves a node before the round's seal is committed.
func (m *model) checkShares(p *process, payload []byte) {
	report := new(apiv1.MemberReport)
	m.world.requireNoError(report.UnmarshalVT(payload))
	for _, share := range report.Shares {
		if share.Round > m.beacon.sealedRound {
			m.world.fail("beacon", "node %d signs round %d, but the last sealed round is %d", p.node.id, share.Round, m.beacon.sealedRound)
		}
	}
}
