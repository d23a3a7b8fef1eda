package overload

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"os"
	"slices"
	"time"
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
	waiting, err := q.addWaiter(NewAddressSource(socket.RemoteAddr().String()))
	if waiting != nil {
		ctx, stopWatching := watchSocket(hello.Context(), socket, noticeDelay-waiting.expectedWait, func() {
			if readsNotices {
				writeNotice(socket, noticeQueued, q.limits.MaxWait)
			}
		})
		err = errors.Join(q.awaitAdmission(ctx, waiting), stopWatching())
		timeout := time.AfterFunc(handshakeTimeout, func() { _ = socket.Close() })
		context.AfterFunc(hello.Context(), func() { timeout.Stop() })
	}
	if busy, isBusy := errors.AsType[*BusyError](err); isBusy && readsNotices {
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

// watchSocket returns a context that ends when the client disconnects. It calls onDelay if stop is not called within maxDelay.
func watchSocket(parent context.Context, socket net.Conn, maxDelay time.Duration, onDelay func()) (ctx context.Context, stop func() error) {
	ctx, cancel := context.WithCancel(parent)
	result, delayDone := make(chan error, 1), make(chan struct{})
	_ = socket.SetDeadline(time.Time{}) // A closed socket fails the read too.
	go func() {
		defer cancel()
		if _, err := socket.Read(make([]byte, 1)); !errors.Is(err, os.ErrDeadlineExceeded) {
			result <- errClientLeft
		}
		close(result)
	}()
	delay := time.AfterFunc(maxDelay, func() { onDelay(); close(delayDone) })
	return ctx, func() error {
		if !delay.Stop() {
			<-delayDone
		}
		_ = socket.SetReadDeadline(time.Unix(1, 0))
		return errors.Join(<-result, socket.SetReadDeadline(time.Time{}))
	}
}
