// Package dashboard serves read-only web pages about a ledger. Pages and charts are rendered on the server from
// paged ledger queries, so their cost does not grow with the network. One script refreshes them in place.
package dashboard

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"time"

	"golang.org/x/time/rate"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/client"
	"github.com/streamjury/streamjury/internal/platform/retry"
	"github.com/streamjury/streamjury/internal/platform/transport"
)

const (
	maxConnections = 256
	// maxPagesPerSecond bounds the queries that users can cause on the ledger nodes.
	maxPagesPerSecond = 20
	maxPageBurst      = 100
	// defaultQueryTimeout outlasts a leader election and the client's failover to another node.
	defaultQueryTimeout = 8 * time.Second

	// memberRefreshInterval is far below the time that it takes to replace every ledger member.
	memberRefreshInterval = 5 * time.Second

	// refreshHeader marks the requests of static/refresh.js.
	refreshHeader = "X-Refresh"

	contentSecurityPolicy = "default-src 'none'; script-src 'self'; connect-src 'self'; style-src 'self'; img-src 'self'; " +
		"form-action 'self'; base-uri 'none'; frame-ancestors 'none'"
)

// Config configures a dashboard.
type Config struct {
	Client *client.Client
	// Listener is needed by Run only, which closes it.
	Listener net.Listener
	// QueryTimeout bounds the ledger queries of one page. The default is 8 s.
	QueryTimeout time.Duration
	// Logger defaults to slog.Default.
	Logger *slog.Logger
}

// Run serves the dashboard over plain HTTP until ctx ends, and then returns nil.
func Run(ctx context.Context, config Config) error {
	if config.Client == nil || config.Listener == nil {
		return errors.New("dashboard configuration needs a Client and a Listener")
	}
	server := transport.HTTPServer{Handler: NewHandler(config), MaxConnections: maxConnections, Logger: cmp.Or(config.Logger, slog.Default())}
	var follower sync.WaitGroup
	defer follower.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	follower.Go(func() { followMembers(ctx, config.Client) })
	return server.Serve(ctx, config.Listener)
}

// followMembers keeps the client's ledger members current while nobody requests a page.
func followMembers(ctx context.Context, ledger *client.Client) {
	for retry.Sleep(ctx, memberRefreshInterval) == nil {
		_, _ = ledger.GetNetwork(ctx) // It retries until ctx ends, and the next page shows a lasting failure.
	}
}

type server struct {
	client       *client.Client
	queryTimeout time.Duration
	logger       *slog.Logger
	limiter      *rate.Limiter
	renderer     *renderer
}

// loadFunc queries the ledger for one page.
type loadFunc func(ctx context.Context, request *http.Request) (page, error)

// addNetwork gives load the network's status, and dates the page with it.
func (s *server) addNetwork(load func(context.Context, *http.Request, *apiv1.Network) (page, error)) loadFunc {
	return func(ctx context.Context, request *http.Request) (page, error) {
		network, err := s.client.GetNetwork(ctx)
		if err != nil {
			return page{}, err
		}
		loaded, err := load(ctx, request, network)
		loaded.TimeMs = network.Status.GetTimeMs()
		return loaded, err
	}
}

// NewHandler returns the dashboard. It must be mounted at the root of its host.
func NewHandler(config Config) http.Handler {
	s := &server{
		client:       config.Client,
		queryTimeout: cmp.Or(config.QueryTimeout, defaultQueryTimeout),
		logger:       cmp.Or(config.Logger, slog.Default()),
		limiter:      rate.NewLimiter(maxPagesPerSecond, maxPageBurst),
		renderer:     newRenderer(config.Client.Genesis()),
	}
	mux := http.NewServeMux()
	for pattern, load := range map[string]loadFunc{
		"/{$}":                             s.addNetwork(s.loadOverview),
		"/streams":                         s.addNetwork(s.loadStreams),
		"/streams/{id}":                    s.addNetwork(s.loadStream),
		"/streams/{id}/epochs":             s.addNetwork(s.loadStreamEpochs),
		"/relays":                          s.addNetwork(s.loadRelays),
		"/relays/{id}":                     s.addNetwork(s.loadRelay),
		"/relays/{id}/epochs":              s.addNetwork(s.loadRelayEpochs),
		"/quality":                         s.addNetwork(s.loadQuality),
		"/sponsors":                        s.addNetwork(s.loadSponsors),
		"/sponsors/{id}":                   s.addNetwork(s.loadSponsor),
		"/cases":                           s.addNetwork(s.loadCases),
		"/cases/{id}":                      s.addNetwork(s.loadCase),
		"/settlements":                     s.addNetwork(s.loadSettlements),
		"/settlements/{id}":                s.addNetwork(s.loadSettlement),
		"/settlements/{id}/streams":        s.addNetwork(s.loadCharges),
		"/settlements/{id}/relays/{relay}": s.addNetwork(s.loadRelayPayment),
		"/search":                          s.addNetwork(s.loadSearch),
		"/ledger":                          s.loadLedger,
		"/":                                refuseUnknownPath,
	} {
		mux.HandleFunc("GET "+pattern, func(writer http.ResponseWriter, request *http.Request) { s.servePage(writer, request, load) })
	}
	mux.HandleFunc("GET /genesis.json", s.serveGenesis)
	mux.HandleFunc("GET /members/{name}", s.serveMember)
	mux.Handle("GET /static/{name}", http.FileServerFS(embeddedFiles))
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		writer.Header().Set("Content-Security-Policy", contentSecurityPolicy)
		writer.Header().Set("X-Content-Type-Options", "nosniff")
		mux.ServeHTTP(writer, request)
	})
}

func (s *server) servePage(writer http.ResponseWriter, request *http.Request, load loadFunc) {
	// Open tabs leave half of the burst to users who navigate.
	if request.Header.Get(refreshHeader) != "" && s.limiter.Tokens() <= maxPageBurst/2 || !s.limiter.Allow() {
		writer.Header().Set("Retry-After", "1")
		http.Error(writer, fmt.Sprintf("the dashboard serves at most %d pages a second", maxPagesPerSecond), http.StatusTooManyRequests)
		return
	}
	ctx, cancel := context.WithTimeout(request.Context(), s.queryTimeout)
	defer cancel()
	loaded, err := load(ctx, request)
	status := http.StatusOK
	if err != nil {
		loaded, status = newErrorPage(err)
	}
	body, err := s.renderer.renderPage(loaded, request.URL)
	if err != nil {
		s.logger.Error("dashboard page failed to render", "path", request.URL.Path, "error", err)
		http.Error(writer, "the page failed to render; the server's log has the cause", http.StatusInternalServerError)
		return
	}
	writer.Header().Set("Content-Type", "text/html; charset=utf-8")
	writer.Header().Set("Cache-Control", "no-store")
	writer.WriteHeader(status)
	_, _ = writer.Write(body) // A failure means that the user has left.
}
