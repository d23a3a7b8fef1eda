package relay

import (
	"context"
	"errors"
	"net"
	"time"

	"github.com/streamjury/streamjury/internal/stream/relay/admission"
	"github.com/streamjury/streamjury/internal/stream/relay/eventloop"
)

// acceptRetryDelay is the pause after a failed accept, which usually means that file descriptors are exhausted.
const acceptRetryDelay = 100 * time.Millisecond

// handshake is a connection from its acceptance until its first frame.
type handshake struct {
	eventloop.MeteredConn
	endpoints *Endpoints
	slot      *admission.Handshake[*handshake]
	// cancel closes the connection, as does handshakeTimeout, unless keepOpen was called first and returned true.
	cancel   context.CancelFunc
	keepOpen func() bool
	done     <-chan struct{}
}

// acceptHandshake never waits for a free slot, because a flood would then fill the kernel's accept queue, where no
// source can be spared. It fails only when listener is closed.
func (e *Endpoints) acceptHandshake(listener *net.TCPListener) (*handshake, error) {
	accepted, err := listener.AcceptTCP()
	for ; err != nil; accepted, err = listener.AcceptTCP() {
		if errors.Is(err, net.ErrClosed) {
			return nil, err
		}
		e.config.Logger.Warn("cannot accept a connection", "error", err)
		time.Sleep(acceptRetryDelay)
	}
	ctx, cancel := context.WithTimeout(e.ctx, handshakeTimeout)
	h := &handshake{MeteredConn: eventloop.NewMeteredConn(accepted), endpoints: e, cancel: cancel, done: ctx.Done()}
	e.mutex.Lock()
	defer e.mutex.Unlock()
	var dropped *admission.Handshake[*handshake]
	if h.slot, dropped = e.handshakes.Add(accepted.RemoteAddr().(*net.TCPAddr).AddrPort().Addr(), h); dropped != nil {
		dropped.Connection.cancel()
	}
	h.keepOpen = context.AfterFunc(ctx, func() {
		h.releaseSlot()
		e.failedHandshakeCount.Add(1)
		_ = accepted.Close()
	})
	return h, nil
}

func (h *handshake) releaseSlot() {
	h.endpoints.mutex.Lock()
	defer h.endpoints.mutex.Unlock()
	h.endpoints.handshakes.Remove(h.slot)
}

func (h *handshake) recordAuthorization() {
	h.endpoints.mutex.Lock()
	defer h.endpoints.mutex.Unlock()
	h.endpoints.handshakes.RecordAuthorization(h.slot)
}

// Close frees the handshake's slot too.
func (h *handshake) Close() error {
	h.cancel()
	return h.MeteredConn.Close()
}

// finish passes client to Accept, or closes the connection for cause.
func (h *handshake) finish(client *Client, cause error) {
	defer h.cancel()
	if cause != nil || !h.keepOpen() {
		h.endpoints.config.Logger.Debug("handshake failed", "address", h.RemoteAddr(), "error", cause)
		return
	}
	defer h.releaseSlot()
	client.Socket, client.onAuthorized, client.quota = h.Conn, h.recordAuthorization, h.Quota
	select {
	case h.endpoints.clients <- client:
	case <-h.done:
		_ = client.Conn.Close()
	}
}
