package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/url"
	"os/signal"
	"syscall"

	"golang.org/x/sync/errgroup"

	"github.com/streamjury/streamjury/internal/platform/monitor"
	"github.com/streamjury/streamjury/internal/platform/transport"
)

const (
	ledgerMonitorAddress  = "127.0.0.1:9401"
	relayMonitorAddress   = "127.0.0.1:9402"
	sponsorMonitorAddress = "127.0.0.1:9403"
)

type serveFunc func(ctx context.Context, logger *slog.Logger, health *monitor.Monitor) error

// detachDaemon makes the process independent of its terminal and of the reader of its log.
func (s *session) detachDaemon() (logger *slog.Logger, drainLog func()) {
	signal.Ignore(syscall.SIGHUP, syscall.SIGPIPE)
	queue := startLogQueue(s.streams.Error, func(lineCount uint64) {
		s.newLogger().Warn("log lines were dropped, because their reader was too slow", "line_count", lineCount)
	})
	return s.newLoggerTo(queue), queue.drain
}

// runDaemon runs serve beside its monitor until a signal arrives or either fails.
func (f monitorFlag) runDaemon(s *session, defaultAddress string, serve serveFunc) error {
	listener, err := listenOn("monitor-address", cmp.Or(f.MonitorAddress, defaultAddress))
	if err != nil {
		return err
	}
	logger, drainLog := s.detachDaemon()
	defer drainLog()
	health := monitor.New(logger)
	logger.Info("daemon is starting", "monitor_address", listener.Addr().String())
	ctx, cancel := context.WithCancel(s.ctx)
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return health.Serve(ctx, listener) })
	group.Go(func() error {
		defer cancel()
		return serve(ctx, logger, health)
	})
	if err := group.Wait(); err != nil {
		return err
	}
	logger.Info("daemon has stopped")
	return nil
}

// listenOn returns nil for an empty address.
func listenOn(flagName, address string) (net.Listener, error) {
	if address == "" {
		return nil, nil
	}
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return nil, fmt.Errorf("--%s: %w", flagName, err)
	}
	return listener, nil
}

type auditEgressFlags struct {
	AuditSourceIP string `env:"STREAMJURY_AUDIT_SOURCE_IP" placeholder:"IP" help:"Local address of covert subscriptions; use one that relays cannot link to you. Relays of the other address family see the default address."`
	AuditProxy    string `env:"STREAMJURY_AUDIT_PROXY" placeholder:"URL" help:"socks5:// proxy for covert subscriptions."`
}

// newSourceDial uses the default local address for a destination that has no address in the family of dialer.LocalAddr.
func newSourceDial(dialer *net.Dialer) transport.DialFunc {
	boundDial := transport.DialAllAddresses(transport.OverlapDials(dialer.DialContext))
	defaultDial := transport.DialAllAddresses(transport.OverlapDials(transport.NewDialer().DialContext))
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		socket, err := boundDial(ctx, network, address)
		if _, isAddressError := errors.AsType[*net.AddrError](err); isAddressError {
			return defaultDial(ctx, network, address)
		}
		return socket, err
	}
}

func (f auditEgressFlags) newAuditDial() (transport.DialFunc, error) {
	dialer := transport.NewDialer()
	if f.AuditSourceIP != "" {
		sourceIP := net.ParseIP(f.AuditSourceIP)
		if sourceIP == nil {
			return nil, newUsageError("--audit-source-ip is %q, expected an IP address", f.AuditSourceIP)
		}
		// With a foreign address every covert subscription would fail, and each relay look unreachable.
		socket, err := net.ListenUDP("udp", &net.UDPAddr{IP: sourceIP})
		if err != nil {
			return nil, fmt.Errorf("--audit-source-ip is %s, expected an address of this host: %w", sourceIP, err)
		}
		_ = socket.Close()
		dialer.LocalAddr = &net.TCPAddr{IP: sourceIP}
	}
	if f.AuditProxy == "" {
		return newSourceDial(dialer), nil
	}
	// The URL may hold a password, so no error quotes it.
	proxyURL, err := url.Parse(f.AuditProxy)
	if err != nil || proxyURL.Scheme != "socks5" || proxyURL.Host == "" {
		return nil, newUsageError("--audit-proxy does not have the form socks5://[USER:PASSWORD@]HOST:PORT")
	}
	proxyDial, err := transport.NewProxyDial(proxyURL, dialer.DialContext)
	if err != nil {
		return nil, newUsageError("--audit-proxy: %w", err)
	}
	return proxyDial, nil
}
