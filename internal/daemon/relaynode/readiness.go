package relaynode

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/view"
	"github.com/streamjury/streamjury/internal/platform/transport"
	"github.com/streamjury/streamjury/internal/protocol/wire"
	"github.com/streamjury/streamjury/internal/stream/relay"
)

const addressCheckTimeout = 5 * time.Second

var (
	errUnchecked    = errors.New("the first check is in progress")
	errOtherReplica = errors.New("another daemon with this node key answers there")
	// ErrSharedAddress ends Run. A publisher feeds only one of two replicas, so the other would lose the relay's messages.
	ErrSharedAddress = errors.New("a load balancer divides the public address between daemons with this node key, expected one; give each relay its own key and address")
)

// addressCheck finds out whether the address on the ledger leads to this daemon. Until it does, the relay sends no
// keepalive, so it is unpaid and its positions get substitutes. A confirmed address stays confirmed: later outages are
// for juries, and a flood of connections must not make a relay absent.
type addressCheck struct {
	relay.Listener
	view   *view.View
	dial   transport.DialFunc
	logger *slog.Logger
	// instanceID is not 0.
	instanceID uint64
	// isShared receives a value when the address leads both to this daemon and to another.
	isShared  chan struct{}
	pathTests *semaphore.Weighted

	mutex            sync.Mutex
	confirmedAddress string
	lastFailure      error
}

func newAddressCheck(config Config) *addressCheck {
	return &addressCheck{
		Listener: config.Listener, dial: config.Dial, logger: config.Logger, instanceID: rand.Uint64() | 1, isShared: make(chan struct{}, 1), lastFailure: errUnchecked,
		pathTests: semaphore.NewWeighted(maxServedPathTests),
	}
}

// Accept answers ProbeAddress. It takes a publisher's connection as confirmation, for a host that cannot
// reach its own public address.
func (c *addressCheck) Accept() (*relay.Client, error) {
	accepted, err := c.Listener.Accept()
	for ; err == nil && accepted.FirstFrame.Type() == wire.TypePing; accepted, err = c.Listener.Accept() {
		go c.answerProbe(accepted)
	}
	if err == nil && accepted.FirstFrame.Type() == wire.TypeAttach && !errors.Is(c.getError(), errOtherReplica) {
		c.recordResult(c.view.GetSnapshot().Relay.GetAddress(), nil)
	}
	return accepted, err
}

func (c *addressCheck) confirmAddress(ctx context.Context) bool {
	if record := c.view.GetSnapshot().Relay; c.getError() != nil {
		if err := c.dialOwnAddress(ctx, record); ctx.Err() == nil {
			c.recordResult(record.GetAddress(), err)
		}
	}
	return c.getError() == nil
}

// answerProbe answers the first Ping with instanceID. If it has room for one more path test, it answers the later ones with
// one more than the segments that it has lost.
func (c *addressCheck) answerProbe(prober *relay.Client) {
	defer prober.Conn.Close()
	_ = prober.Conn.SetDeadline(time.Now().Add(pathTestTimeout))
	sendPong := func(nonce uint64) bool {
		_, err := prober.Conn.Write(wire.EncodeControl(wire.TypePong, &apiv1.Pong{Nonce: nonce}))
		return err == nil
	}
	if !sendPong(c.instanceID) || !c.pathTests.TryAcquire(1) {
		return
	}
	defer c.pathTests.Release(1)
	handshakeCount := countLostSegments(prober.Socket)
	for range pathTestPingCount {
		frame, err := wire.ReadSingleFrame(prober.Conn)
		if err != nil || frame.Type() != wire.TypePing || !sendPong(1+countLostSegmentsAbove(prober.Socket, handshakeCount)) {
			return
		}
	}
}

// dialOwnAddress attempts handshakes with the relay's own node key.
func (c *addressCheck) dialOwnAddress(ctx context.Context, record *apiv1.Relay) error {
	ctx, cancel := context.WithTimeout(ctx, addressCheckTimeout)
	defer cancel()
	instanceIDs, err := ListInstances(ctx, c.dial, newEndpoint(record))
	isReached := instanceIDs[c.instanceID]
	delete(instanceIDs, c.instanceID)
	if len(instanceIDs) == 0 {
		return err
	}
	if isReached {
		select {
		case c.isShared <- struct{}{}:
		default:
		}
	}
	return errOtherReplica
}

// waitForSharedAddress returns nil when ctx ends.
func (c *addressCheck) waitForSharedAddress(ctx context.Context) error {
	select {
	case <-c.isShared:
		return ErrSharedAddress
	case <-ctx.Done():
		return nil
	}
}

func (c *addressCheck) recordResult(address string, err error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if err == nil || address == c.confirmedAddress {
		c.confirmedAddress, c.lastFailure = address, errUnchecked
		return
	}
	if errors.Is(c.lastFailure, errUnchecked) {
		c.logger.Error("the public address does not lead to this relay, which is unpaid until it does; see `streamjury relay update`", "address", address, "error", err)
	}
	c.lastFailure = err
}

// getError returns nil for a node key that has not joined, because it has no address yet.
func (c *addressCheck) getError() error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if address := c.view.GetSnapshot().Relay.GetAddress(); address != "" && address != c.confirmedAddress {
		return fmt.Errorf("public address %s is not known to lead to this relay: %w", address, c.lastFailure)
	}
	return nil
}

// CheckAddress returns nil once the relay's public address is known to lead to this daemon.
func (n *Node) CheckAddress() error { return n.address.getError() }

// CheckReadiness returns the reason why the relay cannot serve streams, or nil. It ignores CheckAddress, because a load
// balancer forwards the public address only to a relay that is ready.
func (n *Node) CheckReadiness() error {
	switch record := n.View.GetSnapshot().Relay; record.GetStatus() {
	case apiv1.RelayStatus_RELAY_STATUS_WITHDRAWN:
		return fmt.Errorf("relay %d has withdrawn its stake", record.Id)
	case apiv1.RelayStatus_RELAY_STATUS_EJECTED:
		return fmt.Errorf("relay %d is ejected", record.Id)
	default:
		return nil
	}
}
