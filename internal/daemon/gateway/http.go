package gateway

import (
	"bufio"
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/rs/cors"
	"golang.org/x/net/netutil"

	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/wire"
	"github.com/streamjury/streamjury/publisher"
	"github.com/streamjury/streamjury/subscriber"
)

const (
	// maxHTTPConnections also bounds the requests.
	maxHTTPConnections = 1024
	// stallDelay is the confirmation delay from which a stream counts as stalled for its share of the requests.
	stallDelay = time.Second
	// httpReadTimeout bounds a request's header and body, and the time between requests.
	httpReadTimeout = 15 * time.Second
	// commentInterval keeps proxies from closing an idle event stream.
	commentInterval = 15 * time.Second
	// watchlistEventID is the ID of the events of a wildcard, which no single sequence number resumes.
	watchlistEventID = "watchlist"
	// sinceSeparator precedes the start time in an event ID, in microseconds since 1970.
	sinceSeparator = "@"
	// eventStarted gives a client its first ID, if a reconnection without one would start later than the request did.
	eventStarted subscriber.EventKind = "started"
)

var (
	errInvalidQuery    = errors.New("invalid query")
	errTooManyRequests = errors.New("too many requests wait, of this stream or in all")
)

func (g *gateway) serveHTTP(ctx context.Context) error {
	mux := http.NewServeMux()
	mux.HandleFunc("POST /streams/{name...}", g.handlePublish)
	mux.HandleFunc("GET /streams/{name...}", g.handleSubscribe)
	crossOrigin := cors.New(cors.Options{
		AllowOriginFunc: func(origin string) bool { return slices.Contains(g.Access.AllowedOrigins, origin) },
		AllowedHeaders:  []string{"Authorization", "Content-Type", "Last-Event-ID"},
	})
	server := &http.Server{
		// With TLS it offers HTTP/2, without which a browser opens only six event streams.
		HTTP2: &http.HTTP2Config{MaxConcurrentStreams: maxHTTPConnections, WriteByteTimeout: slowClientTimeout}, MaxHeaderBytes: 256 << 10,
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

// acquireHTTPSlot answers a request that gets no slot of share, and frees its connection.
func (g *gateway) acquireHTTPSlot(writer http.ResponseWriter, streamName, share string, isStalled bool) bool {
	if g.httpSlots.tryAcquire(share, isStalled) {
		return true
	}
	writer.Header().Set("Connection", "close")
	writeDocument(writer, http.StatusServiceUnavailable, newResult(streamName, 0, errTooManyRequests))
	return false
}

func (g *gateway) handlePublish(writer http.ResponseWriter, request *http.Request) {
	name := request.PathValue("name")
	if g.sender == nil {
		writeDocument(writer, http.StatusNotFound, document{Stream: name, Error: "this gateway publishes no stream"})
		return
	}
	streamID, findErr := g.sender.findStream(name)
	if !g.acquireHTTPSlot(writer, name, name, findErr == nil && g.sender.getDelay(streamID) > stallDelay) {
		g.Metrics.failedMessages.Inc()
		return
	}
	defer g.httpSlots.releaseSlot(name)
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
		subject := query.Get("subject")
		accepted, err = g.sender.publishMessage(ctx, outgoing{name, subject, payload, isRetained || g.sender.isRetainedSubject(subject), true})
	}
	if err == nil {
		err = g.sender.waitForConfirmation(ctx, accepted)
	}
	if err != nil {
		g.Metrics.failedMessages.Inc()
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

// cutSince splits an event ID. It leaves NAME:SEQUENCE whole, whatever the name.
func cutSince(id string) (cursor, sinceDigits string) {
	if !strings.Contains(id, ":") {
		id, sinceDigits, _ = strings.Cut(id, sinceSeparator)
	}
	return id, sinceDigits
}

func isWatchlistID(id string) bool {
	cursor, _ := cutSince(id)
	return cursor == watchlistEventID
}

// parseWatchRequest returns the HTTP status of any error.
func (g *gateway) parseWatchRequest(request *http.Request, pattern string) (result subscriber.WatchRequest, status int, err error) {
	if result = g.selectStreams(pattern); len(result.Sources) == 0 {
		return result, http.StatusNotFound, fmt.Errorf("the gateway's watchlist has no stream that matches %q", pattern)
	}
	query, queryErr := url.ParseQuery(request.URL.RawQuery)
	values, lastID := query["after"], request.Header.Get("Last-Event-ID")
	if index := slices.IndexFunc(values, isWatchlistID); index >= 0 {
		lastID = cmp.Or(lastID, values[index])
		values = slices.Delete(values, index, index+1)
	}
	lastID, sinceDigits := cutSince(lastID)
	if lastID != "" && lastID != watchlistEventID {
		values = []string{lastID}
	} else if len(values) == 1 && sinceDigits == "" {
		values[0], sinceDigits = cutSince(values[0])
	}
	var cursorErr, sinceErr, latestErr error
	if result.Cursors, cursorErr = parseCursors(pattern, values); sinceDigits != "" {
		var sinceMicros int64
		sinceMicros, sinceErr = strconv.ParseInt(sinceDigits, 10, 64)
		result.Since = time.UnixMicro(sinceMicros)
	} else if query.Has("since") {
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
	share := rand.Text() // A GET waits for no stream, so only the total bounds it.
	if !g.acquireHTTPSlot(writer, request.PathValue("name"), share, false) {
		return
	}
	defer g.httpSlots.releaseSlot(share)
	pattern := g.resolveStreamName(request.Context(), request.PathValue("name"))
	requested, status, err := g.parseWatchRequest(request, pattern)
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
	events := eventWriter{output: bufio.NewWriterSize(writer, 32<<10), isWildcard: protocol.IsWildcard(pattern), since: requested.Since}
	if events.isWildcard || !requested.Since.IsZero() {
		_ = events.writeEvent(&subscriber.Event{Kind: eventStarted, StreamName: pattern, Cursor: requested.Cursors[pattern]}) // It is buffered.
	}
	if isSlow := events.writeEvents(request.Context(), http.NewResponseController(writer), watchlist); isSlow {
		g.Metrics.slowHTTPClients.Inc()
		g.Logger.Warn("disconnected a slow HTTP client", "address", request.RemoteAddr, "stream", pattern)
	}
}

// eventWriter formats the server-sent events of one request.
type eventWriter struct {
	output     *bufio.Writer
	isWildcard bool
	since      time.Time
}

// writeEvents ends unless the client takes all events that have arrived within slowClientTimeout, each time that there are any.
// That time starts again while it gains on a backlog, which a reconnection might only repeat.
func (w eventWriter) writeEvents(ctx context.Context, controller *http.ResponseController, watchlist *subscriber.Watchlist) (isSlow bool) {
	nonBlocking, cancel := context.WithCancel(ctx)
	cancel()
	deadline, progress := time.Now().Add(slowClientTimeout), backlogProgress{requestedAt: time.Now(), minLags: map[string]time.Duration{}}
	for err := controller.SetReadDeadline(time.Time{}); ; {
		if cmp.Or(err, w.output.Flush(), controller.Flush(), ctx.Err()) != nil {
			return time.Now().After(deadline)
		}
		err = controller.SetWriteDeadline(time.Time{}) // HTTP/2 would also end an idle stream at the deadline.
		idle, cancel := context.WithTimeout(ctx, commentInterval)
		next, waitErr := watchlist.Next(idle)
		cancel()
		deadline = time.Now().Add(slowClientTimeout)
		clear(progress.minLags)
		if err = cmp.Or(err, controller.SetWriteDeadline(deadline)); waitErr != nil {
			_, _ = w.output.WriteString(":\n\n")
		}
		for ; waitErr == nil && err == nil && ctx.Err() == nil; next, waitErr = watchlist.Next(nonBlocking) {
			if err = w.writeEvent(&next); errors.Is(next.Err, subscriber.ErrTooManyStreams) {
				err = next.Err
			} else if now := time.Now(); progress.recordEvent(&next, now) && deadline.Sub(now) < slowClientTimeout-time.Second && err == nil {
				deadline = now.Add(slowClientTimeout)
				err = controller.SetWriteDeadline(deadline)
			}
		}
	}
}

// backlogProgress tells a client that catches up from one that is slower than its streams.
type backlogProgress struct {
	requestedAt time.Time
	// minLags has the lowest age at which each stream's messages were sent, since the client last had them all.
	minLags map[string]time.Duration
}

// recordEvent reports whether the event is a message from before the request, or the least late one of its stream.
func (p backlogProgress) recordEvent(next *subscriber.Event, now time.Time) (hasGained bool) {
	if next.Kind != subscriber.EventMessage || next.PublishedAt.Before(p.requestedAt) {
		return next.Kind == subscriber.EventMessage
	}
	lag := now.Sub(next.PublishedAt)
	minLag, exists := p.minLags[next.StreamName]
	if !exists || lag < minLag {
		p.minLags[next.StreamName] = lag
	}
	return exists && lag < minLag
}

// formatID returns the ID from which a reconnection to the same URL misses nothing. It is empty while the stream has no cursor,
// so that a client which reconnects starts as it first did.
func (w eventWriter) formatID(cursor subscriber.Sequence) string {
	id := strconv.FormatUint(uint64(cursor), 10)
	if w.isWildcard {
		id, cursor = watchlistEventID, 0
	}
	if !w.since.IsZero() && wire.GetGeneration(cursor) == 0 { // No message has reached since, which the URL may give as a duration.
		return id + sinceSeparator + strconv.FormatInt(w.since.UnixMicro(), 10)
	} else if id == "0" {
		return ""
	}
	return id
}

func (w eventWriter) writeEvent(next *subscriber.Event) error {
	id := w.formatID(next.Cursor)
	if id != "" {
		id = "id: " + id + "\n"
	}
	_, err := fmt.Fprintf(w.output, "event: %s\n%sdata: %s\n\n", next.Kind, id, encodeEvent(next))
	return err
}
