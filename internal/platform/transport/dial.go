package transport

import (
	"context"
	"fmt"
	"net"
	"time"
)

// DialFunc opens a TCP connection or a UDP socket. Every outgoing connection of every role goes through one.
type DialFunc = func(ctx context.Context, network, address string) (net.Conn, error)

// GetKeepAliveConfig spaces TCP keepalives widely, because every protocol here has heartbeats of its own. The
// standard 15 s would add four packets to each 30 s heartbeat on the connection of every idle subscriber.
func GetKeepAliveConfig() net.KeepAliveConfig {
	return net.KeepAliveConfig{Enable: true, Idle: 2 * time.Minute, Interval: 15 * time.Second, Count: 4}
}

// NewDialer returns the dialer that every role uses by default.
func NewDialer() *net.Dialer {
	return &net.Dialer{KeepAliveConfig: GetKeepAliveConfig(), Control: DelayHandshakeACKs}
}

// ResolveDial returns dial, or the default when dial is nil, with UseDirectCalls applied to its connections.
func ResolveDial(dial DialFunc) DialFunc {
	if dial == nil {
		dial = DialAllAddresses(OverlapDials(NewDialer().DialContext))
	}
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		socket, err := dial(ctx, network, address)
		if err != nil {
			return nil, err
		}
		return UseDirectCalls(socket), nil
	}
}

// RedialInterval is the time between the overlapping attempts of one dial.
const RedialInterval = time.Second

// OverlapDials starts a new attempt beside the first for as long as that one is unanswered, and returns the first
// result. TCP doubles the time between its SYNs, so a single attempt would outlast a partition by as long again. Each
// attempt but the first, which a very slow path needs, ends when the next starts.
func OverlapDials(dial DialFunc) DialFunc {
	type result struct {
		socket net.Conn
		err    error
	}
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		results := make(chan result)
		runAttempt := func(ctx context.Context) {
			socket, err := dial(ctx, network, address)
			if ctx.Err() == nil {
				select {
				case results <- result{socket, err}:
					return
				case <-ctx.Done():
				}
			}
			if err == nil {
				_ = socket.Close()
			}
		}
		go runAttempt(ctx)
		for ticks := time.Tick(RedialInterval); ; {
			select {
			case first := <-results:
				return first.socket, first.err
			case <-ctx.Done():
				return nil, &net.OpError{Op: "dial", Net: network, Err: fmt.Errorf("no answer from %s: %w", address, ctx.Err())}
			case <-ticks:
				attempt, cancelAttempt := context.WithCancel(ctx)
				time.AfterFunc(RedialInterval, cancelAttempt)
				go runAttempt(attempt)
			}
		}
	}
}
