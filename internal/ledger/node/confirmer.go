package node

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/streamjury/streamjury/internal/ledger/member"
	"github.com/streamjury/streamjury/internal/ledger/replica"
	"github.com/streamjury/streamjury/internal/ledger/replica/replicapb"
	"github.com/streamjury/streamjury/internal/protocol"
)

// headRepeatInterval bounds the delay that a lost digest or a peer's restart causes.
const headRepeatInterval = 100 * time.Millisecond

var errStateReplaced = errors.New("a peer's snapshot has replaced this node's state")

// confirmer exchanges the head of the history with the peers after every batch of entries, and lets calls wait until a
// majority has computed the same records.
type confirmer struct {
	id protocol.ReplicaID

	mutex sync.Mutex
	core  *member.Confirmations
	// log is nil until run starts.
	log                  *replica.Replica
	confirmedRecordCount uint64
	// changed is closed and replaced when confirmedRecordCount or core changes.
	changed chan struct{}
}

func newConfirmer(id protocol.ReplicaID) *confirmer {
	return &confirmer{id: id, changed: make(chan struct{})}
}

// resetHead must precede every other call, and follow each replacement of the state.
func (c *confirmer) resetHead(head member.Head) {
	c.updateCore(func() {
		c.core = member.NewConfirmations(c.id, head)
		c.setConfirmedLocked(0)
	})
}

// addOwnHead must return before any call can read the records of head.
func (c *confirmer) addOwnHead(head member.Head) { c.updateCore(func() { c.core.AddOwnHead(head) }) }

func (c *confirmer) addCheckpoint(recordCount uint64) {
	c.updateCore(func() { c.core.AddCheckpoint(recordCount) })
}

func (c *confirmer) receiveDigest(from protocol.ReplicaID, digest *replicapb.StateDigest) {
	head := member.Head{RecordCount: digest.GetRecordCount()}
	copy(head.RootHash[:], digest.GetRootHash())
	c.updateCore(func() { c.core.AddPeerHead(from, head) })
}

func (c *confirmer) updateCore(change func()) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if change(); c.log == nil {
		return
	}
	if recordCount := c.core.CompareHeads(c.log.ListVoters()); recordCount != c.confirmedRecordCount {
		c.setConfirmedLocked(recordCount)
	}
}

func (c *confirmer) setConfirmedLocked(recordCount uint64) {
	close(c.changed)
	c.confirmedRecordCount, c.changed = recordCount, make(chan struct{})
}

func (c *confirmer) getConfirmedRecordCount() uint64 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.confirmedRecordCount
}

func (c *confirmer) broadcastHead() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if head := c.core.GetOwnHead(); c.log != nil {
		c.log.BroadcastDigest(&replicapb.StateDigest{RecordCount: head.RecordCount, RootHash: head.RootHash[:]})
	}
}

func (c *confirmer) run(ctx context.Context, log *replica.Replica) {
	c.updateCore(func() { c.log = log })
	for ticks := time.Tick(headRepeatInterval); ; {
		select {
		case <-ctx.Done():
			return
		case <-ticks:
			c.broadcastHead()
		}
	}
}

// beginCall returns a function that waits until everything that was read between the two calls is confirmed. That
// function fails once lost is closed, or when nothing is confirmed for queryTimeout.
func (c *confirmer) beginCall() (waitForConfirmation func(ctx context.Context, lost <-chan struct{}) error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	core := c.core
	return func(ctx context.Context, lost <-chan struct{}) (err error) {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		for recordCount := core.GetOwnHead().RecordCount; err == nil && c.core == core && c.confirmedRecordCount < recordCount; {
			changed := c.changed
			c.mutex.Unlock()
			select {
			case <-changed:
			case <-lost:
				err = errUnconfirmed
			case <-time.After(queryTimeout):
				err = errUnconfirmed
			case <-ctx.Done():
				err = ctx.Err()
			}
			c.mutex.Lock()
		}
		if c.core != core {
			return errStateReplaced
		}
		return err
	}
}
