package auditnode

import (
	"log/slog"
	"net"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/streamjury/streamjury/api/v1/apiv1connect"
	"github.com/streamjury/streamjury/internal/platform/transport"
)

func TestSentinelWithAnOutdatedIndexDoesNotStandByForItself(t *testing.T) {
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	require.NoError(t, err)
	group, tested := newSentinelGroup(), newTestAuditor(nil)
	group.snapshot.Sponsors[1].Services.SentinelAddresses = []string{listener.Addr().String()}
	tested.Key, tested.Logger = group.serviceKey, slog.New(slog.DiscardHandler)
	tested.certificate, err = transport.NewCertificate(tested.Key)
	require.NoError(t, err)
	tested.forwarder = newReportForwarder(testEpochLength, newSentinelClients(tested).callSentinel)
	service := group.services[1]
	service.standby.forwarder = tested.forwarder

	_, handler := apiv1connect.NewSentinelServiceHandler(service)
	server := transport.HTTPServer{Handler: handler, TLS: transport.NewServerConfig(tested.certificate), MaxConnections: 4, Logger: tested.Logger}
	var tasks sync.WaitGroup
	t.Cleanup(tasks.Wait)
	tasks.Go(func() { _ = server.Serve(t.Context(), listener) })

	require.Len(t, service.standby.listRelays(t.Context(), group.snapshot), 2)
}
