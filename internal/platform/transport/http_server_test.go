package transport_test

import (
	"bytes"
	"io"
	"log/slog"
	"net"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/streamjury/streamjury/internal/platform/transport"
)

func startHTTPServer(t *testing.T, handler http.HandlerFunc) (address string) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	server := transport.HTTPServer{Handler: handler, MaxConnections: 1, Logger: slog.New(slog.DiscardHandler)}
	result := make(chan error)
	go func() { result <- server.Serve(t.Context(), listener) }()
	t.Cleanup(func() { require.NoError(t, <-result) })
	return listener.Addr().String()
}

func TestConnectionPastLimitDisplacesAnIdleOne(t *testing.T) {
	address := startHTTPServer(t, http.NotFound)
	idle, err := net.Dial("tcp", address)
	require.NoError(t, err)
	defer idle.Close()
	response, err := http.Get("http://" + address)
	require.NoError(t, err)
	require.NoError(t, response.Body.Close())
	require.NoError(t, idle.SetReadDeadline(time.Now().Add(10*time.Second)))
	_, err = idle.Read(make([]byte, 1))
	require.ErrorIs(t, err, io.EOF)
}

func TestRequestBodyEndsAtLimit(t *testing.T) {
	readErrors := make(chan error, 1)
	address := startHTTPServer(t, func(_ http.ResponseWriter, request *http.Request) {
		_, err := io.Copy(io.Discard, request.Body)
		readErrors <- err
	})
	// The server may close the connection before the upload ends, so only its own read is checked.
	if response, err := http.Post("http://"+address, "", bytes.NewReader(make([]byte, 1<<20))); err == nil {
		require.NoError(t, response.Body.Close())
	}
	require.ErrorAs(t, <-readErrors, new(*http.MaxBytesError))
}
