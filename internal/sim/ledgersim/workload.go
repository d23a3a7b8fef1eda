package ledgersim

import (
	"fmt"
	"slices"
	"time"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/machine"
	"github.com/streamjury/streamjury/internal/ledger/state"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/identity"
	"github.com/streamjury/streamjury/internal/protocol/rules"
	"github.com/streamjury/streamjury/internal/protocol/transaction"
)

const (
	walletCount      = 4
	walletBalance    = 1000
	transferFee      = 1
	operatorBalance  = 1_000_000
	initialRelays    = 7
	maxRelays        = 10
	streamCount      = 4
	relaysPerStream  = 5
	presenceInterval = time.Second
	// Under rules 4 most jurors find this relay unavailable.
	unreliableRelayID = 2
)

// workload plays every role that sends transactions. It reads the model's replica to choose plausible ones; many
// are rejected all the same, because they are applied late or twice.
type workload struct {
	client
	admin, sponsor, service identity.PrivateKey
	// wallets only transfer among themselves, so the model can predict each result.
	wallets, owners, relayKeys []identity.PrivateKey
	joinedCount                int
	isLaunched                 bool
}

func newWorkload(w *world) *workload {
	l := &workload{client: client{world: w}, admin: deriveKey("admin", 0), sponsor: deriveKey("sponsor", 0), service: deriveKey("service", 0)}
	for index := range walletCount {
		l.wallets = append(l.wallets, deriveKey("wallet", index))
	}
	for index := range maxRelays {
		l.owners, l.relayKeys = append(l.owners, deriveKey("owner", index)), append(l.relayKeys, deriveKey("relay", index))
	}
	return l
}

func (l *workload) listAccounts() (accounts []*apiv1.Account) {
	for _, wallet := range l.wallets {
		accounts = append(accounts, &apiv1.Account{Key: wallet.Public().Bytes(), Balance: walletBalance})
	}
	for _, operator := range append([]identity.PrivateKey{l.sponsor}, l.owners...) {
		accounts = append(accounts, &apiv1.Account{Key: operator.Public().Bytes(), Balance: operatorBalance})
	}
	return accounts
}

func (l *workload) getState() *state.State { return l.world.model.reference.GetState() }

func (l *workload) start() {
	w := l.world
	for range initialRelays {
		l.joinRelay()
	}
	l.submit(l.admin, &apiv1.TransactionBody{Action: &apiv1.TransactionBody_AdmitSponsor{
		AdmitSponsor: &apiv1.AdmitSponsor{SponsorKey: l.sponsor.Public().Bytes(), Name: "sponsor"},
	}}, l.setUpSponsor)
	actions := []func(){l.transferMoney, l.transferMoney, l.read, l.read, l.topUpStream, l.accuseRelay, l.castVotes, l.castVotes, l.changeRelay}
	w.scheduleRepeatedly(drawOne(w.scheduler, 40*time.Millisecond, 150*time.Millisecond), func() bool {
		if l.pendingCount < maxPendingTransactions && !w.faults.isStopped {
			drawOne(w.scheduler, actions...)()
		}
		return !w.faults.isStopped
	})
	w.scheduleRepeatedly(presenceInterval/2, func() bool {
		l.reportPresence()
		return !w.isQuiescing
	})
}

func (l *workload) isDrained() bool { return l.pendingCount == 0 && l.isLaunched }

func (l *workload) setUpSponsor() {
	services := &apiv1.SponsorServices{ServiceKey: l.service.Public().Bytes(), IssuerAddresses: []string{"issuer.invalid:7500"}}
	l.submit(l.sponsor, &apiv1.TransactionBody{Action: &apiv1.TransactionBody_SetSponsorServices{SetSponsorServices: services}}, func() {
		creation := new(apiv1.CreateStreams)
		for index := range streamCount {
			// Most deposits run out during the run.
			creation.Streams = append(creation.Streams, &apiv1.StreamOrder{TotalFunding: 1 + l.world.random.Uint64N(3000), Settings: &apiv1.StreamSettings{
				Name: fmt.Sprint("stream-", index), PublisherKey: l.service.Public().Bytes(), RelayCount: relaysPerStream,
				PayPerEpoch: 1 + l.world.random.Uint64N(1000), DeadlineMs: 1000, ExpectedDeliveriesPerEpoch: 1e7,
			}})
		}
		l.submit(l.sponsor, &apiv1.TransactionBody{Action: &apiv1.TransactionBody_CreateStreams{CreateStreams: creation}}, l.reportTraffic)
	})
}

// reportTraffic gives the court an audit budget, and then launches the network.
func (l *workload) reportTraffic() {
	rates, audiences := new(apiv1.ReportPublishRates), new(apiv1.ReportAudiences)
	for id := uint32(1); id <= streamCount; id++ {
		rates.StreamIds, rates.MessagesPerEpoch = append(rates.StreamIds, id), append(rates.MessagesPerEpoch, 1000)
		audiences.Audiences = append(audiences.Audiences, &apiv1.Audience{StreamId: id, SubscriberCounts: slices.Repeat([]uint32{2000}, relaysPerStream)})
	}
	l.submit(l.service, &apiv1.TransactionBody{Action: &apiv1.TransactionBody_ReportPublishRates{ReportPublishRates: rates}}, nil)
	l.submit(l.service, &apiv1.TransactionBody{Action: &apiv1.TransactionBody_ReportAudiences{ReportAudiences: audiences}}, l.launchNetwork)
}

// launchNetwork tries again if the launch time has passed before the transaction is applied.
func (l *workload) launchNetwork() {
	if l.isLaunched = l.getState().GetNextEpochEnd() != 0; !l.isLaunched {
		launch := &apiv1.LaunchNetwork{LaunchTimeMs: int64(max(l.world.getTrueTime(), l.getState().GetTime()).Add(time.Second))}
		l.submit(l.admin, &apiv1.TransactionBody{Action: &apiv1.TransactionBody_LaunchNetwork{LaunchNetwork: launch}}, l.launchNetwork)
	}
}

func (l *workload) joinRelay() {
	owner, nodeKey := l.owners[l.joinedCount], l.relayKeys[l.joinedCount]
	l.joinedCount++
	l.submit(owner, &apiv1.TransactionBody{Action: &apiv1.TransactionBody_JoinRelay{JoinRelay: &apiv1.JoinRelay{
		NodeKey: nodeKey.Public().Bytes(), NodeSignature: transaction.SignJoinProof(nodeKey, l.world.networkID, owner.Public()),
		Address: fmt.Sprintf("relay%d.invalid:7600", l.joinedCount), Stake: 1000 + l.world.random.Uint64N(9000),
	}}}, nil)
}

// drawRelay returns a relay's ID, which is 0 if it has not joined yet, and its index in owners and relayKeys.
func (l *workload) drawRelay() (id uint32, index int) {
	index = l.world.random.IntN(l.joinedCount)
	return uint32(l.getState().GetRelayIDByNodeKey(l.relayKeys[index].Public())), index
}

func (l *workload) changeRelay() {
	id, index := l.drawRelay()
	body := new(apiv1.TransactionBody)
	switch choice := l.world.random.IntN(40); {
	case choice == 0:
		body.Action = &apiv1.TransactionBody_LeaveRelay{LeaveRelay: &apiv1.LeaveRelay{RelayId: id}}
	case choice < 4 && l.joinedCount < maxRelays:
		l.joinRelay()
		return
	case choice < 15:
		body.Action = &apiv1.TransactionBody_WithdrawStake{WithdrawStake: &apiv1.WithdrawStake{RelayId: id}}
	case choice < 25:
		body.Action = &apiv1.TransactionBody_SetMaintenance{SetMaintenance: &apiv1.SetMaintenance{RelayId: id, Enabled: choice == 15}}
	default:
		body.Action = &apiv1.TransactionBody_AddStake{AddStake: &apiv1.AddStake{RelayId: id, Amount: l.world.random.Uint64N(100)}}
	}
	l.submit(l.owners[index], body, nil)
}

func (l *workload) transferMoney() {
	s := l.world.scheduler
	transfer := &apiv1.Transfer{RecipientKey: drawOne(s, l.wallets...).Public().Bytes(), Amount: 1 + s.random.Uint64N(walletBalance)}
	l.submit(drawOne(s, l.wallets...), &apiv1.TransactionBody{Action: &apiv1.TransactionBody_Transfer{Transfer: transfer}}, nil)
}

func (l *workload) topUpStream() {
	random := l.world.random
	streamID := 1 + random.Uint32N(streamCount)
	body := &apiv1.TransactionBody{Action: &apiv1.TransactionBody_TopUpStream{
		TopUpStream: &apiv1.TopUpStream{StreamId: streamID, Amount: 1 + random.Uint64N(100)},
	}}
	if l.world.drawChance(0.01) {
		body.Action = &apiv1.TransactionBody_CloseStream{CloseStream: &apiv1.CloseStream{StreamId: streamID}}
	} else if l.getState().GetRulesVersion() >= state.BudgetRulesVersion && l.world.drawChance(0.05) {
		body = transaction.NewBody(&apiv1.SetBudget{MonthlyLimit: random.Uint64N(60_000), RunwayMs: (8 + random.Int64N(4)) * epochLength.Milliseconds()})
	}
	l.submit(l.sponsor, body, nil)
}

func (l *workload) accuseRelay() {
	accusedID, _ := l.drawRelay()
	_, flaggerIndex := l.drawRelay()
	samples := &apiv1.SampleSummary{SampleCount: 100, MissCount: 20}
	if l.getState().GetRulesVersion() > 1 {
		samples.LogEvidenceMillis = rules.RecordLogEvidenceMillis
	}
	switch choice := l.world.random.IntN(10); {
	case choice > 7 && l.getState().GetRulesVersion() >= 4:
		nowMs := int64(l.getState().GetTime())
		samples.Downtime = &apiv1.DowntimePeriod{StartedAtMs: nowMs - 1000, EndedAtMs: nowMs, DownMs: 500}
		record := &apiv1.SentinelRecord{AccusedId: unreliableRelayID, Charge: apiv1.Charge_CHARGE_UNAVAILABLE, Samples: samples}
		l.submit(l.service, &apiv1.TransactionBody{Action: &apiv1.TransactionBody_SubmitSentinelRecord{SubmitSentinelRecord: record}}, nil)
	case choice == 0:
		record := &apiv1.SentinelRecord{AccusedId: accusedID, Charge: apiv1.Charge_CHARGE_DROPPING, Samples: samples}
		l.submit(l.service, &apiv1.TransactionBody{Action: &apiv1.TransactionBody_SubmitSentinelRecord{SubmitSentinelRecord: record}}, nil)
	case choice < 4:
		flag := &apiv1.FlagRelay{AccusedId: accusedID, Charge: apiv1.Charge_CHARGE_DROPPING, Samples: samples}
		l.submit(l.relayKeys[flaggerIndex], &apiv1.TransactionBody{Action: &apiv1.TransactionBody_FlagRelay{FlagRelay: flag}}, nil)
	}
}

// castVotes lets some jurors of one open case vote, perhaps not for the first time. Most find a third of the
// relays guilty, and the others innocent.
func (l *workload) castVotes() {
	w, caseIDs := l.world, l.getState().GetOpenCaseIDs()
	if len(caseIDs) == 0 {
		return
	}
	openCase := l.getState().GetCase(drawOne(w.scheduler, caseIDs...))
	if openCase.Status != apiv1.CaseStatus_CASE_STATUS_VOTING {
		return
	}
	panelIndex := len(openCase.Panels) - 1
	for _, key := range l.relayKeys {
		if slices.Contains(openCase.Panels[panelIndex].Seats, uint32(l.getState().GetRelayIDByNodeKey(key.Public()))) && w.drawChance(0.5) {
			vote := &apiv1.CastVote{CaseId: openCase.Id, PanelIndex: uint32(panelIndex), Finding: apiv1.Finding_FINDING_INNOCENT}
			if (openCase.AccusedId%3 == 0) == w.drawChance(0.75) {
				vote.Finding, vote.ObservedLoss = apiv1.Finding_FINDING_GUILTY, w.drawChance(0.9)
			}
			if openCase.AccusedId == unreliableRelayID && openCase.RulesVersion >= 4 && w.drawChance(0.85) {
				vote.Finding, vote.Samples = apiv1.Finding_FINDING_UNAVAILABLE, l.drawDowntime(openCase.Panels[panelIndex].DrawnAtMs)
			}
			l.submit(key, &apiv1.TransactionBody{Action: &apiv1.TransactionBody_CastVote{CastVote: vote}}, nil)
		}
	}
}

// drawDowntime returns an interval that starts about at a panel's draw. Some exceed the follow-up window of 2.5 s.
func (l *workload) drawDowntime(drawnAtMs int64) *apiv1.SampleSummary {
	startMs := drawnAtMs + l.world.random.Int64N(400) - 200
	lengthMs := l.world.random.Int64N(drawOne[int64](l.world.scheduler, 300, 300, 3000))
	return &apiv1.SampleSummary{Downtime: &apiv1.DowntimePeriod{StartedAtMs: startMs, EndedAtMs: startMs + lengthMs, DownMs: lengthMs / 2}}
}

// reportPresence omits relay 1 in every other period of three epochs.
func (l *workload) reportPresence() {
	var present []protocol.RelayID
	for id := protocol.RelayID(1); id <= maxRelays; id++ {
		if id > 1 || l.world.now/(3*epochLength)%2 == 0 {
			present = append(present, id)
		}
	}
	for range 2 { // Under rules 4 a sighting needs two members.
		l.sendRequest(func(p *process) {
			entry, source := machine.EncodePresence(p.node.id, present), p.machine.GetMachine()
			if ledger := source.GetState(); ledger.GetRulesVersion() >= state.SightingsRulesVersion {
				entry = machine.EncodeSightings(p.node.key, p.node.id, source.GetAttestationScope(), ledger.NewSightings(int64(ledger.GetTime()), present))
			}
			// A node reports only while its state is current.
			if scope := source.GetAttestationScope(); scope.LineageID != 0 && scope == l.world.model.reference.GetAttestationScope() {
				p.propose(entry, func(error) {})
			}
		})
	}
}
