package verifier_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/genesis"
	"github.com/streamjury/streamjury/internal/ledger/machine/machinetest"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/identity"
	"github.com/streamjury/streamjury/internal/protocol/transaction"
)

// workloadConfig sizes a synthetic history. A quarter of the relays file the false flags.
type workloadConfig struct {
	relayCount, streamCount, publisherCount int
	epochCount                              int
	falseFlagsPerEpoch                      int
	// Each ejected or leaving relay is replaced by a new one.
	droppersPerEpoch, leaversPerEpoch int
	// onEpochEnd may be nil.
	onEpochEnd func(epoch int)
}

func newFullScaleWorkload(epochCount int) workloadConfig {
	return workloadConfig{
		relayCount: 6000, streamCount: 40_000, publisherCount: 1000, epochCount: epochCount, falseFlagsPerEpoch: 5000, droppersPerEpoch: 20, leaversPerEpoch: 20,
	}
}

// countDays scales the deposits and the stakes, which last a day.
func (c workloadConfig) countDays() uint64 { return uint64(c.epochCount+143) / 144 }

const (
	presenceReporterCount = 5
	streamsPerTransaction = 1000
	// voteDelayRounds bounds how long a juror audits.
	voteDelayRounds = 6
)

// workload drives a ledger with the transactions of a network under a flag storm.
type workload struct {
	t      testing.TB
	config workloadConfig
	ledger *machinetest.Ledger
	random *rand.Rand

	adminKey, sponsorKey, serviceKey identity.PrivateKey
	publisherKeys                    []identity.PrivateKey
	// nodeKeys has relay id at index id - 1. The admin owns every relay.
	nodeKeys     []identity.PrivateKey
	isDropper    map[uint32]bool
	votesByRound map[protocol.Round][]scheduledVote
}

type scheduledVote struct {
	jurorID uint32
	ballot  *apiv1.CastVote
}

func runWorkload(t testing.TB, ledger *machinetest.Ledger, config workloadConfig) {
	w := &workload{
		t: t, config: config, ledger: ledger, random: rand.New(rand.NewPCG(1, 2)),
		adminKey:     machinetest.DeriveKey("admin", 0),
		sponsorKey:   machinetest.DeriveKey("sponsor", 0),
		serviceKey:   machinetest.DeriveKey("service", 0),
		isDropper:    map[uint32]bool{},
		votesByRound: map[protocol.Round][]scheduledVote{},
	}
	w.launchNetwork()
	parameters := ledger.Genesis.Parameters
	roundsPerEpoch := int(parameters.EpochMs / parameters.RoundMs)
	roundsPerPresence := max(1, int(genesis.GetPresenceInterval(parameters).Milliseconds()/parameters.RoundMs))
	for round := range config.epochCount*roundsPerEpoch + 1 {
		w.scheduleVotes(ledger.RunRound())
		w.castVotes()
		// repeatEvenly spreads countPerEpoch calls over an epoch's rounds.
		repeatEvenly := func(countPerEpoch int, action func(index int)) {
			offset := round % roundsPerEpoch
			for index := offset * countPerEpoch / roundsPerEpoch; index < (offset+1)*countPerEpoch/roundsPerEpoch; index++ {
				action(index)
			}
		}
		repeatEvenly(config.falseFlagsPerEpoch, w.fileFalseFlag)
		repeatEvenly(config.droppersPerEpoch, w.reportDropper)
		repeatEvenly(config.leaversPerEpoch, w.replaceRelay)
		repeatEvenly(config.publisherCount, w.reportTraffic)
		repeatEvenly(presenceReporterCount*roundsPerEpoch/roundsPerPresence, w.reportPresence)
		if round > 0 && round%roundsPerEpoch == 0 && config.onEpochEnd != nil {
			config.onEpochEnd(round / roundsPerEpoch)
		}
	}
}

func (w *workload) submitAccepted(signer identity.PrivateKey, body *apiv1.TransactionBody) {
	require.NoError(w.t, transaction.GetResultError(w.ledger.Submit(signer, body).Result))
}

func (w *workload) launchNetwork() {
	sponsor := w.sponsorKey.Public().Bytes()
	w.submitAccepted(w.adminKey, &apiv1.TransactionBody{Action: &apiv1.TransactionBody_AdmitSponsor{
		AdmitSponsor: &apiv1.AdmitSponsor{SponsorKey: sponsor, Name: "sponsor"}}})
	w.submitAccepted(w.adminKey, &apiv1.TransactionBody{Action: &apiv1.TransactionBody_Transfer{
		Transfer: &apiv1.Transfer{RecipientKey: sponsor, RecipientChecked: true, Amount: 1 << 45}}})
	w.submitAccepted(w.sponsorKey, &apiv1.TransactionBody{Action: &apiv1.TransactionBody_SetSponsorServices{
		SetSponsorServices: &apiv1.SponsorServices{ServiceKey: w.serviceKey.Public().Bytes(), IssuerAddresses: []string{"issuer.invalid:7500"}}}})
	for range w.config.relayCount {
		w.joinRelay()
	}
	for index := range w.config.publisherCount {
		w.publisherKeys = append(w.publisherKeys, machinetest.DeriveKey("publisher", index))
	}
	orders := make([]*apiv1.StreamOrder, w.config.streamCount)
	for index := range orders {
		pay := 300 + w.random.Uint64N(5000)
		orders[index] = &apiv1.StreamOrder{TotalFunding: pay * 200 * max(1, w.config.countDays()), Settings: &apiv1.StreamSettings{
			Name:                       fmt.Sprintf("stream-%d", index+1),
			PublisherKey:               w.publisherKeys[index%len(w.publisherKeys)].Public().Bytes(),
			RelayCount:                 uint32(min(5+w.random.ExpFloat64()*6, 30, float64(w.config.relayCount/2))),
			PayPerEpoch:                pay,
			DeadlineMs:                 2000,
			ExpectedDeliveriesPerEpoch: 4500,
		}}
	}
	for chunk := range slices.Chunk(orders, streamsPerTransaction) {
		w.submitAccepted(w.sponsorKey, &apiv1.TransactionBody{Action: &apiv1.TransactionBody_CreateStreams{
			CreateStreams: &apiv1.CreateStreams{Streams: chunk}}})
	}
	launchTime := machinetest.StartTime.Add(time.Duration(w.ledger.Genesis.Parameters.RoundMs) * time.Millisecond)
	w.submitAccepted(w.adminKey, &apiv1.TransactionBody{Action: &apiv1.TransactionBody_LaunchNetwork{
		LaunchNetwork: &apiv1.LaunchNetwork{LaunchTimeMs: int64(launchTime)}}})
}

// joinRelay bonds Zipf-distributed stake that is large enough to fund a day of false flags.
func (w *workload) joinRelay() {
	id := len(w.nodeKeys) + 1
	nodeKey := machinetest.DeriveKey("relay", id)
	w.nodeKeys = append(w.nodeKeys, nodeKey)
	w.submitAccepted(w.adminKey, &apiv1.TransactionBody{Action: &apiv1.TransactionBody_JoinRelay{JoinRelay: &apiv1.JoinRelay{
		NodeKey:       nodeKey.Public().Bytes(),
		NodeSignature: transaction.SignJoinProof(nodeKey, w.ledger.GetMachine().GetState().GetNetworkID(), w.adminKey.Public()),
		Address:       fmt.Sprintf("relay%d.invalid:7600", id),
		Stake:         uint64(1e7*math.Pow(w.random.Float64()*0.999+0.001, -0.6)) * max(1, w.config.countDays()),
	}}})
}

func (w *workload) pickRelayID() uint32 { return uint32(1 + w.random.IntN(len(w.nodeKeys))) }

// pickActiveRelayID returns a relay that serves a stream.
func (w *workload) pickActiveRelayID() uint32 {
	for {
		relay := w.ledger.GetMachine().GetState().GetRelay(protocol.RelayID(w.pickRelayID()))
		if relay.Status == apiv1.RelayStatus_RELAY_STATUS_ACTIVE && relay.StreamCount > 0 {
			return relay.Id
		}
	}
}

func (w *workload) newSamples(missCount uint32) *apiv1.SampleSummary {
	now := int64(w.ledger.GetMachine().GetState().GetTime())
	commitment := fmt.Appendf(nil, "%016x%016x", w.random.Uint64(), w.random.Uint64())
	return &apiv1.SampleSummary{
		StartedAtMs: now - 60_000, EndedAtMs: now, SampleCount: 40 + missCount, MissCount: missCount,
		MessageCount: 120, Commitment: commitment, LogEvidenceMillis: 300 * missCount,
	}
}

func (w *workload) fileFalseFlag(int) {
	state := w.ledger.GetMachine().GetState()
	flaggerID := w.pickActiveRelayID()
	for flaggerID%4 != 0 {
		flaggerID = w.pickActiveRelayID()
	}
	streamIDs := state.GetStreamIDsOfRelay(protocol.RelayID(flaggerID))
	peerIDs := state.GetStream(streamIDs[w.random.IntN(len(streamIDs))]).RelayIds
	w.ledger.Submit(w.nodeKeys[flaggerID-1], &apiv1.TransactionBody{Action: &apiv1.TransactionBody_FlagRelay{FlagRelay: &apiv1.FlagRelay{
		AccusedId: peerIDs[w.random.IntN(len(peerIDs))], Charge: apiv1.Charge_CHARGE_DROPPING, Samples: w.newSamples(9),
	}}})
}

func (w *workload) reportDropper(int) {
	dropperID := w.pickActiveRelayID()
	w.isDropper[dropperID] = true
	w.submitAccepted(w.serviceKey, &apiv1.TransactionBody{Action: &apiv1.TransactionBody_SubmitSentinelRecord{
		SubmitSentinelRecord: &apiv1.SentinelRecord{AccusedId: dropperID, Charge: apiv1.Charge_CHARGE_DROPPING, Samples: w.newSamples(105)}}})
	w.joinRelay()
}

func (w *workload) replaceRelay(int) {
	w.submitAccepted(w.adminKey, &apiv1.TransactionBody{Action: &apiv1.TransactionBody_LeaveRelay{
		LeaveRelay: &apiv1.LeaveRelay{RelayId: w.pickActiveRelayID()}}})
	w.joinRelay()
}

// reportPresence lists the relays that send their keepalives to one ledger node.
func (w *workload) reportPresence(index int) {
	var relayIDs []protocol.RelayID
	for id := index%presenceReporterCount + 1; id <= len(w.nodeKeys); id += presenceReporterCount {
		relayIDs = append(relayIDs, protocol.RelayID(id))
	}
	// The ledger has one member, which ignores a report that adds nothing.
	_, err := w.ledger.ApplyUnchecked(machinetest.EncodePresence(w.ledger.GetMachine(), 1, relayIDs))
	require.NoError(w.t, err)
}

// reportTraffic reports the rates and audiences of one publisher's streams: about 4,500 deliveries each per epoch.
func (w *workload) reportTraffic(publisherIndex int) {
	rates, audiences := &apiv1.ReportPublishRates{}, &apiv1.ReportAudiences{}
	for id := publisherIndex + 1; id <= w.config.streamCount; id += len(w.publisherKeys) {
		rates.StreamIds = append(rates.StreamIds, uint32(id))
		rates.MessagesPerEpoch = append(rates.MessagesPerEpoch, uint64((15+w.random.Float64()*6)*math.Pow(float64(id)/40_000, -0.8)))
		counts := make([]uint32, w.ledger.GetMachine().GetState().GetStream(protocol.StreamID(id)).Settings.RelayCount)
		for position := range counts {
			counts[position] = 3 + w.random.Uint32N(5)
		}
		audiences.Audiences = append(audiences.Audiences, &apiv1.Audience{StreamId: uint32(id), SubscriberCounts: counts})
	}
	w.submitAccepted(w.publisherKeys[publisherIndex], &apiv1.TransactionBody{Action: &apiv1.TransactionBody_ReportPublishRates{ReportPublishRates: rates}})
	w.submitAccepted(w.serviceKey, &apiv1.TransactionBody{Action: &apiv1.TransactionBody_ReportAudiences{ReportAudiences: audiences}})
}

func (w *workload) scheduleVotes(events []*apiv1.Event) {
	for _, event := range events {
		drawn := event.GetPanelDrawn()
		if drawn == nil {
			continue
		}
		panelIndex := len(drawn.Panels) - 1
		for _, jurorID := range slices.Compact(slices.Sorted(slices.Values(drawn.Panels[panelIndex].Seats))) {
			ballot := &apiv1.CastVote{CaseId: drawn.Id, PanelIndex: uint32(panelIndex), Finding: apiv1.Finding_FINDING_INNOCENT, Samples: w.newSamples(0)}
			if w.isDropper[drawn.AccusedId] {
				ballot.Finding, ballot.ObservedLoss, ballot.Samples = apiv1.Finding_FINDING_GUILTY, true, w.newSamples(16)
			}
			round := protocol.Round(drawn.Panels[panelIndex].BeaconRound + w.random.Uint64N(voteDelayRounds))
			w.votesByRound[round] = append(w.votesByRound[round], scheduledVote{jurorID: jurorID, ballot: ballot})
		}
	}
}

// castVotes also submits the votes that arrive after the verdict, which the ledger rejects and records.
func (w *workload) castVotes() {
	round := w.ledger.GetMachine().GetState().GetRevealedRound()
	for _, vote := range w.votesByRound[round] {
		w.ledger.Submit(w.nodeKeys[vote.jurorID-1], &apiv1.TransactionBody{Action: &apiv1.TransactionBody_CastVote{CastVote: vote.ballot}})
	}
	delete(w.votesByRound, round)
}
