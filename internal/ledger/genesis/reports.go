package genesis

import "time"

// ConfirmationsPerEpoch is how often a running publisher or issuer confirms reports that have not changed.
const ConfirmationsPerEpoch = 4

// GetReportLifetime returns how long a traffic report counts as current. It allows for half an interval of failed
// attempts, and 5 s to reach another ledger node.
func GetReportLifetime(epochLength time.Duration) time.Duration {
	return epochLength/ConfirmationsPerEpoch*3/2 + 5*time.Second
}

// GetMaxLeaseDuration returns the longest time for which an issuer counts a subscriber that does not renew its ticket.
func GetMaxLeaseDuration(epochLength time.Duration) time.Duration {
	return max(3*epochLength, 90*time.Second)
}
