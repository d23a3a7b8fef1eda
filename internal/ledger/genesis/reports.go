package genesis

import "time"

// ConfirmationsPerEpoch is how often a running publisher or issuer confirms reports that have not changed.
const ConfirmationsPerEpoch = 4

// GetReportLifetime returns how long a traffic report counts as current. It allows for half an interval of failed
// attempts, and 5 s to reach another ledger node.
func GetReportLifetime(epochLength time.Duration) time.Duration {
	return epochLength/ConfirmationsPerEpoch*3/2 + 5*time.Second
}

// GetHeartbeatInterval returns the longest time between a running publisher's reports: 30 s, but 4 to 20 times an epoch.
func GetHeartbeatInterval(epochLength time.Duration) time.Duration {
	return min(max(30*time.Second, epochLength/20), epochLength/ConfirmationsPerEpoch)
}

// GetHeartbeatTimeout has the margins of GetReportLifetime.
func GetHeartbeatTimeout(epochLength time.Duration) time.Duration {
	return GetHeartbeatInterval(epochLength)*3/2 + 5*time.Second
}

// GetMaxLeaseDuration returns the longest time for which an issuer counts a subscriber that does not renew its ticket.
func GetMaxLeaseDuration(epochLength time.Duration) time.Duration {
	return max(3*epochLength, 90*time.Second)
}
