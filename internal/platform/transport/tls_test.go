package transport_test

import (
	"context"
	"crypto/tls"
	"io"
	"log/slog"
	"net"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/streamjury/streamjury/internal/platform/transport"
	"github.com/streamjury/streamjury/internal/protocol/identity"
)

func TestBothEndsAreIdentifiedByKey(t *testing.T) {
	serverKey, clientKey := identity.GenerateKey(), identity.GenerateKey()
	serverCertificate, err := transport.NewCertificate(serverKey)
	require.NoError(t, err)
	clientCertificate, err := transport.NewCertificate(clientKey)
	require.NoError(t, err)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	server := transport.HTTPServer{
		TLS: transport.NewServerConfig(serverCertificate), MaxConnections: 8, Logger: slog.Default(),
		Handler: http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			if key, err := transport.GetCallerKey(request.Context()); err == nil {
				_, _ = io.WriteString(writer, key.String())
			}
		}),
	}
	ctx, cancel := context.WithCancel(t.Context())
	served := make(chan error)
	go func() { served <- server.Serve(ctx, listener) }()
	fetchCaller := func(config *tls.Config) (string, error) {
		response, err := transport.NewHTTPClient(nil, config).Get("https://" + listener.Addr().String())
		if err != nil {
			return "", err
		}
		defer response.Body.Close()
		body, err := io.ReadAll(response.Body)
		return string(body), err
	}

	caller, err := fetchCaller(transport.NewClientConfig(serverKey.Public(), clientCertificate))
	require.NoError(t, err)
	require.Equal(t, clientKey.Public().String(), caller)

	caller, err = fetchCaller(transport.NewClientConfig(serverKey.Public()))
	require.NoError(t, err)
	require.Empty(t, caller)

	_, err = fetchCaller(transport.NewClientConfig(clientKey.Public()))
	require.ErrorContains(t, err, "server presented key")

	withoutPrivateKey := tls.Certificate{Certificate: serverCertificate.Certificate, PrivateKey: clientCertificate.PrivateKey}
	_, err = fetchCaller(transport.NewClientConfig(serverKey.Public(), withoutPrivateKey))
	require.Error(t, err)

	cancel()
	require.NoError(t, <-served)
}
