package transport_test

import (
	"crypto/ed25519"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/streamjury/streamjury/internal/platform/transport"
	"github.com/streamjury/streamjury/internal/protocol/identity"
)

func generateCertificate(t *testing.T) tls.Certificate {
	key := identity.GenerateKey()
	certificate, err := transport.NewCertificate(key)
	require.NoError(t, err)
	seed := key.Seed()
	certificate.PrivateKey = ed25519.NewKeyFromSeed(seed[:]) // PKCS #8 encodes only this type.
	return certificate
}

func writeCertificate(t *testing.T, path string, certificate tls.Certificate) {
	require.NoError(t, os.WriteFile(path, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate.Certificate[0]}), 0o600))
}

func writeKey(t *testing.T, path string, certificate tls.Certificate) {
	encoded, err := x509.MarshalPKCS8PrivateKey(certificate.PrivateKey)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(path, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: encoded}), 0o600))
}

func TestRenewedCertificateIsLoadedOnceBothFilesMatch(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		certificateFile, keyFile := filepath.Join(t.TempDir(), "tls.pem"), filepath.Join(t.TempDir(), "tls.key")
		_, err := transport.NewReloadingTLSConfig(certificateFile, keyFile, nil)
		require.ErrorContains(t, err, certificateFile)

		original, renewed := generateCertificate(t), generateCertificate(t)
		writeCertificate(t, certificateFile, original)
		writeKey(t, keyFile, original)
		var log strings.Builder
		config, err := transport.NewReloadingTLSConfig(certificateFile, keyFile, slog.New(slog.NewTextHandler(&log, nil)))
		require.NoError(t, err)
		requirePresented := func(expected tls.Certificate) {
			time.Sleep(time.Second)
			presented, err := config.GetCertificate(nil)
			require.NoError(t, err)
			require.Equal(t, expected.Certificate, presented.Certificate)
		}
		requirePresented(original)

		writeCertificate(t, certificateFile, renewed)
		requirePresented(original)
		requirePresented(original)
		require.Equal(t, 1, strings.Count(log.String(), "keeping the previous TLS certificate"))

		writeKey(t, keyFile, renewed)
		requirePresented(renewed)
	})
}

func TestCertificateHasAnIssuerNameAndIsValidNow(t *testing.T) {
	parsed, err := x509.ParseCertificate(generateCertificate(t).Certificate[0])
	require.NoError(t, err)
	require.NotEmpty(t, parsed.Issuer.String())
	require.WithinRange(t, time.Now(), parsed.NotBefore, parsed.NotAfter)
}

func TestJavaParsesTheCertificate(t *testing.T) {
	keytool, err := exec.LookPath("keytool")
	if err != nil {
		t.Skip("keytool is not installed")
	}
	path := filepath.Join(t.TempDir(), "node.pem")
	writeCertificate(t, path, generateCertificate(t))
	output, err := exec.CommandContext(t.Context(), keytool, "-printcert", "-file", path).CombinedOutput()
	require.NoError(t, err, "%s", output)
}
