package main

import (
	"bytes"
	"context"
	"errors"
	"io/fs"
	"math/rand/v2"
	"os"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/client"
	"github.com/streamjury/streamjury/test/robustness/history"
)

// probeFees funds a new account and empties it at once, through nodes that may not have applied the previous step.
func (r *run) probeFees(ctx context.Context, random *rand.Rand) {
	if !r.hasRules2.Load() {
		return // The rules differ on recipient_checked, and could change between two steps.
	}
	key := client.GenerateKey()
	admin, account := r.adminKey.Public(), key.Public()
	funding := r.signAction(r.adminKey, &apiv1.Transfer{RecipientKey: account[:], RecipientChecked: true, Amount: 2})
	funded := r.signAction(key, &apiv1.Transfer{RecipientKey: admin[:], Amount: 1})
	unfunded := r.signAction(key, &apiv1.Transfer{RecipientKey: admin[:], Amount: 1})
	if funding == nil || funded == nil || unfunded == nil {
		return
	}
	var answers []history.Attempt
	for _, signed := range []*apiv1.Transaction{funding, funded, funded, unfunded} {
		answer := r.submitUntilAnswered(ctx, signed, random)
		if !answer.Answered {
			return
		}
		answers = append(answers, answer)
	}
	appendRecord(r, &r.history.FeeProbes, history.FeeProbe{Funded: answers[:3], Unfunded: answers[3], UnfundedID: history.GetTransactionID(unfunded)})
}

// submitUntilAnswered tries random nodes. The result is unanswered only when ctx ends.
func (r *run) submitUntilAnswered(ctx context.Context, signed *apiv1.Transaction, random *rand.Rand) history.Attempt {
	for {
		callCtx, cancel := context.WithTimeout(ctx, resendTimeout)
		attempt := r.submitToNode(callCtx, drawElement(random, r.listNodes()), signed)
		cancel()
		if attempt.Answered || !sleepFor(ctx, pollInterval) {
			return attempt
		}
	}
}

// checkLogsForUnpaidFees requires the free units to suffice for the daemons and publishers, whose keys have no balance.
func (r *run) checkLogsForUnpaidFees() error {
	for _, process := range r.ListProcesses() {
		content, err := os.ReadFile(process.GetLogPath())
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		for line := range bytes.Lines(content) {
			if bytes.Contains(line, []byte("(fee_unpaid)")) {
				r.reportFailure("fees", "%s logged %s", process.Name, bytes.TrimSpace(line))
				break
			}
		}
	}
	return nil
}
