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

	"github.com/streamjury/streamjury/internal/protocol"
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

var errInvalidQuery = errors.New("invalid query")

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
	case errors.Is(err, publisher.ErrInvalidSubject), errors.Is(err, errInvalidQuery):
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
	isRetained, flagErr := parseFlag(query, "retain")
	if queryErr = cmp.Or(queryErr, flagErr); queryErr != nil {
		err = fmt.Errorf("%w: %w", errInvalidQuery, queryErr)
	}
	ctx, cancel := context.WithTimeout(request.Context(), g.Timeout)
	defer cancel()
	var accepted receipt
	if err == nil {
		accepted, err = g.sender.publishMessage(ctx, outgoing{name, query.Get("subject"), payload, isRetained})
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
func parseCursors(pattern string, values []string) (result subscriber.Cursors, err error) {
	for _, value := range values {
		name, digits := pattern, value
		if index := strings.LastIndexByte(value, ':'); index >= 0 {
			name, digits = value[:index], value[index+1:]
		}
		sequence, err := strconv.ParseUint(digits, 10, 64)
		if err != nil || protocol.IsWildcard(name) || !protocol.MatchesName(pattern, name) {
			return nil, fmt.Errorf("cursor is %q, expected SEQUENCE for one stream, or NAME:SEQUENCE with a name that matches %q", value, pattern)
		}
		if result == nil {
			result = subscriber.Cursors{}
		}
		result[name] = max(subscriber.Sequence(sequence), subscriber.Oldest)
	}
	return result, nil
}

// parseWatchRequest returns the HTTP status of any error.
func (g *gateway) parseWatchRequest(request *http.Request) (result subscriber.WatchRequest, status int, err error) {
	pattern := request.PathValue("name")
	if result = g.selectStreams(pattern); len(result.Sources) == 0 {
		return result, http.StatusNotFound, fmt.Errorf("the gateway's watchlist has no stream that matches %q", pattern)
	}
	query, queryErr := url.ParseQuery(request.URL.RawQuery)
	values, lastID := query["after"], request.Header.Get("Last-Event-ID")
	if lastID != "" && lastID != watchlistEventID {
		values = []string{lastID}
	}
	var cursorErr, sinceErr, latestErr error
	if result.Cursors, cursorErr = parseCursors(pattern, values); query.Has("since") {
		result.Since, sinceErr = subscriber.ParseSince(query.Get("since"), time.Now())
	}
	if result.Cursors == nil && lastID != "" {
		result.Cursors = subscriber.Cursors{}
	}
	result.StartAtLatest, latestErr = parseFlag(query, "latest")
	result.Subjects = query["subject"]
	return result, http.StatusBadRequest, cmp.Or(queryErr, cursorErr, sinceErr, latestErr, result.Validate())
}

// parseFlag takes a parameter without a value as true.
func parseFlag(query url.Values, name string) (bool, error) {
	isSet, err := strconv.ParseBool(cmp.Or(query.Get(name), strconv.FormatBool(query.Has(name))))
	if err != nil {
		return false, fmt.Errorf("parameter %s is %q, expected true or false", name, query.Get(name))
	}
	return isSet, nil
}

// handleSubscribe sends server-sent events until the client disconnects or is too slow.
func (g *gateway) handleSubscribe(writer http.ResponseWriter, request *http.Request) {
	pattern := request.PathValue("name")
	requested, status, err := g.parseWatchRequest(request)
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
	watchlist, _ := g.sharedReceiver.StartWatch(requested) // The request is valid.
	defer watchlist.Close()
	if err := writeEvents(request.Context(), writer, watchlist, protocol.IsWildcard(pattern)); errors.Is(err, os.ErrDeadlineExceeded) {
		g.metrics.slowHTTPClients.Inc()
		g.Logger.Warn("disconnected a slow HTTP client", "address", request.RemoteAddr, "stream", pattern)
	}
}

// writeEvents fails unless the client takes all events that have arrived within slowClientTimeout, each time that there are any.
func writeEvents(ctx context.Context, writer http.ResponseWriter, watchlist *subscriber.Watchlist, isWildcard bool) error {
	controller, output := http.NewResponseController(writer), bufio.NewWriterSize(writer, 32<<10)
	nonBlocking, cancel := context.WithCancel(ctx)
	cancel()
	for err := controller.SetReadDeadline(time.Time{}); ; {
		if err = cmp.Or(err, output.Flush(), controller.Flush(), ctx.Err()); err != nil {
			return err
		}
		idle, cancel := context.WithTimeout(ctx, commentInterval)
		next, waitErr := watchlist.Next(idle)
		cancel()
		if err = controller.SetWriteDeadline(time.Now().Add(slowClientTimeout)); waitErr != nil {
			_, _ = output.WriteString(":\n\n")
		}
		for ; waitErr == nil && err == nil && ctx.Err() == nil; next, waitErr = watchlist.Next(nonBlocking) {
			if err = writeEvent(output, &next, isWildcard); errors.Is(next.Err, subscriber.ErrTooManyStreams) {
				err = next.Err
			}
		}
	}
}

// writeEvent omits the ID while the stream has no cursor, so that a client which reconnects starts as it first did.
func writeEvent(output io.Writer, next *subscriber.Event, isWildcard bool) error {
	id := ""
	if isWildcard {
		id = "id: " + watchlistEventID + "\n"
	} else if next.Cursor != 0 {
		id = fmt.Sprintf("id: %d\n", next.Cursor)
	}
	_, err := fmt.Fprintf(output, "event: %s\n%sdata: %s\n\n", next.Kind, id, encodeEvent(next))
	return err
}
