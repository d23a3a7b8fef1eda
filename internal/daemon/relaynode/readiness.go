package relaynode

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"time"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/view"
	"github.com/streamjury/streamjury/internal/platform/transport"
	"github.com/streamjury/streamjury/internal/protocol/wire"
	"github.com/streamjury/streamjury/internal/stream/relay"
	"github.com/streamjury/streamjury/internal/stream/relayclient"
)

const addressCheckTimeout = 5 * time.Second

var errUnchecked = errors.New("the first check is in progress")

// addressCheck finds out whether the address on the ledger leads to this daemon. Until it does, the relay sends no
// keepalive, so it is unpaid and its positions get substitutes. A confirmed address stays confirmed: later outages are
// for juries, and a flood of connections must not make a relay absent.
type addressCheck struct {
	relay.Listener
	view   *view.View
	dial   transport.DialFunc
	logger *slog.Logger

	mutex            sync.Mutex
	confirmedAddress string
	lastFailure      error
}

// Accept ends the check's own connections. It takes a publisher's connection as confirmation, for a host that cannot
// reach its own public address.
func (c *addressCheck) Accept() (*relay.Client, error) {
	accepted, err := c.Listener.Accept()
	for ; err == nil && accepted.FirstFrame.Type() == wire.TypePing; accepted, err = c.Listener.Accept() {
		_ = accepted.Conn.Close() // Nothing was written to it.
	}
	if err == nil && accepted.FirstFrame.Type() == wire.TypeAttach {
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

// dialOwnAddress attempts a handshake with the relay's own node key.
func (c *addressCheck) dialOwnAddress(ctx context.Context, record *apiv1.Relay) error {
	ctx, cancel := context.WithTimeout(ctx, addressCheckTimeout)
	defer cancel()
	connection, err := relayclient.Dial(ctx, c.dial, &apiv1.RelayEndpoint{RelayId: record.GetId(), NodeKey: record.GetNodeKey(), Address: record.GetAddress()})
	if err != nil {
		return err
	}
	defer connection.Close()
	return connection.WriteControl(wire.TypePing, &apiv1.Ping{}) // Without a first frame it would count as a failed handshake.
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
