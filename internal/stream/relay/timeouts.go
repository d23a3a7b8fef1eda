package relay

import (
	"time"

	"github.com/streamjury/streamjury/internal/protocol/wire"
)

const (
	// handshakeTimeout bounds the time from accepting a connection to its authorization.
	handshakeTimeout = 10 * time.Second
	// maintenanceInterval is the longest delay of an Ack, and the resolution of the streams' timeouts.
	maintenanceInterval = 250 * time.Millisecond
	// connectionCheckInterval is the resolution of the connections' timeouts.
	connectionCheckInterval = time.Second
	// streamCheckInterval is the longest time between two checks of a stream, and so the resolution of its history's expiry.
	streamCheckInterval = 4 * time.Second
)

// getSilenceTimeout returns the longest silence of a stream whose publisher sends heartbeats.
func (c *Config) getSilenceTimeout() time.Duration {
	return wire.GetHeartbeatInterval(c.EpochLength)*3/2 + pongTimeout
}

// getPublisherTimeout returns how long a publisher's link stays open without a frame for one of its streams.
func (c *Config) getPublisherTimeout() time.Duration {
	return 2*c.getSilenceTimeout() + handshakeTimeout
}

// getRenewalTimeout exceeds the lifetime of the tickets that a subscriber uses while it can reach an issuer.
func (c *Config) getRenewalTimeout() time.Duration {
	return max(4*c.EpochLength, 3*time.Minute)
}
