package wire

import "time"

// GetHeartbeatInterval returns how long a stream stays silent before its publisher sends a Heartbeat.
func GetHeartbeatInterval(epochLength time.Duration) time.Duration {
	return max(epochLength/20, 2*time.Second)
}

// GetRetentionTime returns how long publishers and relays keep a batch for repairs, within their byte limits.
// It covers a partition of one epoch and the TCP retransmission backoff that follows it.
func GetRetentionTime(epochLength time.Duration) time.Duration {
	return max(2*epochLength, 5*time.Minute)
}

// DrainDelay is how long a relay still accepts the frames of a stream that it has left, or of a key that has been replaced.
// The publisher learns of the change at about the same time, and ends its run.
const DrainDelay = 2 * time.Second

// BackpressureWindow separates a burst, for which a reader may slow the publisher, from a rate that the reader cannot
// sustain. Relays ignore a reader that is behind by more, and publishers average a stream's rate over it.
const BackpressureWindow = time.Minute

// IsPublisherStopped reports whether a last frame that was signed at signedAt, and requested at askedAt, refutes a rate
// that its publisher no longer confirms. A running publisher signs heartbeats, and a rate covers one epoch length.
func IsPublisherStopped(askedAt, signedAt time.Time, epochLength time.Duration) bool {
	return askedAt.Sub(signedAt) >= epochLength
}
