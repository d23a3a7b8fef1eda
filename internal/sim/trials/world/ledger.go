package world

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"time"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/genesis"
	"github.com/streamjury/streamjury/internal/ledger/state"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/identity"
	"github.com/streamjury/streamjury/internal/protocol/transaction"
)

const (
	// commitTime is the ledger's own part of a commit; beaconTime is that of signing and combining one round.
	commitTime = 20 * time.Millisecond
	beaconTime = 50 * time.Millisecond
	// ownerFunds makes the cartel's funds unlimited.
	ownerFunds = 1 << 32
	// placeholderAddress satisfies the ledger's validation. Nothing connects to it.
	placeholderAddress = "virtual.invalid:1"
)

// deriveKey returns a key that signs nothing: the state takes signatures as already checked.
func deriveKey(role string, index int) identity.PublicKey {
	return sha256.Sum256(fmt.Appendf(nil, "%s %d", role, index))
}

// getCommitDelay is the time from a submission until watchers see its effect.
func (w *world) getCommitDelay() time.Duration { return commitTime + 2*w.roundTrip }

// startLedger does what the set-up of a real run does, and starts the rounds.
func (w *world) startLedger() (err error) {
	w.adminKey, w.sponsorKey = deriveKey("admin", 0), deriveKey("sponsor", 0)
	parameters := genesis.NewParameters(w.epochLength)
	definition := &apiv1.Genesis{
		FormatVersion: genesis.MaxFormatVersion, Name: "trial", CreatedAtMs: int64(w.getTimestamp()) - 1,
		AdminKey: w.adminKey.Bytes(), Parameters: parameters,
		Members:  []*apiv1.LedgerMember{genesis.NewMember(1, identity.NewKeyFromSeed(deriveKey("ledger", 0)), placeholderAddress, "virtual.invalid:2")},
		Accounts: []*apiv1.Account{{Key: w.sponsorKey.Bytes(), Balance: 1 << 50}},
	}
	for index := range w.pool.Relays {
		planned := &w.pool.Relays[index]
		w.relays = append(w.relays, &relay{Relay: planned, ownerKey: deriveKey("owner", index), epochs: make([]epochPay, w.scenario.CountEpochs()+1)})
		definition.Accounts = append(definition.Accounts, &apiv1.Account{Key: w.relays[index].ownerKey.Bytes(), Balance: uint64(planned.Stake) + ownerFunds})
	}
	if w.ledger, err = state.New(definition); err != nil {
		return err
	}
	for _, member := range w.relays[:w.scenario.Relays.Count] {
		w.joinRelay(member)
	}
	w.admitSponsor()
	w.createStreams()
	w.applyRequired(w.adminKey, transaction.NewBody(&apiv1.LaunchNetwork{LaunchTimeMs: int64(launchTime)}))
	w.sealRound()
	w.advanceTo(w.now + w.getCommitDelay() + beaconTime)
	w.now = time.Duration(w.traffic.firstSecond) * time.Second

	roundLength := time.Duration(parameters.RoundMs) * time.Millisecond
	w.scheduleEvery(w.now+roundLength/2, roundLength, w.sealRound)
	w.scheduleEvery(0, w.epochLength, w.sealRound)
	w.scheduleEvery(w.now, genesis.GetPresenceInterval(parameters), w.recordPresence)
	w.startTrafficReports()
	return w.failure
}

func (w *world) admitSponsor() {
	w.applyRequired(w.adminKey, transaction.NewBody(&apiv1.AdmitSponsor{SponsorKey: w.sponsorKey.Bytes(), Name: "sponsor"}))
	services := &apiv1.SponsorServices{ServiceKey: w.sponsorKey.Bytes(), IssuerAddresses: []string{placeholderAddress}}
	if w.scenario.Sponsors.Sentinel {
		services.SentinelAddresses = []string{placeholderAddress}
	}
	w.applyRequired(w.sponsorKey, transaction.NewBody(services))
}

// applyTransaction applies body now.
func (w *world) applyTransaction(signer identity.PublicKey, body *apiv1.TransactionBody) *apiv1.TransactionResult {
	w.requestCount++
	body.RequestId, body.ExpiresAtMs = make([]byte, transaction.RequestIDSize), int64(w.getTimestamp())
	binary.BigEndian.PutUint64(body.RequestId, w.requestCount)
	outcome := w.ledger.ApplyTransaction(signer, body)
	w.handleOutcome(outcome)
	return outcome.Result
}

// applyRequired fails the run when the ledger rejects body.
func (w *world) applyRequired(signer identity.PublicKey, body *apiv1.TransactionBody) *apiv1.TransactionResult {
	result := w.applyTransaction(signer, body)
	if err := transaction.GetResultError(result); err != nil {
		w.recordFailure(fmt.Errorf("%T: %w", body.Action, err))
	}
	return result
}

// submitTransaction applies body after the commit delay. The ledger may reject it.
func (w *world) submitTransaction(signer identity.PublicKey, body *apiv1.TransactionBody) {
	w.scheduleAfter(w.getCommitDelay(), func() { w.applyTransaction(signer, body) })
}

func (w *world) sealRound() {
	w.handleOutcome(w.ledger.SealRound(w.getTimestamp()))
	round := w.ledger.GetSealedRound()
	w.scheduleAfter(w.getCommitDelay()+beaconTime, func() {
		outcome, err := w.ledger.RevealRound(round, sha256.Sum256(fmt.Append(nil, w.seed, round)))
		w.recordFailure(err)
		w.handleOutcome(outcome)
	})
}

func (w *world) recordPresence() {
	relayIDs := make([]protocol.RelayID, 0, len(w.relaysByID))
	for _, member := range w.relaysByID[1:] {
		if !member.isDown {
			relayIDs = append(relayIDs, member.id)
		}
	}
	w.handleOutcome(w.ledger.RecordPresence(relayIDs))
}

// handleOutcome does what the watchers of the ledger do.
func (w *world) handleOutcome(outcome state.Outcome) {
	for _, event := range outcome.Events {
		switch kind := event.Kind.(type) {
		case *apiv1.Event_CaseOpened:
			w.setAccused(w.relaysByID[kind.CaseOpened.AccusedId], true)
		case *apiv1.Event_PanelDrawn:
			w.recordPanel(kind.PanelDrawn)
			w.castCartelVotes(kind.PanelDrawn)
			if accused := w.relaysByID[kind.PanelDrawn.AccusedId]; accused.dropper != nil {
				w.scheduleAt(accused.dropper.SelectFalseRestartTime(w.now), func() { w.announceRestart(accused) })
			}
		case *apiv1.Event_CaseClosed:
			w.recordVerdict(kind.CaseClosed)
			w.setAccused(w.relaysByID[kind.CaseClosed.AccusedId], false)
			w.notifyJurors(kind.CaseClosed)
		case *apiv1.Event_RelayChanged:
			if int(kind.RelayChanged.Id) < len(w.relaysByID) {
				w.setStatus(w.relaysByID[kind.RelayChanged.Id], kind.RelayChanged.Status)
			}
		case *apiv1.Event_EpochSettled:
			for _, payment := range kind.EpochSettled.Payments {
				w.relaysByID[payment.RelayId].epochs[kind.EpochSettled.Epoch-1].settled += float64(payment.Amount)
			}
		case *apiv1.Event_Court:
			for _, deduction := range kind.Court.Deductions {
				w.relaysByID[deduction.RelayId].epochs[deduction.Epoch-1].deducted += float64(deduction.Amount)
			}
		}
	}
	for _, caseID := range outcome.Changes.Cases {
		if changed := w.ledger.GetCase(caseID); len(changed.GetPanels()) > 0 {
			w.notifyJurors(changed.CloneVT())
		}
	}
	w.followRoutes(outcome.Changes.Streams)
}
