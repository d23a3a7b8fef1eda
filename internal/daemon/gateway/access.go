package gateway

import (
	"crypto/subtle"
	"crypto/tls"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"slices"
	"strings"
)

// Access decides who may use a gateway's listeners.
type Access struct {
	// Secret, when set, is required from every client.
	Secret string
	// TLS, when set, applies to every listener.
	TLS *tls.Config
	// AllowsPlaintext permits a listener without TLS on an address other than loopback.
	AllowsPlaintext bool
	// AllowedOrigins has the origins of the web pages that may connect.
	AllowedOrigins []string
}

func isLoopbackHost(host string) bool { return host == "localhost" || net.ParseIP(host).IsLoopback() }

// CheckAddress refuses a listen address that would give other machines the gateway's keys, or its secret.
func (a Access) CheckAddress(address string) error {
	host, _, err := net.SplitHostPort(address)
	switch {
	case err != nil || isLoopbackHost(host):
		return err
	case a.Secret == "":
		return fmt.Errorf("address %q is not loopback, so it needs gateway_secret", address)
	case a.TLS == nil && !a.AllowsPlaintext:
		return fmt.Errorf("address %q is not loopback, so it needs gateway_tls_certificate, or gateway_plaintext on a private network", address)
	}
	return nil
}

func (a Access) acceptsSecret(secret string) bool {
	return a.Secret == "" || subtle.ConstantTimeCompare([]byte(secret), []byte(a.Secret)) == 1
}

// getBearerToken returns the whole header if it has another scheme, or none.
func getBearerToken(request *http.Request) string {
	header := request.Header.Get("Authorization")
	if scheme, token, _ := strings.Cut(header, " "); strings.EqualFold(scheme, "Bearer") {
		return strings.TrimLeft(token, " ")
	}
	return header
}

// ParseOrigin returns an origin as browsers send it: in lower case, without a default port or a last slash.
func ParseOrigin(text string) (string, error) {
	if text == "null" { // A page from a file has this origin.
		return text, nil
	}
	origin := strings.TrimSuffix(strings.ToLower(strings.TrimSpace(text)), "/")
	parsed, err := url.Parse(origin)
	if err != nil || parsed.Hostname() == "" || origin != parsed.Scheme+"://"+parsed.Host || strings.Contains(origin, "*") {
		return "", fmt.Errorf("origin is %q, expected SCHEME://HOST or SCHEME://HOST:PORT, without a path or a wildcard", text)
	}
	return strings.TrimSuffix(origin, map[string]string{"http": ":80", "https": ":443"}[parsed.Scheme]), nil
}

// guardHandler also stops web pages on the gateway's own machine, which can send a POST to any origin, and can resolve
// their own host name to loopback.
func (a Access) guardHandler(handler http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		origin, host := request.Header.Get("Origin"), (&url.URL{Host: request.Host}).Hostname()
		switch {
		case !a.acceptsSecret(getBearerToken(request)) && !a.acceptsSecret(request.URL.Query().Get("secret")):
			writer.Header().Set("WWW-Authenticate", "Bearer")
			writeDocument(writer, http.StatusUnauthorized, document{Error: "expected the gateway's secret as a bearer token"})
		case origin != "" && !slices.Contains(a.AllowedOrigins, origin):
			writeDocument(writer, http.StatusForbidden, document{Error: fmt.Sprintf("origin %q is not in gateway_origin", origin)})
		case a.Secret == "" && !isLoopbackHost(host):
			writeDocument(writer, http.StatusForbidden, document{Error: fmt.Sprintf("host %q is not loopback, so it needs gateway_secret", host)})
		default:
			handler.ServeHTTP(writer, request)
		}
	})
}
