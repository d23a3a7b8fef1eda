package relaynode

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/court"
	"github.com/streamjury/streamjury/internal/ledger/view"
	"github.com/streamjury/streamjury/internal/platform/durable"
	"github.com/streamjury/streamjury/internal/platform/transport"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/rules"
	"github.com/streamjury/streamjury/internal/protocol/wire"
	"github.com/streamjury/streamjury/internal/stream/relay"
)

const (
	addressCheckTimeout = 5 * time.Second
	// takeoverCheckTimeout is well below the 5 s in which a restart must be announced.
	takeoverCheckTimeout = time.Second

	unconfirmedAddressMessage = "the public address does not lead to this relay, which is unpaid until it does; see `streamjury relay update`"
)

var (
	errUnchecked    = errors.New("the first check is in progress")
	errOtherReplica = errors.New("another daemon with this node key answers there")
	errNoClient     = errors.New("the relay is accused, and no client has connected since its start")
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

	// storagePath holds attachedAddress, or is "".
	storagePath string

	mutex sync.Mutex
	// reachedAddress is the last one at which the daemon has dialed itself, and failedAddress the last at which that failed.
	reachedAddress, failedAddress string
	lastFailure                   error
	// attachedAddress is the one at which a publisher has connected. It is stored if the daemon cannot dial it, because a relay
	// that restarts without a stream gets no publisher, and none while it is absent.
	attachedAddress, storedAddress string
	// pendingAddress is the last one that a publisher has dialed while the view had another.
	pendingAddress string
	// hasClient is true once a client has connected to this process. Until then attachedAddress is only the stored one, which
	// does not count before storedRetryAt.
	hasClient     bool
	storedRetryAt time.Time
}

func newAddressCheck(config Config) *addressCheck {
	c := &addressCheck{
		Listener: config.Listener, dial: config.Dial, logger: config.Logger, instanceID: rand.Uint64() | 1, isShared: make(chan struct{}, 1),
		pathTests: semaphore.NewWeighted(maxServedPathTests), storagePath: config.getDataPath(attachedAddressName),
	}
	stored, _ := os.ReadFile(c.storagePath) // Without the file, a publisher confirms the address again.
	c.attachedAddress, c.storedAddress = string(stored), string(stored)
	return c
}

// Accept answers ProbeAddress. It takes a publisher's connection as confirmation, for a host that cannot
// reach its own public address.
func (c *addressCheck) Accept() (*relay.Client, error) {
	accepted, err := c.Listener.Accept()
	for ; err == nil && accepted.FirstFrame.Type() == wire.TypePing; accepted, err = c.Listener.Accept() {
		go c.answerProbe(accepted)
	}
	if err == nil && !accepted.IsWebSocket {
		c.recordClient()
	}
	if attach := new(apiv1.Attach); err == nil && accepted.FirstFrame.Type() == wire.TypeAttach && accepted.FirstFrame.DecodeControl(attach) == nil {
		registeredAddress := c.view.GetSnapshot().Relay.GetAddress()
		c.recordAttach(cmp.Or(attach.Address, registeredAddress), registeredAddress)
	}
	return accepted, err
}

// recordAttach takes the address that a publisher has dialed. Its route may be older or newer than the view, so that address
// counts only once it is registered. The next dial must find no other daemon there.
func (c *addressCheck) recordAttach(dialedAddress, registeredAddress string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if dialedAddress != registeredAddress {
		c.pendingAddress = dialedAddress
	} else if dialedAddress != c.attachedAddress && dialedAddress != c.reachedAddress {
		c.attachedAddress, c.failedAddress = dialedAddress, ""
	}
}

func (c *addressCheck) recordClient() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.hasClient, c.storedRetryAt = true, time.Time{}
}

// reviewStoredAddress withdraws the stored address while auditors find the relay down on its streams and none of them arrives. It counts
// again after rules.ConfirmationEpochs, because an absent relay gets no client, and the court has then forgotten that outage.
func (c *addressCheck) reviewStoredAddress(now time.Time, snapshot *view.Snapshot) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !c.hasClient && len(snapshot.Routes) > 0 && court.IsSupported(snapshot.Cases[protocol.CaseID(snapshot.Relay.GetOpenCaseId())]) {
		if c.storedRetryAt.IsZero() && c.attachedAddress != "" && c.attachedAddress == c.failedAddress {
			c.logger.Error(unconfirmedAddressMessage, "address", c.attachedAddress, "error", errNoClient)
		}
		c.storedRetryAt = now.Add(rules.ConfirmationEpochs * protocol.GetEpochLength(snapshot.Parameters))
	} else if now.After(c.storedRetryAt) {
		c.storedRetryAt = time.Time{}
	}
}

// applyPendingAttach repeats an attach that preceded the view's change to registeredAddress. A publisher attaches only once.
func (c *addressCheck) applyPendingAttach(registeredAddress string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if registeredAddress != "" && registeredAddress == c.pendingAddress {
		c.attachedAddress, c.failedAddress, c.pendingAddress = registeredAddress, "", ""
	}
}

func (c *addressCheck) confirmAddress(ctx context.Context) bool {
	snapshot := c.view.GetSnapshot()
	record := snapshot.Relay
	c.reviewStoredAddress(time.Now(), snapshot)
	if c.applyPendingAttach(record.GetAddress()); c.getErrorAt(record.GetAddress()) != nil {
		if err := c.dialOwnAddress(ctx, record); ctx.Err() == nil {
			c.recordResult(record.GetAddress(), err)
		}
	}
	return c.getError() == nil
}

// checkRegistration returns nil if the address of record, which is current, is confirmed, and no other daemon has taken it over.
func (c *addressCheck) checkRegistration(ctx context.Context, record *apiv1.Relay) error {
	if err := c.getErrorAt(record.GetAddress()); err != nil {
		return err
	} else if c.hasOtherDaemon(ctx, record) {
		return fmt.Errorf("public address %s: %w", record.GetAddress(), errOtherReplica)
	}
	return nil
}

// hasOtherDaemon reports whether another daemon answers at the address of record within takeoverCheckTimeout.
func (c *addressCheck) hasOtherDaemon(ctx context.Context, record *apiv1.Relay) bool {
	ctx, cancel := context.WithTimeout(ctx, takeoverCheckTimeout)
	defer cancel()
	instanceID, _ := ProbeAddress(ctx, c.dial, newEndpoint(record))
	return instanceID != 0 && instanceID != c.instanceID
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
	if err == nil || address == c.attachedAddress && errors.Is(err, errOtherReplica) {
		c.attachedAddress = ""
	}
	if c.lastFailure = err; err == nil {
		c.reachedAddress, c.failedAddress = address, ""
	} else if address != c.failedAddress {
		if c.failedAddress = address; address != c.attachedAddress {
			c.logger.Error(unconfirmedAddressMessage, "address", address, "error", err)
		}
	}
	if c.storagePath != "" && c.attachedAddress != c.storedAddress {
		c.storedAddress = c.attachedAddress
		if err := durable.WriteFile(c.storagePath, []byte(c.storedAddress)); err != nil {
			c.logger.Warn("cannot store the confirmed address", "path", c.storagePath, "error", err)
		}
	}
}

func (c *addressCheck) getError() error { return c.getErrorAt(c.view.GetSnapshot().Relay.GetAddress()) }

// getErrorAt returns nil for a node key that has not joined, because it has no address yet.
func (c *addressCheck) getErrorAt(address string) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	cause := errUnchecked
	if address == "" || address == c.reachedAddress || address == c.failedAddress && address == c.attachedAddress && c.storedRetryAt.IsZero() {
		return nil
	} else if address == c.failedAddress {
		cause = c.lastFailure
	}
	return fmt.Errorf("public address %s is not known to lead to this relay: %w", address, cause)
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
