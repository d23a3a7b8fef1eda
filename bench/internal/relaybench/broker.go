// Package relaybench drives a streamjury relay and nats-server with one load generator and compares them.
package relaybench

import (
	"context"
	"crypto/tls"
	"time"

	"github.com/streamjury/streamjury/internal/sim/supervisor"
)

// broker is a running server under test with its wire protocol. Streams are indexed from 0.
type broker interface {
	getProcess() *supervisor.Process
	// connectPublisher and connectSubscriber return once the server has confirmed the connection's role.
	// They dial with dialPolled.
	connectPublisher(ctx context.Context) (*tls.Conn, error)
	connectSubscriber(ctx context.Context, streamIndex int) (*tls.Conn, error)
	// getBatching returns how the system's publisher puts several messages of payloadSize into one frame.
	getBatching(payloadSize int) batching
	// encodeFrame returns what the publisher writes, and the frame that each subscriber must receive. It is called in
	// order for one stream, and concurrently for different ones.
	encodeFrame(streamIndex int, publishAt time.Time, payloads [][]byte) (published, delivered []byte)
	// splitFrame examines the start of buffer. The size is 0 while the frame is incomplete.
	splitFrame(buffer []byte) (frame frameInfo, err error)
	// runAudit applies the system's audit load until ctx ends.
	runAudit(ctx context.Context) error
	stop()
}

// batching sends a stream's frames at least interval apart, unless one has maxMessageCount messages.
type batching struct {
	interval        time.Duration
	maxMessageCount int
}

type frameInfo struct {
	size      int
	isMessage bool
	// answer is written back, when the frame is a ping.
	answer []byte
}

// environment is what a broker needs to start.
type environment struct {
	directory     string
	cores         []int
	streamCount   int
	batchInterval time.Duration
}
