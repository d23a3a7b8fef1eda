package auditnode

import (
	"context"
	"math/rand/v2"

	"github.com/streamjury/streamjury/internal/ledger/traffic"
	"github.com/streamjury/streamjury/internal/platform/retry"
)

// testDialCount random relays must all be unreachable before a sentinel blames its own host.
const testDialCount = 8

func (a *auditor) canDial() bool { return !a.isIsolated.Load() }

// recordSampleAnswer takes whether the target or a control has accepted a subscription of an ended sample.
func (a *auditor) recordSampleAnswer(isAnswered bool) {
	if isAnswered {
		a.hasAnsweredSample.Store(true)
	} else {
		a.hasUnansweredSample.Store(true)
	}
}

// watchOwnDials tests the auditor's own path after a tick whose samples no relay answered, and in each tick while
// canDial is false, until ctx ends. A sentinel that has left its relays to others takes no sample that would show its recovery.
func (a *auditor) watchOwnDials(ctx context.Context, listAddresses func() []string) {
	for retry.Sleep(ctx, traffic.GetTickInterval(a.epochLength)) == nil {
		// A bare connection shows a relay the address of the samples, so any answer saves the test.
		hasAnswered, hasUnanswered := a.hasAnsweredSample.Swap(false), a.hasUnansweredSample.Swap(false)
		if (hasAnswered || !hasUnanswered) && a.canDial() {
			continue
		}
		err := a.dialAnyAddress(ctx, listAddresses())
		switch wasIsolated := a.isIsolated.Swap(err != nil); {
		case ctx.Err() != nil:
		case err != nil && !wasIsolated:
			a.Logger.Warn("the sentinel reaches no relay, and takes no reports; check audit_proxy, audit_source_ip and the firewall", "error", err)
		case err == nil && wasIsolated:
			a.Logger.Info("the sentinel reaches relays again")
		}
	}
}

// dialAnyAddress returns nil if one of testDialCount concurrent dials succeeds, or addresses is empty.
func (a *auditor) dialAnyAddress(ctx context.Context, addresses []string) (err error) {
	if len(addresses) == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	results := make(chan error, testDialCount)
	for range testDialCount {
		go func() {
			socket, err := a.AuditDial(ctx, "tcp", addresses[rand.IntN(len(addresses))])
			if results <- err; err == nil {
				_ = socket.Close()
			}
		}()
	}
	for range testDialCount {
		if err = <-results; err == nil {
			break
		}
	}
	return err
}
