package issuer

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/url"
	"time"

	"github.com/MicahParks/jwkset"
)

const (
	jwksTimeout      = 30 * time.Second
	maxJWKSBytes     = 4 << 20
	maxJWKSRedirects = 10
)

var jwksClient = newJWKSClient(5 * time.Second)

// newJWKSClient closes an HTTP/2 connection that answers no ping. The timeout of a request would leave it in the pool.
func newJWKSClient(pingTimeout time.Duration) *http.Client {
	pool := http.DefaultTransport.(*http.Transport).Clone()
	pool.HTTP2 = &http.HTTP2Config{SendPingTimeout: 2 * pingTimeout, PingTimeout: pingTimeout}
	return &http.Client{Transport: pool, Timeout: jwksTimeout, CheckRedirect: checkJWKSRedirect}
}

func isLoopbackURL(location *url.URL) bool { return net.ParseIP(location.Hostname()).IsLoopback() }

// checkJWKSRedirect allows plain HTTP only within the loopback network.
func checkJWKSRedirect(next *http.Request, earlier []*http.Request) error {
	if len(earlier) > maxJWKSRedirects {
		return fmt.Errorf("more than %d redirects", maxJWKSRedirects)
	}
	if next.URL.Scheme != "https" && (earlier[0].URL.Scheme == "https" || !isLoopbackURL(next.URL)) {
		return fmt.Errorf("redirect to %s, expected an https URL", next.URL.Redacted())
	}
	return nil
}

// fetchJWKS returns the signature keys of the set at location. It skips a key that it cannot use, as RFC 7517 asks.
func fetchJWKS(ctx context.Context, location string, logger *slog.Logger) (keys []jwkset.JWK, err error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, location, nil)
	if err != nil {
		return nil, err
	}
	response, err := jwksClient.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("HTTP status %d, expected 200", response.StatusCode)
	}
	var set struct {
		Keys []json.RawMessage `json:"keys"`
	}
	if err := json.NewDecoder(http.MaxBytesReader(nil, response.Body, maxJWKSBytes)).Decode(&set); err != nil {
		return nil, fmt.Errorf("expected a JSON Web Key Set of at most %d bytes: %w", maxJWKSBytes, err)
	}
	if set.Keys == nil {
		return nil, errors.New("the response has no member keys")
	}
	var firstErr error
	for _, encoded := range set.Keys {
		key, err := parseProviderKey(encoded)
		if use := key.Marshal().USE; err == nil && (use == "" || use == jwkset.UseSig) {
			keys = append(keys, key)
		} else if firstErr == nil {
			firstErr = err
		}
	}
	if firstErr != nil {
		logger.Warn("token_jwks_url lists an unusable key", "usable_count", len(keys), "key_count", len(set.Keys), "error", firstErr)
	}
	return keys, nil
}

// parseProviderKey ignores the certificate fields. Nothing uses them, and some providers encode a thumbprint in hexadecimal.
func parseProviderKey(encoded json.RawMessage) (jwkset.JWK, error) {
	var fields jwkset.JWKMarshal
	if err := json.Unmarshal(encoded, &fields); err != nil {
		return jwkset.JWK{}, err
	}
	fields.X5C, fields.X5T, fields.X5TS256, fields.X5U = nil, "", "", ""
	return jwkset.NewJWKFromMarshal(fields, jwkset.JWKMarshalOptions{}, jwkset.JWKValidateOptions{})
}
