package cli

import (
	"crypto/tls"
	"net"

	"github.com/streamjury/streamjury/internal/platform/keyfile"
	"github.com/streamjury/streamjury/internal/platform/transport"
	"github.com/streamjury/streamjury/internal/protocol/identity"
)

// The settings of this file are shared by several commands.

type adminKeyFlag struct {
	AdminKey string `type:"path" env:"STREAMJURY_ADMIN_KEY" placeholder:"FILE" help:"Key file of the network's admin."`
}

func (f adminKeyFlag) loadAdminKey() (identity.PrivateKey, error) {
	return loadKey("admin-key", f.AdminKey)
}

type sponsorKeyFlag struct {
	SponsorKey string `type:"path" env:"STREAMJURY_SPONSOR_KEY" placeholder:"FILE" help:"Key file of the sponsor's account."`
}

func (f sponsorKeyFlag) loadSponsorKey() (identity.PrivateKey, error) {
	return loadKey("sponsor-key", f.SponsorKey)
}

type ownerKeyFlag struct {
	OwnerKey string `type:"path" env:"STREAMJURY_OWNER_KEY" placeholder:"FILE" help:"Key file that owns the relay's stake and receives its pay."`
}

func (f ownerKeyFlag) loadOwnerKey() (identity.PrivateKey, error) {
	return loadKey("owner-key", f.OwnerKey)
}

type nodeKeyFlag struct {
	NodeKey string `type:"path" env:"STREAMJURY_NODE_KEY" placeholder:"FILE" help:"Key file of the relay or ledger node."`
}

func (f nodeKeyFlag) loadNodeKey() (identity.PrivateKey, error) {
	return loadKey("node-key", f.NodeKey)
}

type publisherKeyFlag struct {
	PublisherKey string `type:"path" env:"STREAMJURY_PUBLISHER_KEY" placeholder:"FILE" help:"Key file that signs a stream's messages."`
}

func (f publisherKeyFlag) loadPublisherKey() (identity.PrivateKey, error) {
	return loadKey("publisher-key", f.PublisherKey)
}

type tokenSecretFlag struct {
	TokenSecret string `type:"path" env:"STREAMJURY_TOKEN_SECRET" placeholder:"FILE" help:"File with the HS256 secret that signs subscriber tokens."`
}

func (f tokenSecretFlag) loadTokenSecret() ([]byte, error) {
	return loadSetting("token-secret", f.TokenSecret, keyfile.LoadSecret)
}

type monitorFlag struct {
	MonitorAddress string `env:"STREAMJURY_MONITOR_ADDRESS" placeholder:"HOST:PORT" help:"Address of /healthz, /readyz and /metrics. The default is 127.0.0.1 with port 9401 (ledger), 9402 (relay), 9403 (sponsor) or 9404 (gateway)."`
}

type browserTLSFlags struct {
	TLSCertificate   string `type:"path" env:"STREAMJURY_TLS_CERTIFICATE" placeholder:"FILE" help:"PEM certificate chain of the listener for browsers, which accepts TLS 1.2 and 1.3. Without it that listener serves plain HTTP, for an HTTPS proxy on the same host."`
	TLSKey           string `type:"path" env:"STREAMJURY_TLS_KEY" placeholder:"FILE" help:"PEM private key of that certificate."`
	BrowserPlaintext bool   `env:"STREAMJURY_BROWSER_PLAINTEXT" help:"Serve plain HTTP to browsers on an address other than loopback, for an HTTPS proxy on a private network."`
}

// loadBrowserTLS returns nil when no certificate is configured. Plain HTTP exposes tokens and payloads, and lets
// the network replace the publisher's key in a grant, so it is accepted only on loopback or on request.
func (f browserTLSFlags) loadBrowserTLS(listenAddress string) (*tls.Config, error) {
	if f.TLSCertificate == "" && f.TLSKey == "" {
		host, _, _ := net.SplitHostPort(listenAddress)
		if listenAddress != "" && host != "localhost" && !net.ParseIP(host).IsLoopback() && !f.BrowserPlaintext {
			return nil, newUsageError("browser_listen_address %q is not loopback: set tls_certificate and tls_key, "+
				"or browser_plaintext behind an HTTPS proxy", listenAddress)
		}
		return nil, nil
	}
	if f.TLSCertificate == "" || f.TLSKey == "" {
		return nil, newUsageError("only one of --tls-certificate and --tls-key is set, expected both PEM files")
	}
	config, err := transport.NewReloadingTLSConfig(f.TLSCertificate, f.TLSKey, nil)
	if err != nil {
		return nil, newUsageError("--tls-certificate and --tls-key: %w", err)
	}
	return config, nil
}
