package auditnode

import (
	"context"
	"slices"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/identity"
)

// handoverTimeout lets a standby answer a relay before that relay's own requestTimeout.
const handoverTimeout = requestTimeout / 2

// standby decides whether a sentinel leaves the audit to another of its sponsor's. The first listed one that reaches
// the ledger audits every relay with the whole budget, because a divided bucket convicts more slowly
// (journal/real-machine-runs.md). Two audit at once only while they cannot reach each other, which costs traffic and
// never a wrong record.
type standby struct {
	// index is the sentinel's own in sentinel_addresses.
	index             int
	isLedgerConnected func() bool
	forwarder         *reportForwarder
}

// handOverReport reports whether a sentinel that takes precedence has taken report. A nil report only tests for one.
func (s *standby) handOverReport(ctx context.Context, services *apiv1.SponsorServices, report *apiv1.Receipt) bool {
	serviceKey, err := identity.NewPublicKey(services.GetServiceKey())
	if err != nil {
		return false
	}
	addresses := services.GetSentinelAddresses()
	if s.index < len(addresses) {
		earlier, later := addresses[:s.index], addresses[s.index+1:]
		if s.isLedgerConnected() {
			later = nil
		}
		addresses = slices.Concat(earlier, later)
	}
	return s.forwarder.offerReport(ctx, serviceKey, s.forwarder.removeFailed(serviceKey, addresses), handoverTimeout, report)
}
