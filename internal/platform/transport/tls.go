// Package transport builds TLS 1.3 connections whose peers are authenticated by pinned Ed25519 keys.
package transport

import (
	"context"
	"crypto"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"errors"
	"fmt"
	"math/big"
	"net/url"
	"time"

	fasted25519 "github.com/oasisprotocol/curve25519-voi/primitives/ed25519"

	"github.com/streamjury/streamjury/internal/protocol/identity"
)

// ErrNoPeerKey reports a peer that presented no Ed25519 certificate.
var ErrNoPeerKey = errors.New("peer presented no Ed25519 certificate")

// NewCertificate wraps key in a minimal self-signed certificate. Peers check only its public key. It has a name and
// a validity period because RFC 5280 requires them, and Java does not parse a certificate without an issuer name.
// The uris become subject alternative names.
func NewCertificate(key identity.PrivateKey, uris ...*url.URL) (tls.Certificate, error) {
	seed := key.Seed()
	signer := ed25519.NewKeyFromSeed(seed[:])
	template := &x509.Certificate{
		SerialNumber: big.NewInt(1),
		Subject:      pkix.Name{CommonName: "streamjury"},
		URIs:         uris,
		NotBefore:    time.Unix(0, 0),
		NotAfter:     time.Date(9999, time.December, 31, 23, 59, 59, 0, time.UTC), // RFC 5280's value for no expiry.
	}
	encoded, err := x509.CreateCertificate(rand.Reader, template, template, signer.Public(), signer)
	if err != nil {
		return tls.Certificate{}, fmt.Errorf("create certificate for key %s: %w", key.Public(), err)
	}
	return tls.Certificate{Certificate: [][]byte{encoded}, PrivateKey: handshakeSigner{fasted25519.PrivateKey(signer)}}, nil
}

// handshakeSigner signs in two thirds of the time of crypto/ed25519.
type handshakeSigner struct{ fasted25519.PrivateKey }

func (s handshakeSigner) Public() crypto.PublicKey { return ed25519.PrivateKey(s.PrivateKey).Public() }

// newBaseConfig disables session tickets, which would link an auditor's covert subscriptions to one another,
// and offers X25519 alone, which keeps a handshake 2.2 KB smaller than the hybrid ML-KEM default.
func newBaseConfig(certificates []tls.Certificate) *tls.Config {
	return &tls.Config{
		MinVersion:             tls.VersionTLS13,
		CurvePreferences:       []tls.CurveID{tls.X25519},
		SessionTicketsDisabled: true,
		Certificates:           certificates,
	}
}

// NewServerConfig requests, but does not require, a client certificate. GetPeerKey returns the client's key.
func NewServerConfig(certificate tls.Certificate) *tls.Config {
	config := newBaseConfig([]tls.Certificate{certificate})
	config.ClientAuth = tls.RequestClientCert
	return config
}

// NewClientConfig accepts only a server that holds serverKey. Without a certificate the client is anonymous.
func NewClientConfig(serverKey identity.PublicKey, certificate ...tls.Certificate) *tls.Config {
	config := newBaseConfig(certificate)
	config.InsecureSkipVerify = true // VerifyConnection pins the key in place of chain verification.
	config.VerifyConnection = func(state tls.ConnectionState) error {
		peerKey, err := GetPeerKey(state)
		if err != nil {
			return err
		}
		if peerKey != serverKey {
			return fmt.Errorf("server presented key %s, expected %s", peerKey, serverKey)
		}
		return nil
	}
	return config
}

// GetPeerKey returns the key whose possession the peer proved in the handshake.
func GetPeerKey(state tls.ConnectionState) (identity.PublicKey, error) {
	if len(state.PeerCertificates) == 0 {
		return identity.PublicKey{}, ErrNoPeerKey
	}
	key, isEd25519 := state.PeerCertificates[0].PublicKey.(ed25519.PublicKey)
	if !isEd25519 {
		return identity.PublicKey{}, ErrNoPeerKey
	}
	return identity.NewPublicKey(key)
}

// DialTLS connects to address and completes the handshake. A nil dial uses the default dialer.
func DialTLS(ctx context.Context, dial DialFunc, address string, config *tls.Config) (*tls.Conn, error) {
	socket, err := ResolveDial(dial)(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	connection := tls.Client(socket, config)
	if err := connection.HandshakeContext(ctx); err != nil {
		_ = socket.Close()
		return nil, fmt.Errorf("TLS handshake with %s: %w", address, err)
	}
	return connection, nil
}
