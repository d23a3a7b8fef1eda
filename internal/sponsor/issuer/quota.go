package issuer

import (
	"context"
	"time"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/genesis"
	"github.com/streamjury/streamjury/internal/ledger/traffic"
	"github.com/streamjury/streamjury/internal/ledger/view"
	"github.com/streamjury/streamjury/internal/protocol"
)

// followQuotas gives the counter the ledger's quotas until ctx ends. It reads them at each tick and for each new relay, and on
// standby once an epoch, for a takeover without the ledger.
func (i *Issuer) followQuotas(ctx context.Context) {
	var quotas []*apiv1.Quota
	var readAt time.Time
	knownRelays, last := map[uint32]bool{}, new(view.Snapshot)
	hasNewRelay := func(next *view.Snapshot) (isNew bool) {
		changed, _ := next.DiffRoutes(last)
		for _, route := range changed {
			for _, relay := range route.GetRelays() {
				isNew, knownRelays[relay.GetRelayId()] = isNew || !knownRelays[relay.GetRelayId()], true
			}
		}
		last = next
		return isNew
	}
	for ctx.Err() == nil {
		isCounting := i.counter.IsCounting()
		if sponsor := i.config.View.GetSnapshot().GetOwnSponsor(); sponsor != nil && (isCounting || time.Since(readAt) > i.epochLength) {
			readContext, cancel := context.WithTimeout(ctx, i.getTickTimeout())
			if read, err := i.config.Ledger.ListQuotas(readContext, protocol.SponsorID(sponsor.GetId())); err == nil {
				quotas, readAt = read, time.Now()
			} else {
				i.config.Logger.Debug("cannot read the quotas; a later tick retries", "error", err)
			}
			cancel()
		}
		i.counter.SetQuotas(quotas, time.Since(readAt) > genesis.GetReportLifetime(i.epochLength))
		tickContext, cancel := context.WithTimeout(ctx, traffic.GetTickInterval(i.epochLength))
		_, _ = i.config.View.WaitUntil(tickContext, func(next *view.Snapshot) bool { return hasNewRelay(next) || i.counter.IsCounting() != isCounting })
		cancel()
	}
}
