package overload

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"os"
	"slices"
	"time"

	"github.com/streamjury/streamjury/internal/platform/transport"
)

// MaxSilentWait is the QueueLimits.MaxWait for callers that get no notice. It is under half of every client's timeout.
const MaxSilentWait = 2 * time.Second

// LimitHandshakes returns a copy of config whose handshakes wait in the queue that selectQueue returns, after the
// ClientHello and before any cryptography. A client that disconnects meanwhile leaves the queue. A nil config stays nil.
func LimitHandshakes(config *tls.Config, selectQueue func(*tls.ClientHelloInfo) *Queue) *tls.Config {
	if config == nil {
		return nil
	}
	limited := config.Clone()
	limited.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		if err := selectQueue(hello).waitForHandshakeTurn(hello); err != nil || config.GetConfigForClient == nil {
			return nil, err
		}
		return config.GetConfigForClient(hello)
	}
	return limited
}

func (q *Queue) waitForHandshakeTurn(hello *tls.ClientHelloInfo) error {
	socket, readsNotices := hello.Conn, slices.Contains(hello.SupportedProtos, NoticeProtocolName)
	waiting, err := q.addWaiter(NewAddressSource(socket.RemoteAddr().String()), func() { _ = socket.SetReadDeadline(time.Unix(1, 0)) })
	if waiting != nil {
		_ = socket.SetWriteDeadline(time.Time{}) // A closed socket fails the read too.
		giveUpAt := time.Now().Add(q.limits.MaxWait)
		if readsNotices {
			if err = watchSocket(socket, waiting, time.Now().Add(min(noticeDelay-waiting.expectedWait, q.limits.MaxWait))); err == nil && !waiting.isAdmitted() {
				writeNotice(socket, noticeQueued, q.limits.MaxWait)
			}
		}
		if err == nil {
			err = watchSocket(socket, waiting, giveUpAt)
		}
		err = errors.Join(q.endWait(waiting, err), socket.SetReadDeadline(time.Time{}))
		timeout := time.AfterFunc(handshakeTimeout, func() { _ = socket.Close() })
		context.AfterFunc(hello.Context(), func() { timeout.Stop() })
	}
	if busy, isBusy := errors.AsType[*BusyError](err); isBusy && readsNotices {
		transport.DelayWritesUntilClose(socket)
		writeNotice(socket, noticeBusy, busy.RetryDelay)
	}
	if err != nil {
		_ = socket.Close() // It saves the TLS alert.
	}
	return err
}

// handshakeTimeout bounds the rest of a handshake after a wait, which clears the socket's deadline.
const handshakeTimeout = 10 * time.Second

var errClientLeft = errors.New("the client disconnected, or sent data, before the ServerHello")

// watchSocket returns nil at the admission or the deadline. A goroutine for it would double the memory of a queued handshake.
func watchSocket(socket net.Conn, waiting *waiter, deadline time.Time) error {
	if _ = socket.SetReadDeadline(deadline); waiting.isAdmitted() { // The admission's deadline may have been overwritten.
		return nil
	}
	if _, err := socket.Read(make([]byte, 1)); !errors.Is(err, os.ErrDeadlineExceeded) {
		return errClientLeft
	}
	return nil
}
