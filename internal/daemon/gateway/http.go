package gateway

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/url"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/rs/cors"
	"golang.org/x/net/netutil"

	"github.com/streamjury/streamjury/publisher"
	"github.com/streamjury/streamjury/subscriber"
)

const (
	maxHTTPConnections = 1024
	// httpReadTimeout bounds a request's header and body, and the time between requests.
	httpReadTimeout = 15 * time.Second
	// commentInterval keeps proxies from closing an idle event stream.
	commentInterval = 15 * time.Second
	// watchlistEventID is the ID of the events of a wildcard, which no single sequence number resumes.
	watchlistEventID = "watchlist"
)

func (g *gateway) serveHTTP(ctx context.Context) error {
	mux := http.NewServeMux()
	mux.HandleFunc("POST /streams/{name...}", g.handlePublish)
	mux.HandleFunc("GET /streams/{name...}", g.handleSubscribe)
	crossOrigin := cors.New(cors.Options{
		AllowOriginFunc: func(origin string) bool { return slices.Contains(g.Access.AllowedOrigins, origin) },
		AllowedHeaders:  []string{"Authorization", "Content-Type", "Last-Event-ID"},
	})
	var protocols http.Protocols
	protocols.SetHTTP1(true) // With one request on a connection, maxHTTPConnections bounds the requests.
	server := &http.Server{
		Protocols: &protocols, MaxHeaderBytes: 256 << 10,
		Handler: crossOrigin.Handler(g.Access.guardHandler(mux)), TLSConfig: g.Access.TLS.Clone(),
		BaseContext: func(net.Listener) context.Context { return ctx },
		ReadTimeout: httpReadTimeout, WriteTimeout: httpReadTimeout + g.Timeout + slowClientTimeout,
		ErrorLog: slog.NewLogLogger(g.Logger.Handler(), slog.LevelDebug),
	}
	listener := netutil.LimitListener(g.HTTPListener, maxHTTPConnections)
	failure := make(chan error, 1)
	go func() {
		if server.TLSConfig == nil {
			failure <- server.Serve(listener)
		} else {
			failure <- server.ServeTLS(listener, "", "")
		}
	}()
	select {
	case err := <-failure:
		return fmt.Errorf("serve HTTP: %w", err)
	case <-ctx.Done():
		// Each handler ends with ctx, and releases its tickets.
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), slowClientTimeout)
		defer cancel()
		_ = server.Shutdown(ctx)
		return server.Close()
	}
}

func writeDocument(writer http.ResponseWriter, status int, body document) {
	writer.Header().Set("Content-Type", "application/json")
	writer.WriteHeader(status)
	_, _ = writer.Write(append(body.encodeJSON(), '\n'))
}

func getPublishStatus(err error) int {
	switch {
	case errors.Is(err, publisher.ErrUnconfirmed):
		return http.StatusGatewayTimeout
	case errors.Is(err, publisher.ErrSuperseded):
		return http.StatusConflict
	case errors.Is(err, publisher.ErrUnknownStream):
		return http.StatusNotFound
	case errors.Is(err, publisher.ErrPayloadTooLarge):
		return http.StatusRequestEntityTooLarge
	case errors.Is(err, publisher.ErrInvalidSubject):
		return http.StatusBadRequest
	}
	return http.StatusServiceUnavailable
}

func (g *gateway) handlePublish(writer http.ResponseWriter, request *http.Request) {
	name := request.PathValue("name")
	if g.sender == nil {
		writeDocument(writer, http.StatusNotFound, document{Stream: name, Error: "this gateway publishes no stream"})
		return
	}
	payload, err := io.ReadAll(http.MaxBytesReader(writer, request.Body, publisher.MaxPayloadSize))
	if errors.As(err, new(*http.MaxBytesError)) {
		err = fmt.Errorf("%w: limit is %d bytes", publisher.ErrPayloadTooLarge, publisher.MaxPayloadSize)
	}
	query, queryErr := url.ParseQuery(request.URL.RawQuery)
	if queryErr != nil {
		err = fmt.Errorf("%w: %w", publisher.ErrInvalidSubject, queryErr)
	}
	ctx, cancel := context.WithTimeout(request.Context(), g.Timeout)
	defer cancel()
	var accepted receipt
	if err == nil {
		accepted, err = g.sender.publishMessage(ctx, name, query.Get("subject"), payload)
	}
	if err == nil {
		err = g.sender.waitForConfirmation(ctx, accepted)
	}
	if err != nil {
		g.metrics.failedMessages.Inc()
		writeDocument(writer, getPublishStatus(err), newResult(name, 0, err))
		return
	}
	writeDocument(writer, http.StatusOK, newResult(name, accepted.sequence, nil))
}

// parseCursors returns nil for a request that does not resume. A value is SEQUENCE or, for a wildcard, NAME:SEQUENCE.
func parseCursors(pattern string, values []string) (result cursors, err error) {
	for _, value := range values {
		name, digits := pattern, value
		if index := strings.LastIndexByte(value, ':'); index >= 0 {
			name, digits = value[:index], value[index+1:]
		}
		sequence, err := strconv.ParseUint(digits, 10, 64)
		if err != nil || isWildcard(name) || !matchesName(pattern, name) {
			return nil, fmt.Errorf("cursor is %q, expected SEQUENCE for one stream, or NAME:SEQUENCE with a name that matches %q", value, pattern)
		}
		if result == nil {
			result = cursors{}
		}
		result[name] = subscriber.Sequence(sequence)
	}
	return result, nil
}

// newRequestWatch returns the HTTP status of any error.
func (g *gateway) newRequestWatch(request *http.Request) (result watch, status int, err error) {
	pattern := request.PathValue("name")
	query, err := url.ParseQuery(request.URL.RawQuery)
	if err != nil {
		return result, http.StatusBadRequest, err
	}
	values, lastID := query["after"], request.Header.Get("Last-Event-ID")
	if lastID != "" && lastID != watchlistEventID {
		values = []string{lastID}
	}
	resumeCursors, err := parseCursors(pattern, values)
	if err != nil {
		return result, http.StatusBadRequest, err
	}
	if resumeCursors == nil && lastID != "" {
		resumeCursors = cursors{}
	}
	selected := g.Watchlist.selectStreams(pattern)
	if len(selected.Sources) == 0 {
		return result, http.StatusNotFound, fmt.Errorf("the gateway's watchlist has no stream that matches %q", pattern)
	}
	return g.newWatch(selected, resumeCursors), http.StatusOK, nil
}

// handleSubscribe sends server-sent events until the client disconnects or is too slow.
func (g *gateway) handleSubscribe(writer http.ResponseWriter, request *http.Request) {
	pattern := request.PathValue("name")
	requested, status, err := g.newRequestWatch(request)
	if err != nil {
		writeDocument(writer, status, document{Stream: pattern, Error: err.Error()})
		return
	}
	writer.Header().Set("Content-Type", "text/event-stream")
	writer.Header().Set("Cache-Control", "no-store")
	writer.Header().Set("X-Accel-Buffering", "no")
	if request.Method == http.MethodHead {
		return
	}
	events, stop := requested.start(request.Context())
	defer stop()
	if err := writeEvents(request.Context(), writer, events, isWildcard(pattern), slowClientTimeout); errors.Is(err, os.ErrDeadlineExceeded) {
		g.metrics.slowHTTPClients.Inc()
		g.Logger.Warn("disconnected a slow HTTP client", "address", request.RemoteAddr, "stream", pattern)
	}
}

// writeEvents fails unless the client empties the queue of events within timeout, each time that the queue has any.
func writeEvents(ctx context.Context, writer http.ResponseWriter, events <-chan event, isWatchlist bool, timeout time.Duration) error {
	controller, output := http.NewResponseController(writer), bufio.NewWriterSize(writer, 32<<10)
	writeEvent := func(next event) error {
		id := watchlistEventID
		if !isWatchlist {
			id = strconv.FormatUint(uint64(next.getCursor()), 10)
		}
		_, err := fmt.Fprintf(output, "event: %s\nid: %s\ndata: %s\n\n", next.kind, id, next.encodeJSON())
		return err
	}
	ticker := time.NewTicker(commentInterval)
	defer ticker.Stop()
	err := controller.SetReadDeadline(time.Time{})
	for err == nil {
		if err := cmp.Or(output.Flush(), controller.Flush()); err != nil {
			return err
		}
		select {
		case next := <-events:
			err = cmp.Or(controller.SetWriteDeadline(time.Now().Add(timeout)), writeEvent(next))
			for err == nil && len(events) > 0 && ctx.Err() == nil {
				err = writeEvent(<-events)
			}
		case <-ticker.C:
			_, _ = output.WriteString(":\n\n")
			err = controller.SetWriteDeadline(time.Now().Add(timeout))
		case <-ctx.Done():
			err = ctx.Err()
		}
	}
	return err
}
