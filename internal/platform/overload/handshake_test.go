package overload

import (
	"bytes"
	"context"
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/iotest"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/platform/transport"
	"github.com/streamjury/streamjury/internal/protocol/identity"
)

type handshakeAttempt struct {
	socket                   net.Conn
	clientError, serverError chan error
	queuedFor                chan time.Duration
}

func startHandshake(t *testing.T, queue *Queue) handshakeAttempt {
	key := identity.GenerateKey()
	certificate, err := transport.NewCertificate(key)
	require.NoError(t, err)
	socket, accepted := net.Pipe()
	attempt := handshakeAttempt{socket, make(chan error, 1), make(chan error, 1), make(chan time.Duration, 1)}
	config := transport.NewClientConfig(key.Public())
	config.NextProtos = []string{NoticeProtocolName}
	client := tls.Client(NewNoticeReader(socket, func(maxWait time.Duration) { attempt.queuedFor <- maxWait }), config)
	server := tls.Server(accepted, LimitHandshakes(transport.NewServerConfig(certificate), func(*tls.ClientHelloInfo) *Queue { return queue }))
	go func() { attempt.clientError <- client.HandshakeContext(t.Context()) }()
	go func() { attempt.serverError <- server.HandshakeContext(t.Context()) }()
	synctest.Wait()
	return attempt
}

func TestHandshakeWaitsIsRefusedOrLeaves(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gate, runRound := newSteppedGate(t)
		queue := gate.NewQueue(QueueLimits{MaxLength: 1, MaxWait: 20 * time.Second})
		left := startHandshake(t, queue)
		require.Equal(t, &BusyError{minRetryDelay}, FindRefusal(<-startHandshake(t, queue).clientError))
		require.NoError(t, left.socket.Close())
		require.ErrorIs(t, <-left.serverError, errClientLeft)

		waiting := startHandshake(t, queue)
		require.Equal(t, 20*time.Second, <-waiting.queuedFor)
		time.Sleep(15 * time.Second)
		runRound()
		require.NoError(t, <-waiting.clientError)
		require.NoError(t, <-waiting.serverError)
		time.Sleep(2 * handshakeTimeout)
		require.NoError(t, waiting.socket.SetDeadline(time.Time{}), "the connection is open")
	})
}

func TestRefusedRequestStatesItsRetryDelay(t *testing.T) {
	queue := new(Gate).NewQueue(QueueLimits{})
	server := httptest.NewServer(LimitRequests(http.NotFoundHandler(), func(*http.Request) (*Queue, Source) { return queue, Source{} }))
	defer server.Close()
	_, err := connect.NewClient[apiv1.Ping, apiv1.Ping](server.Client(), server.URL+"/test.Service/Echo").CallUnary(t.Context(), connect.NewRequest(new(apiv1.Ping)))
	require.Equal(t, &BusyError{minRetryDelay}, FindRefusal(err))
	require.Nil(t, FindRefusal(connect.NewError(connect.CodeUnavailable, context.Canceled)))
}

type readerConn struct {
	net.Conn
	input io.Reader
}

func (c readerConn) Read(buffer []byte) (int, error) { return c.input.Read(buffer) }

// The result must not depend on how the input is segmented.
func FuzzNoticeReader(f *testing.F) {
	f.Add([]byte("Q\x00\x10\x16Q"))
	f.Add([]byte("Q\x00\x10B\xff\xff"))
	f.Add([]byte("Q\x00\x10Q\x00\x10"))
	f.Fuzz(func(t *testing.T, input []byte) {
		readAll := func(reader io.Reader) ([]byte, *BusyError) {
			records, err := io.ReadAll(NewNoticeReader(readerConn{input: reader}, func(maxWait time.Duration) { require.LessOrEqual(t, maxWait, MaxRetryDelay) }))
			return records, FindRefusal(err)
		}
		records, refusal := readAll(bytes.NewReader(input))
		segmentedRecords, segmentedRefusal := readAll(iotest.OneByteReader(bytes.NewReader(input)))
		require.Equal(t, records, segmentedRecords)
		require.Equal(t, refusal, segmentedRefusal)
		require.True(t, bytes.HasSuffix(input, records))
	})
}
