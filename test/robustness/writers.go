package main

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/client"
	"github.com/streamjury/streamjury/test/robustness/history"
)

const (
	// transactionLifetime outlasts a run, so that every repeat must return the first result.
	transactionLifetime = 50 * time.Minute
	// resendTimeout keeps the writer of a healthy node from waiting for a stalled one.
	resendTimeout = 500 * time.Millisecond
)

// startLedgerClients starts writers and readers for each node, so a stalled node never stalls the load on another.
// They begin no operation after r.stopClients, and abandon one only when ctx ends.
func (r *run) startLedgerClients(ctx context.Context) {
	var group sync.WaitGroup
	loadCtx, cancel := context.WithCancel(ctx)
	r.stopClients = func() error {
		cancel()
		return r.waitForGroup(ctx, "every transaction is answered", &group)
	}
	repeat := func(actor string, index int, meanPause time.Duration, step func(*rand.Rand)) {
		random := r.newRandom(actor, index)
		group.Go(func() {
			for sleepFor(loadCtx, drawDuration(random, 0, 2*meanPause)) {
				step(random)
			}
		})
	}
	for index := range maxNodeCount {
		repeatOnNode := func(actor string, meanPause time.Duration, step func(*ledgerNode, *rand.Rand)) {
			repeat(actor, index, meanPause, func(random *rand.Rand) {
				if nodes := *r.nodes.Load(); index < len(nodes) {
					step(nodes[index], random)
				}
			})
		}
		repeatOnNode("write", 8*time.Millisecond, func(node *ledgerNode, random *rand.Rand) { r.executeTransfer(ctx, node, random) })
		repeatOnNode("probe", 300*time.Millisecond, func(node *ledgerNode, random *rand.Rand) { r.executeTransfer(ctx, node, random) })
		repeatOnNode("counter", 20*time.Millisecond, func(node *ledgerNode, random *rand.Rand) { r.readCounter(ctx, node, drawCounter(random)) })
		repeatOnNode("network", 50*time.Millisecond, func(node *ledgerNode, _ *rand.Rand) { r.readNetwork(ctx, node) })
		repeatOnNode("local", 100*time.Millisecond, func(node *ledgerNode, _ *rand.Rand) { r.readLocalStatus(ctx, node) })
		repeatOnNode("outcome", 150*time.Millisecond, func(node *ledgerNode, random *rand.Rand) { r.readOutcomes(ctx, node, random) })
		repeatOnNode("events", 200*time.Millisecond, func(node *ledgerNode, _ *rand.Rand) { r.watchEvents(loadCtx, node, 0) })
	}
	repeat("fee", 0, 100*time.Millisecond, func(random *rand.Rand) { r.probeFees(ctx, random) })
	repeat("flag", 0, r.epoch/2, func(random *rand.Rand) { r.fileFalseFlag(loadCtx, random) })
	group.Go(func() { r.fillLog(loadCtx) })
	r.background.Go(group.Wait)
}

// suspendClients stops the ledger's load and the sponsor's changes until the first call of resume.
func (r *run) suspendClients(ctx context.Context) (resume func(), err error) {
	r.restoreMutex.Lock()
	return sync.OnceFunc(func() {
		r.startLedgerClients(ctx)
		r.restoreMutex.Unlock()
	}), r.stopClients()
}

// drawGroup is skewed: group 1 gets 70% of the operations.
func drawGroup(random *rand.Rand) int {
	return drawElement(random, []int{1, 1, 1, 1, 1, 1, 1, 2, 2, sponsorGroup})
}

// drawTransfer returns a transfer or a top-up. About a quarter of the transfers exceed the payer's balance.
func (r *run) drawTransfer(random *rand.Rand) (history.Transfer, client.Action) {
	group := drawGroup(random)
	transfer := history.Transfer{From: history.Counter{Group: group}, To: history.Counter{Group: group}}
	if group == sponsorGroup {
		transfer.To.Index, transfer.Amount = 1+random.IntN(fundedStreamCount), 1+random.Uint64N(500)
		return transfer, &apiv1.TopUpStream{StreamId: uint32(transfer.To.Index), Amount: transfer.Amount}
	}
	order := random.Perm(accountsPerGroup)
	transfer.From.Index, transfer.To.Index, transfer.Amount = order[0], order[1], 2+2*random.Uint64N(accountBalance/2)
	recipient := r.accountKeys[group][transfer.To.Index].Public()
	return transfer, &apiv1.Transfer{RecipientKey: recipient[:], RecipientChecked: r.hasRules2.Load(), Amount: transfer.Amount}
}

// signAction returns nil after it has reported a failure.
func (r *run) signAction(signer client.PrivateKey, action client.Action) *apiv1.Transaction {
	body := client.NewBody(action)
	body.ExpiresAtMs = time.Now().Add(transactionLifetime).UnixMilli()
	signed, err := r.ledger.Sign(signer, body)
	if err != nil {
		r.reportFailure("client", "sign {%v}: %v", body, err)
		return nil
	}
	return signed
}

func (r *run) submitToNode(ctx context.Context, node *ledgerNode, signed *apiv1.Transaction) history.Attempt {
	response, call, err := callNode(ctx, r, node, node.api.Submit, &apiv1.SubmitRequest{Transactions: []*apiv1.Transaction{signed}})
	if answers := response.GetAcknowledgements(); err == nil && len(answers) == 1 {
		return history.Attempt{Call: call, Answered: true, Code: answers[0].GetResult().GetRejectionCode(), RecordIndex: answers[0].GetRecordIndex()}
	}
	return history.Attempt{Call: call}
}

// executeTransfer submits a new transaction to node, and resends it to random nodes until one answers. One in ten is
// also sent to a second node at the same time, and one in ten is repeated after its answer.
func (r *run) executeTransfer(ctx context.Context, node *ledgerNode, random *rand.Rand) {
	transfer, action := r.drawTransfer(random)
	signed := r.signAction(r.accountKeys[transfer.From.Group][transfer.From.Index], action)
	if signed == nil {
		return
	}
	record := history.Transaction{ID: history.GetTransactionID(signed), Transfer: transfer}
	submit := func(ctx context.Context, target *ledgerNode) bool {
		attempt := r.submitToNode(ctx, target, signed)
		// FEE_UNPAID is not final, so the writer resends. The linearizability check requires a balance of 0 for it.
		attempt.Answered = attempt.Answered && attempt.Code != apiv1.RejectionCode_REJECTION_CODE_FEE_UNPAID
		appendRecord(r, &record.Attempts, attempt)
		return attempt.Answered
	}
	resend := func(target *ledgerNode) bool {
		ctx, cancel := context.WithTimeout(ctx, resendTimeout)
		defer cancel()
		return submit(ctx, target)
	}
	var duplicate sync.WaitGroup
	variant, other := random.IntN(10), drawElement(random, r.listNodes())
	if variant == 0 {
		duplicate.Go(func() { resend(other) })
	}
	for answered := submit(ctx, node); !answered && sleepFor(ctx, pollInterval); {
		answered = resend(drawElement(random, r.listNodes()))
	}
	if variant == 1 {
		resend(other)
	}
	duplicate.Wait()
	appendRecord(r, &r.history.Transactions, record)
}

// fillLog adds r.fillerMiB of rejected transactions to the log. A node takes its first snapshot after 64 MiB, and only
// then does a recovery depend on snapshots and the history files.
func (r *run) fillLog(ctx context.Context) {
	const transactionsPerMiB = 4
	random := r.newRandom("filler", 0)
	body := client.NewBody(&apiv1.Transfer{RecipientKey: make([]byte, 1<<20/transactionsPerMiB)})
	for r.filledCount < r.fillerMiB*transactionsPerMiB && sleepFor(ctx, pollInterval) {
		signed, err := r.ledger.Sign(r.adminKey, body)
		if err != nil {
			r.reportFailure("client", "sign a filler transaction: %v", err)
			return
		}
		node := drawElement(random, r.listNodes())
		callCtx, cancel := context.WithTimeout(ctx, time.Second)
		if r.submitToNode(callCtx, node, signed).RecordIndex != 0 {
			r.filledCount++
		}
		cancel()
	}
}
