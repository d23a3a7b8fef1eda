package transport

import (
	"cmp"
	"crypto/tls"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"
)

// certificateReloadInterval bounds how often handshakes read the certificate's files.
const certificateReloadInterval = time.Second

// tls12CipherSuites have forward secrecy and authenticated encryption. Many proxies offer at most TLS 1.2 by default.
var tls12CipherSuites = []uint16{
	tls.TLS_ECDHE_ECDSA_WITH_AES_128_GCM_SHA256, tls.TLS_ECDHE_RSA_WITH_AES_128_GCM_SHA256,
	tls.TLS_ECDHE_ECDSA_WITH_AES_256_GCM_SHA384, tls.TLS_ECDHE_RSA_WITH_AES_256_GCM_SHA384,
	tls.TLS_ECDHE_ECDSA_WITH_CHACHA20_POLY1305_SHA256, tls.TLS_ECDHE_RSA_WITH_CHACHA20_POLY1305_SHA256,
}

// NewReloadingTLSConfig returns a server configuration that presents the PEM certificate in certificateFile, and
// follows renewals of the two files. While they are unreadable or do not match, it keeps the last valid pair.
// A nil logger selects the default one.
func NewReloadingTLSConfig(certificateFile, keyFile string, logger *slog.Logger) (*tls.Config, error) {
	files := &certificateFiles{certificateFile: certificateFile, keyFile: keyFile, logger: logger}
	if err := files.loadCertificate(); err != nil {
		return nil, err
	}
	return &tls.Config{MinVersion: tls.VersionTLS12, CipherSuites: tls12CipherSuites, GetCertificate: files.getCertificate}, nil
}

type certificateFiles struct {
	certificateFile, keyFile string
	logger                   *slog.Logger
	current                  atomic.Pointer[tls.Certificate]

	// mutex guards the fields below. No handshake waits for it, so a slow disk delays only one of them.
	mutex     sync.Mutex
	loadedAt  time.Time
	hasFailed bool
}

func (f *certificateFiles) loadCertificate() error {
	f.loadedAt = time.Now()
	certificate, err := tls.LoadX509KeyPair(f.certificateFile, f.keyFile)
	if err != nil {
		return fmt.Errorf("load certificate %q with key %q: %w", f.certificateFile, f.keyFile, err)
	}
	f.current.Store(&certificate)
	return nil
}

func (f *certificateFiles) getCertificate(*tls.ClientHelloInfo) (*tls.Certificate, error) {
	if !f.mutex.TryLock() {
		return f.current.Load(), nil
	}
	defer f.mutex.Unlock()
	if time.Since(f.loadedAt) >= certificateReloadInterval {
		err := f.loadCertificate()
		if err != nil && !f.hasFailed {
			cmp.Or(f.logger, slog.Default()).Warn("keeping the previous TLS certificate", "error", err)
		}
		f.hasFailed = err != nil
	}
	return f.current.Load(), nil
}
