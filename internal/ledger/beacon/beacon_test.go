package beacon_test

import (
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/beacon"
	"github.com/streamjury/streamjury/internal/ledger/beacon/beacontest"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/identity"
)

var testNetwork = protocol.NetworkID{1, 2, 3}

func deriveNodeKey(id int) identity.PrivateKey {
	return identity.NewKeyFromSeed(sha256.Sum256(fmt.Appendf(nil, "member %d", id)))
}

// group runs key generation with a new Member for every call, as if each member crashed after every step.
type group struct {
	t      require.TestingT
	scheme beacon.Scheme
	state  *apiv1.BeaconState
	random *rand.ChaCha8
}

func newGroup(t require.TestingT, curve beacon.Curve, ids ...int) *group {
	g := newUnprovenGroup(t, curve, ids...)
	g.state.Pending.IsProven = true
	return g
}

// newUnprovenGroup runs the key generation of rules 1.
func newUnprovenGroup(t require.TestingT, curve beacon.Curve, ids ...int) *group {
	g := &group{t: t, scheme: beacon.NewScheme(testNetwork, curve), random: rand.NewChaCha8([32]byte{7})}
	g.setMembers(ids...)
	return g
}

func (g *group) setMembers(ids ...int) {
	var members []*apiv1.LedgerMember
	for _, id := range ids {
		nodeKey := deriveNodeKey(id)
		members = append(members, &apiv1.LedgerMember{Id: uint64(id), NodeKey: nodeKey.Public().Bytes(), KeygenKey: beacon.DeriveKeygenKey(nodeKey)})
	}
	g.state = beacon.SetMembers(g.state, members)
}

func (g *group) startMember(id int) *beacon.Member {
	return beacon.NewMember(g.scheme, protocol.ReplicaID(id), deriveNodeKey(id), g.random)
}

func (g *group) createMessage(id int) *apiv1.KeygenMessage {
	message, err := g.startMember(id).CreateKeygenMessage(g.state)
	require.NoError(g.t, err)
	return message
}

func (g *group) applyMessage(message *apiv1.KeygenMessage) {
	previous := g.state.CloneVT()
	next, err := g.scheme.ApplyKeygen(g.state, message)
	require.NoError(g.t, err)
	require.True(g.t, previous.EqualVT(g.state), "ApplyKeygen modified its input")
	g.state = beacon.ActivateKey(beacon.RecordSeal(next, 1))
}

// runMembers applies the steps of the given members until none has one.
func (g *group) runMembers(ids ...int) {
	for hasProgress := true; hasProgress; {
		hasProgress = false
		for _, id := range ids {
			if message := g.createMessage(id); message != nil {
				g.applyMessage(message)
				hasProgress = true
			}
		}
	}
}

func (g *group) signShares(message []byte, ids ...int) map[protocol.ReplicaID][]byte {
	shares := map[protocol.ReplicaID][]byte{}
	for _, id := range ids {
		share, err := g.startMember(id).SignShare(g.state.Active, message)
		require.NoError(g.t, err)
		shares[protocol.ReplicaID(id)] = share
	}
	return shares
}

func (g *group) signRound(round protocol.Round, ids ...int) beacon.SignedMessage {
	message := g.scheme.EncodeCheckpointMessage(&apiv1.LedgerCheckpoint{Round: uint64(round), TimeMs: 2, RecordCount: 3, RootHash: []byte{4}})
	signature, err := g.scheme.CombineShares(g.state.Active, message, g.signShares(message, ids...))
	require.NoError(g.t, err)
	signed := beacon.SignedMessage{Message: message, Signature: signature}
	require.NoError(g.t, g.scheme.Verify(beacon.GetPublicKey(g.state), signed))
	return signed
}

// alterDeal returns the deal of member id after alter, with a valid signature.
func (g *group) alterDeal(id int, alter func(*apiv1.Deal)) *apiv1.KeygenMessage {
	step := &apiv1.KeygenStep{}
	require.NoError(g.t, step.UnmarshalVT(g.createMessage(id).Step))
	alter(step.GetDeal())
	encoded, err := step.MarshalVT()
	require.NoError(g.t, err)
	return signStep(id, encoded)
}

func signStep(id int, step []byte) *apiv1.KeygenMessage {
	return &apiv1.KeygenMessage{MemberId: uint64(id), Step: step, Signature: deriveNodeKey(id).Sign("keygen", testNetwork, step)}
}

func TestFixedVectors(t *testing.T) {
	g := newUnprovenGroup(t, nil, 1, 2, 3, 4, 5)
	g.runMembers(1, 2, 3, 4, 5)
	signed := g.signRound(1, 1, 2, 3)
	require.Equal(t, []string{
		"b19ca9d3bb2dd92f2f44860ee5ab774e3599273fe3ee969a4ab644c38f2c6014",
		"88277137fb927e25456bbf3a66f28af99e1bb07a74846b4b37a26763cfaf3dd7f3deb72bdbd7718bb9cc21e6b8baa85e0d1478c3a329ea8772fd2c063f0c33b56f0eba40b000d832a650a8b6ee3705ea639f21586c5f829bd4019c5c45316458",
		"73747265616d6a7572792f76312f636865636b706f696e7400010203000000000000000000000000000000000000000000000000000000000000000000000000010000000000000002000000000000000304",
		"8fd03c70f9c9ed46096a31b742723a0e726ac90fc4722bed10977e62628e3039eebc96aca06918e49129a2ad348dc7c1",
		"a390dd006052350f9eb947ca803c21d6c28e10ab47533e63579ac36f9d8b3fe1",
	}, []string{
		hex.EncodeToString(beacon.DeriveKeygenKey(deriveNodeKey(1))),
		hex.EncodeToString(beacon.GetPublicKey(g.state)),
		hex.EncodeToString(signed.Message),
		hex.EncodeToString(signed.Signature),
		beacon.DeriveRandomness(signed.Signature).String(),
	})
}

// drand's quicknet uses the same curve, groups and hash suite, and signs the SHA-256 hash of the round number.
func TestVerifyAcceptsDrandQuicknetRound1000(t *testing.T) {
	publicKey, err := hex.DecodeString("83cf0f2896adee7eb8b5f01fcad3912212c437e0073e911fb90022d3e760183c8c4b450b6a0a6c3ac6a5776a2d106451" +
		"0d1fec758c921cc22b0e17e63aaf4bcb5ed66304de9cf809bd274ca73bab4af5a6e9c76a4bc09e76eae8991ef5ece45a")
	require.NoError(t, err)
	signature, err := hex.DecodeString("b44679b9a59af2ec876b1a6b1ad52ea9b1615fc3982b19576350f93447cb1125e342b73a8dd2bacbe47e4b6b63ed5e39")
	require.NoError(t, err)
	message := sha256.Sum256(binary.BigEndian.AppendUint64(nil, 1000))
	require.NoError(t, beacon.NewScheme(testNetwork, nil).Verify(publicKey, beacon.SignedMessage{Message: message[:], Signature: signature}))
}

func TestEveryMajoritySignsAlikeAndNoMinorityCan(t *testing.T) {
	g := newGroup(t, nil, 1, 2, 3, 4, 5)
	g.runMembers(2, 4, 5) // Members 1 and 3 are down throughout, and still end with shares.
	require.Nil(t, g.state.Pending)
	expected := g.signRound(9, 2, 4, 5)
	for _, ids := range [][]int{{1, 2, 3}, {1, 3, 5}, {1, 2, 3, 4, 5}} {
		require.Equal(t, expected, g.signRound(9, ids...))
	}
	_, err := g.scheme.CombineShares(g.state.Active, expected.Message, g.signShares(expected.Message, 1, 2))
	require.ErrorIs(t, err, beacon.ErrTooFewShares)
}

func TestMinorityCannotCompleteKeyGeneration(t *testing.T) {
	g := newGroup(t, beacontest.InsecureCurve{}, 1, 2, 3, 4, 5)
	g.runMembers(1, 2)
	require.Nil(t, beacon.GetPublicKey(g.state))
	_, err := g.startMember(1).SignShare(g.state.Pending, []byte("message"))
	require.ErrorIs(t, err, beacon.ErrNoShare)
}

func TestCombineSharesSkipsInvalidShares(t *testing.T) {
	g := newGroup(t, nil, 1, 2, 3, 4, 5)
	g.runMembers(1, 2, 3)
	expected := g.signRound(1, 3, 4, 5)
	shares := g.signShares(expected.Message, 3, 4, 5)
	shares[1], shares[2] = g.signShares([]byte("another message"), 1)[1], []byte("malformed")
	signature, err := g.scheme.CombineShares(g.state.Active, expected.Message, shares)
	require.NoError(t, err)
	require.Equal(t, expected.Signature, signature)

	delete(shares, 5)
	_, err = g.scheme.CombineShares(g.state.Active, expected.Message, shares)
	require.ErrorIs(t, err, beacon.ErrTooFewShares)
}

func TestRetiredMajorityCannotPredictARound(t *testing.T) {
	g := newGroup(t, nil, 1, 2, 3)
	g.runMembers(1, 2, 3)
	retiredSharing, earlier := g.state.Active, g.signRound(5, 1, 2)

	g.setMembers(3, 4, 5)
	require.Len(t, beacon.ListParticipants(g.state), 5, "the leaving members must stay connected")
	require.Equal(t, earlier, g.signRound(5, 1, 2), "the old holders sign until the new key is active")
	g.runMembers(1, 2, 4, 5) // Member 3 is down.
	require.Len(t, beacon.ListParticipants(g.state), 3)
	current := g.signRound(6, 3, 4)
	_, err := g.startMember(1).SignShare(g.state.Active, current.Message)
	require.ErrorIs(t, err, beacon.ErrNoShare)

	// Every export holds the deals of retiredSharing.
	g.state = &apiv1.BeaconState{Active: retiredSharing}
	require.NotEqual(t, current, g.signRound(6, 1, 2))
}

func TestComplaintReplacesInvalidDeal(t *testing.T) {
	for name, victimIsOffline := range map[string]bool{"before activation": false, "after activation": true} {
		t.Run(name, func(t *testing.T) {
			g := newGroup(t, nil, 1, 2, 3)
			g.applyMessage(g.alterDeal(1, func(deal *apiv1.Deal) { deal.EncryptedShares[2][40] ^= 1 }))
			g.applyMessage(g.createMessage(2))
			if victimIsOffline {
				g.runMembers(1, 2)
			}
			g.applyMessage(g.createMessage(3))
			require.EqualValues(t, 2, g.state.Pending.SessionId)
			g.runMembers(1, 2, 3)
			require.Equal(t, g.signRound(1, 1, 2), g.signRound(1, 2, 3))
		})
	}
}

func TestInvalidStepsAreRejected(t *testing.T) {
	g := newGroup(t, nil, 1, 2, 3)
	firstSessionDeal := g.createMessage(1)
	g.runMembers(1, 2, 3)
	g.setMembers(1, 2, 3, 4)
	repeated := g.createMessage(4)
	g.applyMessage(repeated)
	forged := g.createMessage(1)
	forged.MemberId = 2
	for expectedError, message := range map[string]*apiv1.KeygenMessage{
		"session_id is 1, expected 2": firstSessionDeal,
		"invalid signature":           forged,
		"member 9 is not in session":  signStep(9, forged.Step),
		"no deal is expected":         repeated,
		"has 2 commitments":           g.alterDeal(1, func(deal *apiv1.Deal) { deal.Commitments = deal.Commitments[:2] }),
		"commitment 1":                g.alterDeal(1, func(deal *apiv1.Deal) { deal.Commitments[1][50] ^= 1 }),
		"proof of possession":         g.alterDeal(1, func(deal *apiv1.Deal) { deal.Proof = nil }),
		"deal of member 2: proof of possession": g.alterDeal(2, func(deal *apiv1.Deal) {
			copied := g.state.Pending.Deals[0].Deal
			deal.Commitments, deal.Proof = copied.Commitments, copied.Proof
		}),
		"encrypted share 0 has 0": g.alterDeal(1, func(deal *apiv1.Deal) { deal.EncryptedShares[0] = nil }),
	} {
		_, err := g.scheme.ApplyKeygen(g.state, message)
		require.ErrorContains(t, err, expectedError)
	}
}

// A fork of the history repeats session IDs, and every export publishes the genuine steps.
func TestStepsDoNotCountInAFork(t *testing.T) {
	genuine := newGroup(t, beacontest.InsecureCurve{}, 1, 2, 3)
	deal := genuine.createMessage(1)
	genuine.applyMessage(deal)
	genuine.applyMessage(genuine.createMessage(2))

	fork := newGroup(t, beacontest.InsecureCurve{}, 1, 3, 4)
	_, err := fork.scheme.ApplyKeygen(fork.state, deal)
	require.ErrorContains(t, err, "other holders or deals")

	fork = newGroup(t, beacontest.InsecureCurve{}, 1, 2, 3)
	fork.applyMessage(deal)
	fork.applyMessage(fork.createMessage(3))
	_, err = fork.scheme.ApplyKeygen(fork.state, genuine.createMessage(1))
	require.ErrorContains(t, err, "other holders or deals")
}

func TestWrongKeygenKeyIsReportedWithoutComplaint(t *testing.T) {
	g := newGroup(t, beacontest.InsecureCurve{}, 1, 2, 3)
	g.state.Pending.Holders[2].KeygenKey = beacon.DeriveKeygenKey(deriveNodeKey(9))
	g.runMembers(1, 2)
	message, err := g.startMember(3).CreateKeygenMessage(g.state)
	require.Nil(t, message)
	require.ErrorContains(t, err, "member 3 is registered with keygen_key")
}

func TestValidateKeygenKey(t *testing.T) {
	require.NoError(t, beacon.ValidateKeygenKey(beacon.DeriveKeygenKey(deriveNodeKey(1))))
	require.ErrorContains(t, beacon.ValidateKeygenKey(make([]byte, 31)), "31 bytes")
	require.ErrorContains(t, beacon.ValidateKeygenKey(make([]byte, 32)), "low-order")
}

// Steps are delayed, repeated and lost while the membership changes, also in the middle of a session.
func TestAnyScheduleEndsWithOneKeyAndAShareForEveryMember(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		allIDs := []int{1, 2, 3, 4, 5, 6, 7, 8}
		memberIDs := allIDs[:rapid.IntRange(1, 7).Draw(t, "memberCount")]
		g := newGroup(t, beacontest.InsecureCurve{}, memberIDs...)
		g.state.Pending.IsProven = rapid.Bool().Draw(t, "isProven")
		var inFlight []*apiv1.KeygenMessage
		for range rapid.IntRange(0, 80).Draw(t, "stepCount") {
			switch choice := rapid.IntRange(0, 20).Draw(t, "choice"); {
			case choice == 20:
				memberIDs = rapid.SliceOfNDistinct(rapid.SampledFrom(allIDs), 1, 7, rapid.ID).Draw(t, "memberIDs")
				g.setMembers(memberIDs...)
			case choice == 19:
				g.state = beacon.RequireProofs(g.state)
			case choice%2 == 0 || len(inFlight) == 0:
				if message := g.createMessage(rapid.SampledFrom(allIDs).Draw(t, "id")); message != nil {
					inFlight = slices.Insert(inFlight, 0, message)
				}
			default:
				if next, err := g.scheme.ApplyKeygen(g.state, rapid.SampledFrom(inFlight).Draw(t, "message")); err == nil {
					g.state = beacon.ActivateKey(beacon.RecordSeal(next, 1))
				}
			}
		}
		g.runMembers(allIDs...)
		require.Nil(t, g.state.Pending)
		threshold := beacon.GetThreshold(len(memberIDs))
		require.Equal(t, g.signRound(1, memberIDs[:threshold]...), g.signRound(1, memberIDs[len(memberIDs)-threshold:]...))
	})
}

func TestVerifyBatchFindsFirstInvalidSignature(t *testing.T) {
	g := newGroup(t, nil, 1)
	g.runMembers(1)
	publicKey := beacon.GetPublicKey(g.state)
	var batch []beacon.SignedMessage
	for round := range protocol.Round(6) {
		batch = append(batch, g.signRound(round, 1))
	}
	_, err := g.scheme.VerifyBatch(publicKey, batch, g.random)
	require.NoError(t, err)

	// An unweighted sum would not notice the exchange.
	batch[2].Signature, batch[4].Signature = batch[4].Signature, batch[2].Signature
	index, err := g.scheme.VerifyBatch(publicKey, batch, g.random)
	require.ErrorIs(t, err, beacon.ErrInvalidSignature)
	require.Equal(t, 2, index)

	identityPoint := append([]byte{0xc0}, make([]byte, 47)...)
	require.ErrorContains(t, g.scheme.Verify(publicKey, beacon.SignedMessage{Signature: identityPoint}), "identity")
}

func FuzzApplyKeygen(f *testing.F) {
	g := newGroup(f, beacontest.InsecureCurve{}, 1, 2, 3)
	f.Add(g.createMessage(2).Step)
	g.applyMessage(g.createMessage(1))
	f.Fuzz(func(t *testing.T, step []byte) {
		if next, err := g.scheme.ApplyKeygen(g.state, signStep(2, step)); err == nil {
			_, err = g.startMember(3).CreateKeygenMessage(next)
			require.NoError(t, err)
		}
	})
}

func BenchmarkRound(b *testing.B) {
	for name, curve := range map[string]beacon.Curve{"bls12381": nil, "insecure": beacontest.InsecureCurve{}} {
		g := newGroup(b, curve, 1, 2, 3, 4, 5)
		g.runMembers(1, 2, 3)
		signed, member := g.signRound(1, 1, 2, 3), g.startMember(1)
		shares, publicKey := g.signShares(signed.Message, 1, 2, 3), beacon.GetPublicKey(g.state)
		batch := slices.Repeat([]beacon.SignedMessage{signed}, 128)
		for operation, run := range map[string]func(){
			"keygen":         func() { newGroup(b, curve, 1, 2, 3, 4, 5).runMembers(1, 2, 3, 4, 5) },
			"sign":           func() { _, _ = member.SignShare(g.state.Active, signed.Message) },
			"combine":        func() { _, _ = g.scheme.CombineShares(g.state.Active, signed.Message, shares) },
			"verify":         func() { _ = g.scheme.Verify(publicKey, signed) },
			"verifyBatch128": func() { _, _ = g.scheme.VerifyBatch(publicKey, batch, g.random) },
		} {
			b.Run(name+"/"+operation, func(b *testing.B) {
				for b.Loop() {
					run()
				}
			})
		}
	}
}
