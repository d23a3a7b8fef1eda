package cli

import (
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/streamjury/streamjury/internal/platform/transport"
)

func listenOnLoopback(t *testing.T) net.Listener {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	return listener
}

func TestAuditDialUsesSourceIP(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux has every address of 127.0.0.0/8 by default")
	}
	listener := listenOnLoopback(t)
	dial, err := auditEgressFlags{AuditSourceIP: "127.0.0.9"}.newAuditDial()
	require.NoError(t, err)
	dialed, err := dial(t.Context(), "tcp", listener.Addr().String())
	require.NoError(t, err)
	defer dialed.Close()
	require.Equal(t, "127.0.0.9", dialed.LocalAddr().(*net.TCPAddr).IP.String())
}

func TestAuditDialReachesTheOtherAddressFamily(t *testing.T) {
	dial, err := auditEgressFlags{AuditSourceIP: "::1"}.newAuditDial()
	require.NoError(t, err)
	dialed, err := dial(t.Context(), "tcp", listenOnLoopback(t).Addr().String())
	require.NoError(t, err)
	require.NoError(t, dialed.Close())
}

func TestAuditDialLeavesNameResolutionToProxy(t *testing.T) {
	listener := listenOnLoopback(t)
	const expectedRequest = "\x05\x01\x00" + "\x05\x01\x00\x03\x0drelay.invalid\x1c\x20" // RFC 1928: greeting, then CONNECT.
	requests := make(chan string, 1)
	go func() {
		request := make([]byte, len(expectedRequest))
		defer func() { requests <- string(request) }()
		if accepted, err := listener.Accept(); err == nil {
			defer accepted.Close()
			_, _ = io.WriteString(accepted, "\x05\x00"+"\x05\x00\x00\x01\x00\x00\x00\x00\x00\x00"+"from relay")
			_, _ = io.ReadFull(accepted, request)
		}
	}()
	dial, err := auditEgressFlags{AuditProxy: "socks5://" + listener.Addr().String()}.newAuditDial()
	require.NoError(t, err)
	dialed, err := dial(t.Context(), "tcp", "relay.invalid:7200")
	require.NoError(t, err)
	defer dialed.Close()
	received, err := io.ReadAll(dialed)
	require.NoError(t, err)
	require.Equal(t, "from relay", string(received))
	require.Equal(t, expectedRequest, <-requests)
}

func TestInvalidAuditSettingIsRefusedWithoutItsPassword(t *testing.T) {
	for _, flags := range []auditEgressFlags{
		{AuditSourceIP: "localhost"}, {AuditProxy: "http://user:hunter2@proxy.invalid"}, {AuditProxy: "socks5://user:hunter2@[proxy"},
	} {
		_, err := flags.newAuditDial()
		require.ErrorAs(t, err, new(usageError))
		require.NotContains(t, err.Error(), "hunter2")
	}
}

func TestBrowserListenerIsPlaintextOnlyOnLoopbackOrOnRequest(t *testing.T) {
	for address, isAccepted := range map[string]bool{
		"": true, "127.0.0.1:7302": true, "[::1]:7302": true, "localhost:7302": true,
		":7302": false, "0.0.0.0:7302": false, "issuer.invalid:7302": false,
	} {
		_, err := browserTLSFlags{}.loadBrowserTLS(address)
		require.Equal(t, isAccepted, err == nil, "address %q", address)
		_, err = browserTLSFlags{BrowserPlaintext: true}.loadBrowserTLS(address)
		require.NoError(t, err)
	}
}

func TestBrowserListenerServesConfiguredCertificate(t *testing.T) {
	// httptest supplies a certificate for loopback, and a client that trusts it.
	source := httptest.NewTLSServer(nil)
	defer source.Close()
	certificate := source.TLS.Certificates[0]
	key, err := x509.MarshalPKCS8PrivateKey(certificate.PrivateKey)
	require.NoError(t, err)
	writePEM := func(blockType string, content []byte) string {
		path := filepath.Join(t.TempDir(), "file.pem")
		require.NoError(t, os.WriteFile(path, pem.EncodeToMemory(&pem.Block{Type: blockType, Bytes: content}), 0o600))
		return path
	}
	flags := browserTLSFlags{TLSCertificate: writePEM("CERTIFICATE", certificate.Certificate[0])}
	_, err = flags.loadBrowserTLS(":7302")
	require.ErrorContains(t, err, "--tls-key")

	flags.TLSKey = writePEM("PRIVATE KEY", key)
	config, err := flags.loadBrowserTLS(":7302")
	require.NoError(t, err)
	listener := listenOnLoopback(t)
	server := transport.HTTPServer{Handler: http.NotFoundHandler(), TLS: config, MaxConnections: 1, Logger: slog.New(slog.DiscardHandler)}
	go func() { _ = server.Serve(t.Context(), listener) }() // The request below shows a failure.
	for version, isAccepted := range map[uint16]bool{tls.VersionTLS11: false, tls.VersionTLS12: true, tls.VersionTLS13: true} {
		client := source.Client().Transport.(*http.Transport).Clone()
		client.TLSClientConfig.MinVersion, client.TLSClientConfig.MaxVersion = version, version
		response, err := (&http.Client{Transport: client}).Get("https://" + listener.Addr().String())
		require.Equal(t, isAccepted, err == nil, "%s: %v", tls.VersionName(version), err)
		if isAccepted {
			require.NoError(t, response.Body.Close())
		}
	}
}

func TestTokenGoesOnlyToNamedSponsor(t *testing.T) {
	path := filepath.Join(t.TempDir(), "token")
	require.NoError(t, os.WriteFile(path, []byte("secret"), 0o600))
	_, err := (&subscribeCommand{Streams: []string{"quotes"}, tokenFileFlag: tokenFileFlag{path}}).newRequest(&session{ctx: t.Context(), globalFlags: &globalFlags{}})
	require.ErrorContains(t, err, "could belong to any sponsor")
}
