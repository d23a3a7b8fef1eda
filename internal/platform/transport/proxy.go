package transport

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/url"
	"os"
	"strings"

	"golang.org/x/net/proxy"
)

var (
	// ErrProxyUnreachable marks a dial that failed before it reached the proxy.
	ErrProxyUnreachable = errors.New("the proxy is unreachable")
	// ErrProxyLacksRoute marks a failure that the proxy's own resolver, routes or rules can explain.
	ErrProxyLacksRoute = errors.New("the proxy has no route to the address")
)

// proxyConnector opens the connections to a proxy.
type proxyConnector DialFunc

func (c proxyConnector) DialContext(ctx context.Context, network, address string) (net.Conn, error) {
	socket, err := c(ctx, network, address)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrProxyUnreachable, err)
	}
	return socket, nil
}

func (c proxyConnector) Dial(network, address string) (net.Conn, error) {
	return c.DialContext(context.Background(), network, address)
}

// NewProxyDial connects through the SOCKS5 proxy at proxyURL, which resolves host names. dial connects to the proxy.
func NewProxyDial(proxyURL *url.URL, dial DialFunc) (DialFunc, error) {
	proxied, err := proxy.FromURL(proxyURL, proxyConnector(dial))
	if err != nil {
		return nil, err
	}
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		host, _, _ := net.SplitHostPort(address)
		hasHostName := net.ParseIP(host) == nil
		if hasHostName { // SOCKS5 does not say when the lookup has ended.
			defer countLookup(ctx)()
		}
		socket, err := proxied.(proxy.ContextDialer).DialContext(ctx, network, address)
		if err != nil && !errors.Is(err, ErrProxyUnreachable) && !isDestinationFailure(err, hasHostName) {
			return nil, fmt.Errorf("%w: %w", ErrProxyLacksRoute, err)
		}
		return socket, err
	}, nil
}

// isDestinationFailure reports whether err shows that the proxy tried to connect. Proxies answer a failed lookup with
// any code but a refusal, or not at all. Package proxy gives the code only as text.
func isDestinationFailure(err error, hasHostName bool) bool {
	hasReply := func(reply string) bool { return strings.HasSuffix(err.Error(), "unknown error "+reply) }
	isTimeout := errors.Is(err, os.ErrDeadlineExceeded) || errors.Is(err, context.DeadlineExceeded) || errors.Is(err, context.Canceled)
	return hasReply("connection refused") || !hasHostName && (isTimeout || hasReply("host unreachable") || hasReply("TTL expired"))
}
