package client

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/daemoncalls"
	"github.com/streamjury/streamjury/internal/ledger/genesis"
)

var (
	errWatchReplaced = errors.New("the member's updates differ from another member's")
	errMemberRemoved = errors.New("the node is no longer a member")
)

// watchPair gives each of two watches a different member.
type watchPair struct {
	client *Client
	open   daemoncalls.OpenMemberWatch

	mutex sync.Mutex
	lanes [2]watchLane
}

// watchLane holds nothing that another member than node has sent. A lie could otherwise reach both lanes in turn.
type watchLane struct {
	node     *nodeConnection
	receiver daemoncalls.MemberWatch
	cursor   *watchCursor
	// replaced ends when the receiver asks for another member.
	replaced context.Context
	// isResumable is true if the last attempt received part of an update, which only the same node can complete.
	isResumable bool
	hasUpdated  bool
}

func (c *Client) watchPair(ctx context.Context, open daemoncalls.OpenMemberWatch) error {
	pair := &watchPair{client: c, open: open}
	lanes, ctx := errgroup.WithContext(ctx)
	startSecond := sync.OnceFunc(func() { lanes.Go(func() error { return pair.runLane(ctx, 1, func() {}) }) })
	lanes.Go(func() error { return pair.runLane(ctx, 0, startSecond) })
	return lanes.Wait()
}

// selectNode returns nil if the other lane has the only member.
func (p *watchPair) selectNode(index int) *nodeConnection {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	lane := &p.lanes[index]
	if lane.isResumable && lane.replaced.Err() == nil {
		return lane.node
	}
	if lane.receiver != nil {
		lane.receiver.Close()
	}
	*lane = watchLane{node: p.client.nodes.selectNode(p.lanes[1-index].node)}
	if lane.node != nil {
		var replace context.CancelFunc
		lane.replaced, replace = context.WithCancel(context.Background())
		request, receiver := p.open(replace)
		lane.cursor, lane.receiver = newWatchCursor(request), receiver
	}
	return lane.node
}

func (p *watchPair) runLane(ctx context.Context, index int, onDistrust func()) error {
	c, lane := p.client, &p.lanes[index]
	var abandonedCount atomic.Int32
	// A relay whose view lags sends no keepalive.
	backoffLimit := min(maxBackoff, genesis.GetPresenceBackoff(c.config.Genesis.Parameters))
	return c.retryOn(ctx, backoffLimit, func(*attempt) *nodeConnection { return p.selectNode(index) }, func(current *attempt) error {
		ctx, cancel := context.WithCancelCause(ctx)
		defer cancel(nil)
		defer context.AfterFunc(lane.replaced, func() { cancel(errWatchReplaced) })()
		if !c.nodes.isTrusted(current.node) {
			onDistrust()
		}
		markEstablished := sync.OnceFunc(func() {
			p.mutex.Lock()
			defer p.mutex.Unlock()
			lane.hasUpdated = true
			c.nodes.countWatch(1)
			context.AfterFunc(ctx, func() { c.nodes.countWatch(-1) })
		})
		err := c.watchNode(ctx, current, lane.cursor, &abandonedCount, func(update *apiv1.WatchUpdate) error {
			if c.nodes.findNode(ReplicaID(current.node.member.Id)) == nil {
				cancel(errMemberRemoved)
				return nil
			}
			markEstablished()
			lane.receiver.HandleUpdate(update, c.nodes.isTrusted(current.node))
			if !c.nodes.isTrusted(current.node) { // The update may have named further members.
				onDistrust()
			}
			return nil
		})
		lane.isResumable = lane.cursor.hasPartialProgress
		p.mutex.Lock()
		defer p.mutex.Unlock()
		if other := &p.lanes[1-index]; other.hasUpdated {
			c.learnAddedMembers(other.node)
		}
		return err
	})
}
