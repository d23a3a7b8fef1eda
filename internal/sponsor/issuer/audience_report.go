package issuer

import (
	"context"
	"fmt"
	"slices"

	"golang.org/x/time/rate"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/traffic"
	"github.com/streamjury/streamjury/internal/ledger/view"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/transaction"
)

// minRulesVersion is the first under which a report replaces a stream's audience, whichever issuer sends it.
const minRulesVersion = 4

// reportAudiences reads the ledger's figures until ctx ends. It keeps the ledger's subscriber counts close to the
// counter's while this issuer counts, and sends the heartbeats that confirm them.
func (i *Issuer) reportAudiences(ctx context.Context) {
	if _, err := i.config.View.WaitUntil(ctx, hasSponsor); err != nil {
		return
	}
	applied, confirmedTick, warning := i.readTraffic(ctx, nil), -traffic.ConfirmationTicks, rate.Sometimes{Interval: i.epochLength}
	for tick := range traffic.IterateTicks(ctx, i.epochLength) {
		if applied = i.readTraffic(ctx, applied); applied == nil {
			continue
		}
		submitContext, cancel := context.WithTimeout(ctx, i.getTickTimeout())
		if err := i.submitAudiences(submitContext, tick); err != nil && i.config.View.IsConnected() && ctx.Err() == nil {
			warning.Do(func() {
				i.config.Logger.Warn("the audiences are not reported; a later tick repeats them", "error", err)
			})
		}
		if tick-confirmedTick >= traffic.ConfirmationTicks && i.submitReport(submitContext, nil) == nil {
			confirmedTick = tick
		}
		i.chargeReceipts(submitContext)
		cancel()
	}
}

// readTraffic returns the list that the counter has, which is applied unless a newer one was read.
func (i *Issuer) readTraffic(ctx context.Context, applied *view.StreamList) *view.StreamList {
	ctx, cancel := context.WithTimeout(ctx, i.getTickTimeout())
	defer cancel()
	// A sentinel reads at least every ReadTicks+1 ticks.
	maxAge := (traffic.ReadTicks + 1) * traffic.GetTickInterval(i.epochLength)
	if i.counter.NeedsReported() {
		maxAge = 0
	}
	list, err := i.config.View.ListOwnStreams(ctx, maxAge)
	if err != nil {
		i.config.Logger.Debug("cannot read the reported traffic; a later tick retries", "error", err)
		return applied
	}
	if list != applied {
		i.counter.SetReported(list.Streams, i.getRoutes().Routes)
	}
	return list
}

func (i *Issuer) submitAudiences(ctx context.Context, tick int) error {
	routes := i.getRoutes()
	due := i.counter.ListDueReports(tick, routes.Routes)
	if len(due) == 0 {
		return nil
	}
	if version := routes.Status.GetRulesVersion(); version < minRulesVersion {
		return fmt.Errorf("the ledger has rules %d, expected %d; its admin must run `streamjury admin activate-rules %[2]d`", version, minRulesVersion)
	}
	if len(routes.getIssuerAddresses()) > 1 {
		sponsor, err := i.config.Ledger.GetSponsor(ctx, protocol.SponsorID(routes.GetOwnSponsor().GetId()))
		if err != nil {
			return err
		}
		if index := i.findUnheardIssuer(sponsor.GetIssuerHeartbeatsMs()); index >= 0 {
			return fmt.Errorf("issuer %d reaches the ledger, and has sent this counter no ticket events; the issuers must reach one another's issuer_addresses", index)
		}
	}
	for batch := range slices.Chunk(due, traffic.MaxReportSize) {
		if err := i.submitReport(ctx, batch); err != nil {
			return err
		}
		i.counter.MarkReported(batch)
	}
	return nil
}

// submitReport sends a heartbeat if audiences is empty.
func (i *Issuer) submitReport(ctx context.Context, audiences []*apiv1.Audience) error {
	_, err := i.config.Ledger.Submit(ctx, i.config.ServiceKey, transaction.NewBody(&apiv1.ReportAudiences{Audiences: audiences, IssuerIndex: uint32(i.config.ShardIndex)}))
	return err
}
