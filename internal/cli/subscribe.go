package cli

import (
	"bufio"
	"cmp"
	"errors"
	"os"
	"os/signal"
	"strings"
	"syscall"
	"time"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/client"
	"github.com/streamjury/streamjury/internal/cli/streamlist"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/subscriber"
)

type subscribeCommand struct {
	Streams []string `arg:"" name:"stream" sep:"none" help:"streamjury:// URL from the sponsor, or a stream name to look up on the ledger. One that ends with * selects every stream with that prefix that the token admits, now or later."`
	tokenFileFlag
	Subject      []string `sep:"none" placeholder:"PATTERN" help:"Print only messages whose subject matches, such as eq.* or eq.>. May be repeated."`
	WithSubjects bool     `help:"Print each message's subject and a space before its payload."`
	Count        uint64   `placeholder:"COUNT" help:"Exit after this many messages."`
	After        uint64   `xor:"start" placeholder:"SEQUENCE" help:"Resume one stream after this sequence number, as far as relays retain messages."`
	Since        string   `xor:"start" placeholder:"TIME" help:"Start at this time, such as 5m or 2027-01-10T09:30:00Z, as far as relays retain messages."`
	Latest       bool     `xor:"start" help:"Start with the last values: the stream's last message, and that of each retained subject."`
	CursorFile   string   `type:"path" placeholder:"FILE" help:"Keep the position in each stream in this file, and resume from it if it exists."`
	LiveBackup   bool     `help:"Receive from two relays at all times: no failover to wait for when one fails, for twice the traffic."`
	WebSocket    bool     `name:"websocket" help:"Connect to the relays' WebSocket endpoints."`
	sponsorSelector
}

// Run continues after messages that no relay retains, and reports them again through its exit code.
func (c *subscribeCommand) Run(s *session) error {
	request, err := c.newRequest(s)
	if err != nil {
		return err
	}
	// By default a write to a closed pipe ends the process, before it could release its tickets.
	brokenPipes := make(chan os.Signal, 1)
	signal.Notify(brokenPipes, syscall.SIGPIPE)
	defer signal.Stop(brokenPipes)

	var names []string
	for _, source := range request.Sources {
		names = append(names, source.StreamName)
	}
	printer := eventPrinter{
		output: bufio.NewWriterSize(s.streams.Output, 64<<10), logger: s.newLogger(), isJSON: s.JSON, hasSubjects: c.WithSubjects,
		hasNames: isWatchlist(names), progress: newWatchProgress(names),
	}
	if c.CursorFile != "" {
		if printer.file, err = subscriber.OpenCursorFile(c.CursorFile); err != nil {
			return newUsageError("--cursor-file: %w", err)
		}
		defer printer.file.Close()
		if err := printer.file.Resume(&request); err != nil {
			return err
		}
	}
	receiver := subscriber.NewClient(subscriber.Config{Logger: printer.logger})
	defer receiver.Close()
	if printer.file != nil && request.Cursors == nil { // Every stream gets its first cursor before anything is printed.
		printer.watchlist, err = receiver.Watch(s.ctx, request)
	} else {
		printer.watchlist, err = receiver.StartWatch(request)
	}
	if err != nil {
		return err
	}
	defer printer.watchlist.Close()
	printer.progress.getListingStatus = printer.watchlist.GetListingStatus

	if err = printer.printEvents(s.ctx, c.Count); errors.Is(err, syscall.EPIPE) {
		err = nil
	}
	if loss := cmp.Or(printer.lastGap, printer.progress.findRefusal(err)); loss != nil {
		return incompleteError{errors.Join(loss, err)}
	}
	return err
}

// isWatchlist reports whether names can select several streams, so that each line must name its own.
func isWatchlist(names []string) bool {
	return len(names) > 1 || protocol.IsWildcard(names[0])
}

func (c *subscribeCommand) newRequest(s *session) (request subscriber.WatchRequest, err error) {
	if request.Request, err = c.loadToken(s); err != nil {
		return request, err
	}
	request.Subjects, request.AfterSequence, request.StartAtLatest = c.Subject, subscriber.Sequence(c.After), c.Latest
	request.LiveBackup, request.UseWebSocket, request.Timeout = c.LiveBackup, c.WebSocket, s.Timeout
	if c.Since != "" {
		if request.Since, err = subscriber.ParseSince(c.Since, time.Now()); err != nil {
			return request, newUsageError("--since: %w", err)
		}
	}
	var named subscriber.Source // The names of one sponsor share a lookup on the ledger.
	for _, argument := range c.Streams {
		source := named
		if isName := !strings.HasPrefix(argument, "streamjury://"); isName && named.StreamName != "" && streamlist.NormalizeName(argument) == argument {
			source.StreamName = argument
		} else if source, err = c.resolveSource(s, argument); err != nil {
			return request, err
		} else if isName && c.Sponsor+c.SponsorKey != "" {
			named = source
		}
		request.Sources = append(request.Sources, source)
	}
	if err := request.Validate(); err != nil {
		return request, usageError{err}
	}
	return request, nil
}

func (c *subscribeCommand) resolveSource(s *session, argument string) (subscriber.Source, error) {
	if strings.HasPrefix(argument, "streamjury://") {
		source, err := subscriber.ParseSource(argument)
		if err != nil {
			err = usageError{err}
		}
		return source, err
	}
	if c.TokenFile != "" && c.Sponsor == "" && c.SponsorKey == "" {
		return subscriber.Source{}, newUsageError("stream name %q could belong to any sponsor, which would receive the token: give the stream's URL or --sponsor", argument)
	}
	return c.findSource(s, argument)
}

// findWildcardSource needs no stream, so that a watchlist can precede the first one.
func (f sponsorSelector) findWildcardSource(s *session, pattern string) (subscriber.Source, error) {
	sponsorID, err := f.findSponsorID(s)
	if err != nil {
		return subscriber.Source{}, err
	} else if sponsorID == 0 {
		return subscriber.Source{}, newUsageError("wildcard %q needs --sponsor or --sponsor-key", pattern)
	}
	sponsor, err := query(s, (*client.Client).GetSponsor, sponsorID)
	if err != nil {
		return subscriber.Source{}, err
	}
	services := sponsor.GetServices()
	return newSource(&apiv1.StreamRoute{
		Name: streamlist.NormalizeName(pattern), SponsorKey: sponsor.GetKey(), ServiceKey: services.GetServiceKey(), ServiceKeyEndorsement: services.GetEndorsement(),
		PreviousServiceKey: sponsor.GetPreviousServiceKey(), IssuerAddress: cmp.Or(services.GetIssuerAddresses()...), IssuerAddresses: services.GetIssuerAddresses(),
	})
}
