package eventloop

import "time"

// Progress is the kernel's account of a TCP connection's output.
type Progress struct {
	// SentBytes omits retransmissions.
	SentBytes, AcknowledgedBytes uint64
	MinRoundTrip                 time.Duration
}
