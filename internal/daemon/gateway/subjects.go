package gateway

import (
	"fmt"
	"net/url"
	"slices"
	"strconv"
	"strings"

	"github.com/nats-io/nats-server/v2/server"
	"github.com/nats-io/nats.go"
	"golang.org/x/text/unicode/norm"

	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/publisher"
	"github.com/streamjury/streamjury/subscriber"
)

const (
	outputToken = ".out."
	// nameTerminator separates a stream's name from the message's subject. No token of a name starts with it.
	nameTerminator = "_"
	// emptyLevel is the token for an empty level of a name, as in "a//b".
	emptyLevel = "%"
	// reservedCharacters have a meaning in a NATS subject, an MQTT topic or an escape.
	reservedCharacters = " .*>+#%"
)

// An MQTT topic cannot have these characters within a level. The decoder keeps any other use of "%".
var (
	subjectEncoder = strings.NewReplacer("%", "%25", "/", "%2F", "+", "%2B", "#", "%23")
	subjectDecoder = strings.NewReplacer("%25", "%", "%2F", "/", "%2B", "+", "%23", "#")
)

// encodeStreamName returns one NATS token for each level of name.
func encodeStreamName(name string) string {
	levels := strings.Split(name, "/")
	for levelIndex, level := range levels {
		var token strings.Builder
		for index, character := range level {
			if strings.ContainsRune(reservedCharacters, character) || index == 0 && string(character) == nameTerminator {
				fmt.Fprintf(&token, "%%%02X", character)
			} else {
				token.WriteRune(character)
			}
		}
		if levels[levelIndex] = token.String(); level == "" {
			levels[levelIndex] = emptyLevel
		}
	}
	return strings.Join(levels, ".")
}

// formatEventSubject returns the NATS subject of an event, given the prefix and the encoded name of its stream.
func formatEventSubject(streamPrefix string, e *subscriber.Event) string {
	switch {
	case e.Kind != subscriber.EventMessage:
		return streamPrefix + "." + nameTerminator + string(e.Kind)
	case e.Subject == "":
		return streamPrefix + "." + nameTerminator
	}
	return streamPrefix + "." + nameTerminator + "." + subjectEncoder.Replace(e.Subject)
}

// parseInputSubject splits NAME._.SUBJECT, NAME._ or NAME.
func parseInputSubject(text string) (streamName, subject string, err error) {
	levels := strings.Split(text, ".")
	if index := slices.Index(levels, nameTerminator); index >= 0 {
		levels, subject = levels[:index], strings.Join(levels[index+1:], ".")
	}
	for index, token := range levels {
		if token == emptyLevel {
			levels[index] = ""
		} else if levels[index], err = url.PathUnescape(token); err != nil {
			return "", "", err
		}
	}
	return strings.Join(levels, "/"), subjectDecoder.Replace(subject), nil
}

// Route publishes the NATS messages that match a filter to a stream, with their NATS subject as the subject.
type Route struct {
	filter, streamTemplate string
	// wildcardIndexes has the index of each "*" among the tokens of filter.
	wildcardIndexes []int
}

// ParseRoute parses FILTER=STREAM. In STREAM, {N} is the token that the Nth "*" of FILTER matches.
func ParseRoute(text string) (Route, error) {
	filter, streamTemplate, _ := strings.Cut(text, "=")
	if !server.IsValidSubject(filter) || streamTemplate == "" {
		return Route{}, fmt.Errorf("route %q does not have the form FILTER=STREAM, such as md.eq.*=eq/{1}", text)
	}
	route := Route{filter: filter, streamTemplate: streamTemplate}
	for index, token := range strings.Split(filter, ".") {
		if token == "*" {
			route.wildcardIndexes = append(route.wildcardIndexes, index)
		}
	}
	if strings.ContainsAny(route.formatStreamName(filter), "{}") {
		return Route{}, fmt.Errorf("route %q has a placeholder other than {1} to {N}, for a filter with N = %d wildcards", text, len(route.wildcardIndexes))
	}
	return route, nil
}

// formatStreamName requires a natsSubject that matches the filter.
func (r Route) formatStreamName(natsSubject string) string {
	if len(r.wildcardIndexes) == 0 {
		return r.streamTemplate
	}
	tokens := strings.Split(natsSubject, ".")
	name, remainder := "", r.streamTemplate
	for {
		before, after, hasPlaceholder := strings.Cut(remainder, "{")
		digits, after, isClosed := strings.Cut(after, "}")
		number, err := strconv.Atoi(digits)
		if !hasPlaceholder || !isClosed || err != nil || number < 1 || number > len(r.wildcardIndexes) {
			return name + remainder
		}
		name, remainder = name+before+tokens[r.wildcardIndexes[number-1]], after
	}
}

// mayLeadTo reports whether pattern can select a stream of the route. It compares only the text around the placeholders.
func (r Route) mayLeadTo(pattern string) bool {
	template, pattern := norm.NFC.String(r.streamTemplate), norm.NFC.String(pattern)
	prefix, _, hasPlaceholder := strings.Cut(template, "{")
	if !hasPlaceholder {
		return protocol.MatchesName(pattern, template)
	} else if !protocol.IsWildcard(pattern) {
		return strings.HasPrefix(pattern, prefix) && strings.HasSuffix(pattern, template[strings.LastIndexByte(template, '}')+1:])
	}
	return strings.HasPrefix(pattern, prefix) || protocol.MatchesName(pattern, prefix)
}

// inputRouter maps NATS subjects to streams.
type inputRouter struct {
	inputPrefix string
	routes      []Route
}

// newInputRouter refuses filters that overlap, which would publish a message twice or in a loop.
func newInputRouter(prefix string, routes []Route) (inputRouter, error) {
	if !server.IsValidPublishSubject(prefix) {
		return inputRouter{}, fmt.Errorf("NATS prefix %q is not a subject without wildcards", prefix)
	}
	filters := []string{prefix + ".>", nats.InboxPrefix + ">", "$JS.>", "$MQTT.>"}
	for _, route := range routes {
		if index := slices.IndexFunc(filters, func(filter string) bool { return server.SubjectsCollide(filter, route.filter) }); index >= 0 {
			return inputRouter{}, fmt.Errorf("route filter %q overlaps %q", route.filter, filters[index])
		}
		filters = append(filters, route.filter)
	}
	return inputRouter{inputPrefix: prefix + ".in.", routes: routes}, nil
}

func (r inputRouter) listFilters() []string {
	filters := []string{r.inputPrefix + ">"}
	for _, route := range r.routes {
		filters = append(filters, route.filter)
	}
	return filters
}

func (r inputRouter) resolveSubject(natsSubject string) (streamName, subject string, err error) {
	for _, route := range r.routes {
		if server.SubjectMatchesFilter(natsSubject, route.filter) {
			return route.formatStreamName(natsSubject), natsSubject, nil
		}
	}
	if streamName, subject, err = parseInputSubject(strings.TrimPrefix(natsSubject, r.inputPrefix)); err != nil {
		err = fmt.Errorf("%w %q: %w", publisher.ErrInvalidSubject, natsSubject, err)
	}
	return streamName, subject, err
}
