package relaybench

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"strconv"
	"time"

	"github.com/streamjury/streamjury/bench/internal/natsserver"
	"github.com/streamjury/streamjury/internal/platform/transport"
	"github.com/streamjury/streamjury/internal/sim/supervisor"
)

type natsBroker struct{ server *natsserver.Server }

func startNATS(ctx context.Context, executable string, env environment) (broker, error) {
	server, err := natsserver.Start(ctx, executable, env.directory, env.cores)
	return &natsBroker{server}, err
}

func (b *natsBroker) getProcess() *supervisor.Process { return b.server.Process }

func (b *natsBroker) runAudit(context.Context) error { return nil }

func (b *natsBroker) stop() { b.server.Process.Terminate() }

func (b *natsBroker) connectPublisher(ctx context.Context) (*tls.Conn, error) {
	return b.connect(ctx, "")
}

func (b *natsBroker) connectSubscriber(ctx context.Context, streamIndex int) (*tls.Conn, error) {
	return b.connect(ctx, fmt.Sprintf("SUB s%d 1\r\n", streamIndex))
}

func (b *natsBroker) connect(ctx context.Context, commands string) (*tls.Conn, error) {
	connection, err := transport.DialTLS(ctx, dialPolled, b.server.Address, transport.NewClientConfig(b.server.Key))
	if err != nil {
		return nil, err
	}
	_, err = fmt.Fprintf(connection, "CONNECT {\"verbose\":false,\"pedantic\":false,\"echo\":false,\"protocol\":0}\r\n%sPING\r\n", commands)
	// Reading byte by byte leaves everything after the PONG to the receiver.
	var received []byte
	for next := make([]byte, 1); err == nil && !bytes.HasSuffix(received, []byte("PONG\r\n")); received = append(received, next[0]) {
		_, err = connection.Read(next)
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("NATS handshake after %q: %w", received, err), connection.Close())
	}
	return connection, nil
}

func (b *natsBroker) getBatching(int) batching { return batching{maxMessageCount: 1} }

func (b *natsBroker) encodeFrame(streamIndex int, _ time.Time, payloads [][]byte) (published, delivered []byte) {
	payload := payloads[0]
	return fmt.Appendf(nil, "PUB s%d %d\r\n%s\r\n", streamIndex, len(payload), payload),
		fmt.Appendf(nil, "MSG s%d 1 %d\r\n%s\r\n", streamIndex, len(payload), payload)
}

func (b *natsBroker) splitFrame(buffer []byte) (frameInfo, error) {
	lineSize := bytes.IndexByte(buffer, '\n') + 1
	switch line := buffer[:lineSize]; {
	case lineSize == 0:
		return frameInfo{}, nil
	case bytes.HasPrefix(line, []byte("MSG ")):
		payloadSize, err := strconv.Atoi(string(line[bytes.LastIndexByte(line, ' ')+1 : lineSize-2]))
		if size := lineSize + payloadSize + 2; size <= len(buffer) {
			return frameInfo{size: size, isMessage: true}, err
		}
		return frameInfo{}, err
	case bytes.HasPrefix(line, []byte("PING")):
		return frameInfo{size: lineSize, answer: []byte("PONG\r\n")}, nil
	case bytes.HasPrefix(line, []byte("INFO")):
		return frameInfo{size: lineSize}, nil
	default:
		return frameInfo{}, fmt.Errorf("nats-server sent %q", line)
	}
}
