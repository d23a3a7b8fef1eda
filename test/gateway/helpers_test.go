//go:build linux

package gateway_test

import (
	"bufio"
	"context"
	"encoding/json"
	"io"
	"iter"
	"net"
	"net/http"
	"strconv"
	"strings"
	"testing"

	"github.com/nats-io/nats-server/v2/server"
	"github.com/nats-io/nats.go"
	"github.com/stretchr/testify/require"
)

// document is the JSON of docs/gateway.md.
type document struct {
	Stream, Subject, Payload, Error string
	Sequence                        uint64 `json:",string"`
	After                           uint64 `json:",string"`
	Through                         uint64 `json:",string"`
	IsUncertain                     bool   `json:"is_uncertain"`
	PayloadBase64                   []byte `json:"payload_base64"`
	NATSSubject                     string `json:"nats_subject"`
}

func parseDocument(t testing.TB, encoded []byte) (result document) {
	t.Helper()
	require.NoError(t, json.Unmarshal(encoded, &result), "%s", encoded)
	return result
}

func postMessage(ctx context.Context, url, payload string) (status int, result document, err error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, url, strings.NewReader(payload))
	if err != nil {
		return 0, result, err
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return 0, result, err
	}
	defer response.Body.Close()
	err = json.NewDecoder(response.Body).Decode(&result)
	return response.StatusCode, result, err
}

func requirePost(t testing.TB, expectedStatus int, url, payload string) document {
	t.Helper()
	status, result, err := postMessage(t.Context(), url, payload)
	require.NoError(t, err)
	require.Equal(t, expectedStatus, status, result.Error)
	return result
}

type serverEvent struct {
	document
	kind, id string
}

// parseEvents yields the complete events of input.
func parseEvents(input io.Reader) iter.Seq[serverEvent] {
	return func(yield func(serverEvent) bool) {
		var current serverEvent
		for lines := bufio.NewScanner(input); lines.Scan(); {
			switch field, value, _ := strings.Cut(lines.Text(), ": "); field {
			case "event":
				current.kind = value
			case "id":
				current.id = value
			case "data":
				_ = json.Unmarshal([]byte(value), &current.document) // A truncated event has no empty line.
			case "":
				if current.kind != "" && !yield(current) {
					return
				}
				current = serverEvent{}
			}
		}
	}
}

func requestEvents(ctx context.Context, url, lastEventID string) (io.ReadCloser, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return nil, err
	}
	request.Header.Set("Last-Event-ID", lastEventID)
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return nil, err
	}
	return response.Body, nil
}

// openEvents returns a function that waits for the next event of a kind, and requires that no message precedes it.
func openEvents(t *testing.T, url, lastEventID string) func(kind string) serverEvent {
	ctx, cancel := context.WithTimeout(t.Context(), waitTimeout)
	t.Cleanup(cancel)
	body, err := requestEvents(ctx, url, lastEventID)
	require.NoError(t, err)
	next, stop := iter.Pull(parseEvents(body))
	t.Cleanup(stop)
	return func(kind string) serverEvent {
		t.Helper()
		for {
			received, exists := next()
			require.True(t, exists, "no %s event", kind)
			if received.kind == kind {
				return received
			}
			require.NotEqual(t, "message", received.kind)
		}
	}
}

func subscribeNATS(t *testing.T, connection *nats.Conn, filter string) func() *nats.Msg {
	subscription, err := connection.SubscribeSync(filter)
	require.NoError(t, err)
	require.NoError(t, connection.Flush())
	return func() *nats.Msg {
		t.Helper()
		message, err := subscription.NextMsg(waitTimeout)
		require.NoError(t, err)
		return message
	}
}

// startOwnServer starts a user's own NATS server, with JetStream.
func startOwnServer(t testing.TB, address, directory string, adjustments ...func(*server.Options)) (stop func()) {
	host, digits, _ := net.SplitHostPort(address)
	port, _ := strconv.Atoi(digits)
	options := &server.Options{Host: host, Port: port, JetStream: true, StoreDir: directory, NoSigs: true}
	for _, adjust := range adjustments {
		adjust(options)
	}
	own, err := server.NewServer(options)
	require.NoError(t, err)
	own.Start()
	stop = func() { own.Shutdown(); own.WaitForShutdown() }
	t.Cleanup(stop)
	require.True(t, own.ReadyForConnections(waitTimeout))
	return stop
}
