package rpc

import (
	"slices"

	apiv1 "github.com/streamjury/streamjury/api/v1"
)

// HaveSameTerms reports whether two statuses agree on what changes rarely, and decides what a daemon does. The other fields are
// counters and figures, which differ from one round to the next.
func HaveSameTerms(a, b *apiv1.NetworkStatus) bool {
	return a.GetEpoch() == b.GetEpoch() && a.GetSettledEpoch() == b.GetSettledEpoch() && a.GetLaunchTimeMs() == b.GetLaunchTimeMs() &&
		a.GetRulesVersion() == b.GetRulesVersion() && a.GetNextRulesVersion() == b.GetNextRulesVersion() && a.GetSharedOutage() == b.GetSharedOutage() &&
		slices.Equal(a.GetAdminKey(), b.GetAdminKey()) && slices.EqualFunc(a.GetUnobservedPeriods(), b.GetUnobservedPeriods(), (*apiv1.Period).EqualVT)
}
