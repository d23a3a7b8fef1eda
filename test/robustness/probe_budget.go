package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/client"
	"github.com/streamjury/streamjury/test/robustness/history"
)

const budgetEndowment, budgetStep = 10_000_000, 15_000

// readBudget returns nil unless the reads before and after those of the streams agree.
func (r *run) readBudget(ctx context.Context, key client.PublicKey) *history.BudgetRead {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	restoreCount := r.ledger.GetRestoreCount()
	before, beforeErr := r.ledger.GetNetwork(ctx)
	sponsor, sponsorErr := r.ledger.GetSponsorByKey(ctx, key)
	balance, balanceErr := r.ledger.GetBalance(ctx, key)
	streams, streamsErr := r.ledger.ListStreams(ctx, &apiv1.ListStreamsRequest{SponsorId: sponsor.GetId()})
	after, afterErr := r.ledger.GetNetwork(ctx)
	if errors.Join(beforeErr, sponsorErr, balanceErr, streamsErr, afterErr) != nil || restoreCount != r.ledger.GetRestoreCount() ||
		before.GetStatus().GetSettledEpoch() != after.GetStatus().GetSettledEpoch() || before.GetStatus().GetChangeCount() != after.GetStatus().GetChangeCount() {
		return nil
	}
	return &history.BudgetRead{Endowment: budgetEndowment, Balance: uint64(balance), Budget: sponsor.GetBudget(), Streams: streams.GetStreams()}
}

// submitAlteredTransfer changes one bit of a transaction of a busy key, which every node verifies with a table.
func (r *run) submitAlteredTransfer(ctx context.Context, random *rand.Rand) {
	transfer, action := r.drawTransfer(random)
	if signed := r.signAction(r.accountKeys[transfer.From.Group][transfer.From.Index], action); signed != nil {
		altered := drawElement(random, [][]byte{signed.GetSignature(), signed.GetBody()})
		altered[random.IntN(len(altered))] ^= 1 << random.IntN(8)
		if attempt := r.submitToNode(ctx, drawElement(random, r.listNodes()), signed); attempt.RecordIndex != 0 {
			r.reportFailure("signatures", "the altered transaction {%v} has the result %+v, expected no record", signed, attempt)
		}
	}
}

// probeBudget runs the ledger's episodes while a second sponsor creates and closes streams, and raises a limit that they keep reaching.
func (r *run) probeBudget(ctx context.Context) error {
	r.startLedgerClients(ctx)
	l := &ledgerInjector{run: r, random: r.newRandom("ledger faults", 0)}
	episodes, err := selectEpisodes(r.episodeNames)
	if r.history.IsUpgraded && err == nil {
		err = errors.Join(l.upgradeLedger(ctx), r.upgradeDataPath(ctx), r.startTraffic(ctx))
	}
	key, keyErr := r.GenerateKey("budgeted")
	public := key.Public()
	if err := errors.Join(err, keyErr,
		r.submitSetupTransaction(ctx, r.adminKey, client.NewBody(&apiv1.AdmitSponsor{SponsorKey: public[:], Name: "budgeted"})),
		r.submitSetupTransaction(ctx, r.adminKey, client.NewBody(&apiv1.Transfer{RecipientKey: public[:], RecipientChecked: true, Amount: budgetEndowment})),
	); err != nil {
		return err
	}
	scheduleCtx, endSchedule := context.WithCancel(ctx)
	defer endSchedule()
	var group errgroup.Group
	group.Go(func() error {
		defer endSchedule()
		for end := time.Now().Add(r.probeDuration); time.Now().Before(end) && sleepFor(ctx, r.epoch/4); {
			if err := l.injectEpisode(ctx, drawElement(l.random, episodes)); err != nil {
				return err
			}
		}
		return nil
	})
	group.Go(func() error {
		random := r.newRandom("budget", 0)
		for step := 1; sleepFor(scheduleCtx, r.epoch/3); step++ {
			commands := [][]string{
				{"sponsor", "budget", "set", "--monthly-limit", fmt.Sprint(step * budgetStep), "--runway", (8 * r.epoch).String()},
				{"stream", "create", fmt.Sprint("budgeted-", step), "--pay-per-epoch", fmt.Sprint(1 + random.IntN(4000)), "--funding", "0", "--publisher", public.String()},
				{"stream", "close", fmt.Sprint("budgeted-", 1+random.IntN(step))},
			}
			for _, command := range commands[:2+random.IntN(2)] {
				if err := r.runLedgerCommand(append(command, "--sponsor-key", "budgeted.key")...); err != nil {
					r.logProgress("%v", err) // A restore may have lost the stream.
				}
			}
		}
		return nil
	})
	group.Go(func() error {
		for random := r.newRandom("signatures", 0); sleepFor(scheduleCtx, pollInterval/10); {
			r.submitAlteredTransfer(scheduleCtx, random)
		}
		return nil
	})
	for sleepFor(scheduleCtx, pollInterval) {
		reads := r.history.BudgetReads
		if read := r.readBudget(scheduleCtx, public); read != nil && (len(reads) == 0 || !proto.Equal(read.Budget, reads[len(reads)-1].Budget) || read.Balance != reads[len(reads)-1].Balance) {
			appendRecord(r, &r.history.BudgetReads, read)
		}
	}
	if !slices.ContainsFunc(r.history.BudgetReads, func(read *history.BudgetRead) bool {
		return read.Budget.GetSpent() > 0 && read.Budget.GetSpent() == read.Budget.GetMonthlyLimit()
	}) {
		r.reportFailure("budgets", "none of %d reads has reached the limit, expected at least one", len(r.history.BudgetReads))
	}
	return errors.Join(group.Wait(), r.stopClients(), r.verifyExport())
}
