package statetest

import (
	"encoding/binary"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/reflect/protoreflect"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/court"
	"github.com/streamjury/streamjury/internal/ledger/genesis"
	"github.com/streamjury/streamjury/internal/ledger/state"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/identity"
	"github.com/streamjury/streamjury/internal/protocol/transaction"
)

// Ledger applies the entries of a Workload to a state that began with NewGenesis.
type Ledger interface {
	GetState() *state.State
	ApplyBody(signer identity.PrivateKey, body *apiv1.TransactionBody)
	ApplySeal(now protocol.Timestamp, isNewLeader bool)
	// ApplyReveal reveals the oldest sealed round.
	ApplyReveal()
	ApplyPresence(relayIDs []protocol.RelayID, date *apiv1.ReportDate, downtimes []*apiv1.ReportedDowntime)
}

// Workload generates a random history of valid and invalid transactions, cases, absences and ledger outages.
type Workload struct {
	// Steps each submit one kind of transaction. NewWorkload lists those of rules 1.
	Steps []func()

	ledger       Ledger
	random       *rand.Rand
	keys         map[identity.PublicKey]identity.PrivateKey
	silentUntil  map[protocol.RelayID]protocol.Round
	requestCount uint64
	// usesRules3Fields is false for the histories whose digests an earlier release computed.
	usesRules3Fields bool
}

// NewWorkload returns a workload whose history depends only on seed and on the ledger's rules.
func NewWorkload(ledger Ledger, seed uint64) *Workload {
	w := &Workload{
		ledger:      ledger,
		random:      rand.New(rand.NewPCG(seed, 0)),
		keys:        map[identity.PublicKey]identity.PrivateKey{Admin.Public(): Admin, Sponsor.Public(): Sponsor, Owner.Public(): Owner},
		silentUntil: map[protocol.RelayID]protocol.Round{},
	}
	w.Steps = []func(){
		w.transferMoney, w.administerNetwork, w.setServices, w.createStreams, w.manageStream, w.reportTraffic, w.reportTraffic,
		w.joinRelay, w.manageRelay, w.manageRelay, w.flagRelay, w.fileRecord, w.silenceRelays,
	}
	return w
}

// Populate admits two sponsors, and adds relays and streams.
func (w *Workload) Populate() {
	for index, key := range []identity.PrivateKey{Sponsor, Owner} {
		w.ledger.ApplyBody(Admin, w.newBody(&apiv1.AdmitSponsor{SponsorKey: key.Public().Bytes(), Name: fmt.Sprint("sponsor ", index)}))
	}
	for range 20 {
		w.joinRelay()
		w.createStreams()
		w.setServices()
	}
}

// RunRound applies a few random steps, the votes that are due, one seal and one presence report. A reveal may lag.
func (w *Workload) RunRound() {
	for range w.random.IntN(3) {
		w.Steps[w.random.IntN(len(w.Steps))]()
	}
	w.castVotes()
	parameters := w.ledger.GetState().GetParameters()
	elapsedMs := parameters.RoundMs
	if w.isOneIn(80) {
		elapsedMs = w.random.Int64N(parameters.EpochMs*pickOne[int64](w, 1, 1, 3, 14)) - parameters.RoundMs
	}
	w.ledger.ApplySeal(w.ledger.GetState().GetTime()+protocol.Timestamp(elapsedMs), w.isOneIn(100))
	for w.ledger.GetState().GetRevealedRound() < w.ledger.GetState().GetSealedRound() && !w.isOneIn(6) {
		w.ledger.ApplyReveal()
	}
	var heardIDs []protocol.RelayID
	for id := protocol.RelayID(1); int(id) <= w.ledger.GetState().GetRelayCount(); id++ {
		if w.silentUntil[id] <= w.ledger.GetState().GetSealedRound() {
			heardIDs = append(heardIDs, id)
		}
	}
	date, downtimes := w.pickPresenceDates(heardIDs)
	w.ledger.ApplyPresence(heardIDs, date, downtimes)
}

func (w *Workload) isOneIn(count int) bool { return w.random.IntN(count) == 0 }

func pickOne[Value any](w *Workload, values ...Value) Value {
	return values[w.random.IntN(len(values))]
}

func (w *Workload) deriveKey(label ...any) identity.PrivateKey {
	key := DeriveKey(fmt.Sprint(label...))
	w.keys[key.Public()] = key
	return key
}

// findKey returns a key without a role when the workload has no private key for encoded.
func (w *Workload) findKey(encoded []byte) identity.PrivateKey {
	public, _ := identity.NewPublicKey(encoded)
	if key, exists := w.keys[public]; exists {
		return key
	}
	return w.deriveKey("account 0")
}

func (w *Workload) pickRelay() *apiv1.Relay {
	ledger := w.ledger.GetState()
	return ledger.GetRelay(protocol.RelayID(w.random.IntN(ledger.GetRelayCount()+1) + 1))
}

// pickStream returns nil values when it draws an ID that does not exist.
func (w *Workload) pickStream() (*apiv1.Stream, *apiv1.Sponsor) {
	ledger := w.ledger.GetState()
	picked := ledger.GetStream(protocol.StreamID(w.random.IntN(ledger.GetStreamCount()+1) + 1))
	return picked, ledger.GetSponsor(protocol.SponsorID(picked.GetSponsorId()))
}

func (w *Workload) pickSponsor() *apiv1.Sponsor {
	return w.ledger.GetState().GetSponsor(pickOne[protocol.SponsorID](w, 1, 1, 2))
}

func (w *Workload) newBody(action transaction.Action) *apiv1.TransactionBody {
	w.requestCount++
	body := transaction.NewBody(action)
	body.RequestId = binary.BigEndian.AppendUint64([]byte("workload"), w.requestCount)
	body.ExpiresAtMs = int64(w.ledger.GetState().GetTime()) + 5000
	return body
}

// submitAction sometimes damages action, signs it with another key, or repeats it.
func (w *Workload) submitAction(signerKey []byte, action transaction.Action) {
	signer, body := w.findKey(signerKey), w.newBody(action).CloneVT()
	if w.isOneIn(5) {
		reflected := body.ProtoReflect()
		w.damageMessage(reflected.Mutable(reflected.WhichOneof(reflected.Descriptor().Oneofs().Get(0))).Message())
	} else if w.isOneIn(20) {
		signer = pickOne(w, Admin, Sponsor, Owner, w.deriveKey("account 1"), w.findKey(w.pickRelay().GetNodeKey()))
	}
	w.ledger.ApplyBody(signer, body)
	if w.isOneIn(30) {
		body.ExpiresAtMs += pickOne[int64](w, 0, 3000)
		w.ledger.ApplyBody(signer, body)
	}
}

// damageMessage gives one field, at any depth, an extreme value, or adds a field with a number that a later version
// of the schema may use.
func (w *Workload) damageMessage(message protoreflect.Message) {
	fields := message.Descriptor().Fields()
	var usedFields []protoreflect.FieldDescriptor // A later field must not change a seed's history.
	for index := range fields.Len() {
		if version := transaction.GetFirstVersion(fields.Get(index)); version < 3 || version == 3 && w.usesRules3Fields {
			usedFields = append(usedFields, fields.Get(index))
		}
	}
	if len(usedFields) == 0 { // The message is of rules 4.
		usedFields = append(usedFields, fields.Get(w.random.IntN(fields.Len())))
	}
	field := usedFields[w.random.IntN(len(usedFields))]
	switch {
	case w.isOneIn(3):
		number := usedFields[len(usedFields)-1].Number() + 1
		for fields.ByNumber(number) != nil {
			number++
		}
		message.SetUnknown(pickOne(w,
			protowire.AppendVarint(protowire.AppendTag(nil, number, protowire.VarintType), pickOne[uint64](w, 0, 1, 500)),
			protowire.AppendBytes(protowire.AppendTag(nil, number, protowire.BytesType), make([]byte, pickOne(w, 0, 3, 3, 1100)))))
	case w.isOneIn(3):
		message.Clear(field)
	case field.IsList() && field.Message() != nil && message.Has(field):
		w.damageMessage(message.Get(field).List().Get(0).Message())
	case field.IsList():
		list := message.Mutable(field).List()
		for range pickOne(w, 1, state.MaxBatchSize) {
			list.Append(list.NewElement())
		}
	case field.Message() != nil:
		w.damageMessage(message.Mutable(field).Message())
	default:
		message.Set(field, protoreflect.ValueOf(map[protoreflect.Kind]any{
			protoreflect.BoolKind:    true,
			protoreflect.EnumKind:    protoreflect.EnumNumber(w.random.IntN(9)),
			protoreflect.Uint32Kind:  pickOne[uint32](w, 1, math.MaxUint32),
			protoreflect.Uint64Kind:  pickOne[uint64](w, 1, 1<<62, math.MaxUint64),
			protoreflect.Fixed64Kind: uint64(1),
			protoreflect.Int64Kind:   pickOne[int64](w, -1, math.MinInt64, math.MaxInt64),
			protoreflect.StringKind:  pickOne(w, "x\n", "host:0", strings.Repeat("x", 300)),
			protoreflect.BytesKind:   pickOne(w, []byte{1}, make([]byte, 64)),
		}[field.Kind()]))
	}
}

func (w *Workload) transferMoney() {
	pickAccount := func() []byte { return w.deriveKey("account ", w.random.IntN(3)).Public().Bytes() }
	w.submitAction(pickOne(w, Owner.Public().Bytes(), pickAccount()),
		&apiv1.Transfer{RecipientKey: pickOne(w, Sponsor.Public().Bytes(), pickAccount()), Amount: w.random.Uint64N(30)})
}

func (w *Workload) administerNetwork() {
	ledger := w.ledger.GetState()
	w.submitAction(Admin.Public().Bytes(), &apiv1.LaunchNetwork{LaunchTimeMs: int64(ledger.GetTime()) + w.random.Int64N(20_000)})
	// Every change of members is invalid, because a valid one needs a key generation.
	w.submitAction(Admin.Public().Bytes(), pickOne[transaction.Action](w,
		&apiv1.AdmitSponsor{SponsorKey: w.deriveKey("sponsor ", w.random.IntN(4)).Public().Bytes(), Name: pickOne(w, "acme", "ACME", "acme ")},
		&apiv1.ChangeLedgerMembers{RemoveId: w.random.Uint64N(3)},
		&apiv1.ChangeLedgerMembers{Add: genesis.NewMember(pickOne[protocol.ReplicaID](w, 1, 2), w.deriveKey("ledger 2"), "no port", "no port")},
	))
}

func (w *Workload) setServices() {
	w.submitAction(w.pickSponsor().Key, &apiv1.SponsorServices{
		ServiceKey:        w.deriveKey("service ", w.random.IntN(4)).Public().Bytes(),
		IssuerAddresses:   []string{"issuer.invalid:1"},
		SentinelAddresses: pickOne(w, nil, []string{"sentinel.invalid:1"}),
	})
}

func (w *Workload) pickPublisherKey(owner *apiv1.Sponsor) []byte {
	return w.deriveKey("publisher ", pickOne(w, 0, owner.GetId(), owner.GetId(), 10+owner.GetId())).Public().Bytes()
}

func (w *Workload) createStreams() {
	owner, creation := w.pickSponsor(), new(apiv1.CreateStreams)
	for range 1 + w.random.IntN(2) {
		order := NewOrder(fmt.Sprint("stream ", w.random.IntN(25)), 1+w.random.Uint32N(12),
			1+w.random.Uint64N(pickOne[uint64](w, 10, 5000)), w.random.Uint64N(pickOne[uint64](w, 1, 3000, 200_000)))
		order.Settings.PublisherKey = w.pickPublisherKey(owner)
		order.Settings.MinRelayStake = pickOne[uint64](w, 0, 0, 0, 3000, 40_000)
		order.Settings.ExpectedDeliveriesPerEpoch = w.random.Uint64N(100_000)
		if existing, _ := w.pickStream(); existing != nil && w.isOneIn(4) {
			order.Settings = existing.Settings
		}
		creation.Streams = append(creation.Streams, order)
	}
	w.submitAction(owner.Key, creation)
}

func (w *Workload) manageStream() {
	picked, owner := w.pickStream()
	if w.isOneIn(5) {
		w.submitAction(owner.GetKey(), &apiv1.CloseStream{StreamId: picked.GetId()})
		return
	}
	w.submitAction(owner.GetKey(), &apiv1.TopUpStream{StreamId: picked.GetId(), Amount: w.random.Uint64N(20_000)})
}

func (w *Workload) reportTraffic() {
	picked, owner := w.pickStream()
	w.submitAction(picked.GetSettings().GetPublisherKey(), &apiv1.ReportPublishRates{
		StreamIds: []uint32{picked.GetId()}, MessagesPerEpoch: []uint64{w.random.Uint64N(pickOne[uint64](w, 100, 30_000))},
	})
	counts := slices.Repeat([]uint32{w.random.Uint32N(400)}, int(picked.GetSettings().GetRelayCount()))
	w.submitAction(owner.GetServices().GetServiceKey(),
		&apiv1.ReportAudiences{Audiences: []*apiv1.Audience{{StreamId: picked.GetId(), SubscriberCounts: counts}}})
}

// pickNodeKey returns a key with its proof for Owner. It is nearly always a new one.
func (w *Workload) pickNodeKey() (nodeKey, proof []byte) {
	key := w.deriveKey("node ", w.requestCount)
	if w.isOneIn(10) {
		key = w.findKey(w.pickRelay().GetNodeKey())
	}
	return key.Public().Bytes(), transaction.SignJoinProof(key, w.ledger.GetState().GetNetworkID(), Owner.Public())
}

func (w *Workload) joinRelay() {
	join := &apiv1.JoinRelay{Address: "relay.invalid:1", Stake: pickOne[uint64](w, 1000, 1000, 3000, 3000, 5000, 40_000)}
	join.NodeKey, join.NodeSignature = w.pickNodeKey()
	w.submitAction(Owner.Public().Bytes(), join)
}

func (w *Workload) manageRelay() {
	picked := w.pickRelay()
	id := picked.GetId()
	if picked.GetStatus() == apiv1.RelayStatus_RELAY_STATUS_MAINTENANCE && !w.isOneIn(4) {
		w.submitAction(picked.NodeKey, &apiv1.SetMaintenance{RelayId: id})
		return
	}
	w.submitAction(Owner.Public().Bytes(), pickOne[transaction.Action](w,
		&apiv1.AddStake{RelayId: id, Amount: w.random.Uint64N(3000)},
		&apiv1.UpdateRelay{RelayId: id, Address: "relay.invalid:2", WebsocketUrl: "wss://relay.invalid/ws"},
		&apiv1.SetMaintenance{RelayId: id, Enabled: true},
		&apiv1.SetMaintenance{RelayId: id, Enabled: w.isOneIn(2)},
		&apiv1.LeaveRelay{RelayId: id},
		&apiv1.WithdrawStake{RelayId: id},
		&apiv1.WithdrawStake{RelayId: id},
	))
}

func (w *Workload) pickHolder(picked *apiv1.Stream) uint32 {
	return pickOne(w, append(picked.GetRelayIds(), w.pickRelay().GetId())...)
}

func (w *Workload) pickCharge() apiv1.Charge {
	return pickOne(w, apiv1.Charge_CHARGE_DROPPING, apiv1.Charge_CHARGE_UNAVAILABLE)
}

func (w *Workload) newSamples() *apiv1.SampleSummary {
	samples := &apiv1.SampleSummary{SampleCount: 100, MissCount: w.random.Uint32N(20), MessageCount: w.random.Uint32N(600)}
	if w.ledger.GetState().GetRulesVersion() >= 2 {
		w.addRules2Evidence(samples)
	}
	if w.usesRules3Fields { // Only a vote with a commitment earns a fee.
		samples.Commitment = make([]byte, len(protocol.Hash{}))
	}
	return samples
}

func (w *Workload) flagRelay() {
	picked, _ := w.pickStream()
	accusedID := w.pickHolder(picked)
	for range pickOne(w, 1, 1, 1, 2, 3, 25) {
		flagger := w.ledger.GetState().GetRelay(protocol.RelayID(pickOne(w, w.pickHolder(picked), w.pickRelay().GetId())))
		w.submitAction(flagger.GetNodeKey(), &apiv1.FlagRelay{AccusedId: accusedID, Charge: w.pickCharge(), Samples: w.newSamples()})
	}
}

func (w *Workload) fileRecord() {
	picked, owner := w.pickStream()
	record := &apiv1.SentinelRecord{AccusedId: w.pickHolder(picked), Charge: w.pickCharge(), Samples: w.newSamples()}
	for range 1 + w.random.IntN(2) {
		w.submitAction(owner.GetServices().GetServiceKey(), record)
	}
}

// castVotes biases each panel toward one finding, so that every verdict occurs. Some panels never vote.
func (w *Workload) castVotes() {
	for _, caseID := range w.ledger.GetState().GetOpenCaseIDs() {
		voted := w.ledger.GetState().GetCase(caseID)
		panel, leaning := court.GetCurrentPanel(voted), apiv1.Finding(caseID%6)
		for _, jurorID := range slices.Compact(slices.Sorted(slices.Values(panel.GetSeats()))) {
			if leaning == 0 || !w.isOneIn(3) || court.HasVoted(panel, protocol.RelayID(jurorID)) && !w.isOneIn(40) {
				continue
			}
			finding := pickOne(w, leaning, leaning, leaning, apiv1.Finding(1+w.random.IntN(5)))
			ballot := &apiv1.CastVote{
				CaseId: voted.Id, PanelIndex: uint32(len(voted.Panels) - 1), Finding: finding,
				ObservedLoss: finding == apiv1.Finding_FINDING_GUILTY && !w.isOneIn(5), Samples: w.newSamples(),
			}
			if w.ledger.GetState().GetRulesVersion() >= 2 {
				ballot.ControlCount = 3
			}
			w.submitAction(w.ledger.GetState().GetRelay(protocol.RelayID(jurorID)).NodeKey, ballot)
		}
	}
}

// silenceRelays stops the keepalives of one relay or of many. The first few relays fail again and again.
func (w *Workload) silenceRelays() {
	endRound := w.ledger.GetState().GetSealedRound() + pickOne[protocol.Round](w, 18, 25, 150)
	for range pickOne(w, 1, 1, 1, 1, 1, 1, 1, 2, 2, 20) {
		w.silentUntil[protocol.RelayID(pickOne(w, w.pickRelay().GetId(), 1+w.random.Uint32N(2)))] = endRound
	}
}
