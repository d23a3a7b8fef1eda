package ledgersim

import (
	"encoding/binary"
	"time"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/machine"
	"github.com/streamjury/streamjury/internal/protocol/identity"
	"github.com/streamjury/streamjury/internal/protocol/transaction"
)

const (
	retryInterval = 1500 * time.Millisecond
	// maxPendingTransactions pauses the workload while the ledger is unavailable.
	maxPendingTransactions = 30
)

// client submits transactions as a real one does: to any node, and again until one acknowledges.
type client struct {
	world        *world
	requestCount uint64
	pendingCount int
}

// submit calls onAcknowledged, which may be nil, after the first acknowledgement.
func (c *client) submit(signer identity.PrivateKey, body *apiv1.TransactionBody, onAcknowledged func()) {
	w := c.world
	c.requestCount++
	c.pendingCount++
	body.RequestId = binary.BigEndian.AppendUint64(make([]byte, transaction.RequestIDSize-8), c.requestCount)
	body.ExpiresAtMs = int64(w.getTrueTime().Add(transaction.MaxLifetime))
	command := machine.EncodeTransaction(transaction.Sign(signer, w.networkID, body))
	isAcknowledged := false
	done := func(err error) {
		if err == nil && !isAcknowledged {
			isAcknowledged = true
			c.pendingCount--
			if onAcknowledged != nil {
				onAcknowledged()
			}
		}
	}
	var send func()
	send = func() {
		if !isAcknowledged {
			c.sendRequest(func(p *process) { p.propose(command, done) })
			w.schedule(w.drawDuration(0, 2*retryInterval), send)
		}
	}
	send()
}

func (c *client) read() {
	c.sendRequest(func(p *process) { p.core.Read(c.world.model.beginRead(p)) })
}

// sendRequest also picks nodes that have not recovered: the core itself must hold their requests back.
func (c *client) sendRequest(request func(*process)) {
	w := c.world
	if p := drawOne(w.scheduler, w.faults.listNodes()...).process; p != nil {
		p.schedule(0, func() { request(p) })
	}
}
