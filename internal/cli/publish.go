package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os/signal"
	"slices"
	"strings"
	"syscall"
	"time"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/cli/streamlist"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/wire"
	"github.com/streamjury/streamjury/publisher"
)

type latencyBudgetFlag struct {
	LatencyBudget time.Duration `env:"STREAMJURY_LATENCY_BUDGET" placeholder:"DURATION" help:"How long a message of a busy stream may wait for later ones, to share their writes, up to 100ms. The default is 10ms."`
}

type publishCommand struct {
	publisherKeyFlag
	latencyBudgetFlag
	dataDirectoryFlag
	Subject      string `xor:"subject" placeholder:"SUBJECT" help:"Subject of every message, such as eq.AAPL."`
	WithSubjects bool   `xor:"subject" help:"Each line is a subject, one space or tab, and the payload."`
	Retain       bool   `help:"Mark the subjects as retained: subscribe --latest gets the last message of each, however old. An empty payload removes one."`
	// MonitorAddress is no setting, because a sponsor's file may have the monitor_address of its daemon.
	MonitorAddress string   `placeholder:"HOST:PORT" help:"Address of /healthz, /readyz and /metrics. By default there is none."`
	Streams        []string `arg:"" name:"stream" sep:"none" help:"Name of a stream, or a wildcard such as scores/*. With several streams, each line begins with its stream's name and a tab or space."`

	progress    publishProgress
	routes      routeWaiter
	isPublished func(name string) bool
}

// Validate is called by kong.
func (c *publishCommand) Validate() error { return wire.ValidateSubject(c.Subject) }

// Help is called by kong.
func (c *publishCommand) Help() string {
	return `With --json, each line is an object such as {"stream": "quotes", "subject": "eq.AAPL", "payload": "189.50", "retain": true}, or with payload_base64. ` +
		"The command then prints each line's result once it is confirmed, and continues after a bad line."
}

// Run succeeds only when a majority of its stream's relays has confirmed every line that it read.
func (c *publishCommand) Run(s *session) error {
	if s.JSON && c.WithSubjects {
		return newUsageError("--with-subjects excludes --json, whose lines have the field subject")
	}
	signal.Ignore(syscall.SIGPIPE) // A closed log must not discard the lines that were read.
	// The bind precedes the takeover of the stream, which a mistyped address must not cause.
	listener, err := listenOn("monitor-address", c.MonitorAddress)
	if err != nil {
		return err
	}
	var health *publishMonitor
	if listener != nil {
		health = startPublishMonitor(s, listener)
		defer health.stop()
	}
	sender, err := c.openPublisher(s)
	if err != nil {
		return err
	}
	c.isPublished = func(name string) bool { _, err := sender.FindStream(name); return err == nil }
	if health != nil {
		health.trackProgress(&c.progress, strings.Join(c.Streams, ","), sender)
	}
	input := newLineReader(s.ctx, s.streams.Input, c.getMaxLineSize(s.JSON))
	if err := cmp.Or(c.publishInput(s, sender, input), sender.Close()); err != nil {
		return err
	}
	if input.pollLateInput() {
		return fmt.Errorf("input after line %d arrived during shutdown and was not published", input.lineCount)
	}
	return nil
}

func (c *publishCommand) publishInput(s *session, sender *publisher.Publisher, input *lineReader) (err error) {
	// --timeout bounds the wait for the first line to be accepted, and all waiting after a signal. In between,
	// backpressure may last as long as an outage, and the publisher logs it.
	ctx, cancel := context.WithCancelCause(context.WithoutCancel(s.ctx))
	defer cancel(nil)
	startTimeout := func() *time.Timer { return time.AfterFunc(s.Timeout, func() { cancel(context.DeadlineExceeded) }) }
	defer context.AfterFunc(s.ctx, func() { startTimeout() })()
	var failures lineFailures
	logger := s.newLogger()
	defer func() { err = cmp.Or(err, failures.getError()) }()
	parseLine, report := c.parseTextLine, func(result lineResult) error { return c.reportTextLine(&failures, logger, sender, result) }
	if s.JSON {
		results := startResultPrinter(ctx, s, sender)
		defer func() { err = cmp.Or(err, results.finish()) }()
		parseLine, report = c.parseJSONLine, results.addResult
		input.skipLongLine = func(err error) error { return report(lineResult{lineNumber: input.lineCount + 1, err: err}) }
	}
	for isFirst := true; ; {
		publishError := input.readLines(func(line []byte) error {
			message, err := parseLine(line)
			if message == nil && err == nil {
				return nil
			}
			result := lineResult{lineNumber: input.lineCount + 1, err: err}
			if err == nil {
				if isFirst {
					defer startTimeout().Stop()
				}
				result.streamName = message.streamName
				result.streamID, result.sequence, result.err = c.publishMessage(ctx, sender, message)
				isFirst = isFirst && result.err != nil
			}
			return report(result)
		})
		timeout := startTimeout()
		if err := errors.Join(publishError, sender.Flush(ctx)); !timeout.Stop() || err != nil || !input.pollLateInput() {
			if err != nil {
				cancel(err)
			}
			return err
		}
	}
}

// reportTextLine continues after the error of one stream while the command has, or may get, another.
func (c *publishCommand) reportTextLine(failures *lineFailures, logger *slog.Logger, sender *publisher.Publisher, result lineResult) error {
	isStreamError := errors.Is(result.err, publisher.ErrUnknownStream) || errors.Is(result.err, publisher.ErrSuperseded)
	if !isStreamError || !isWatchlist(c.Streams) || sender.IsSuperseded() ||
		!slices.ContainsFunc(c.Streams, func(name string) bool { return protocol.IsWildcard(name) || c.isPublished(name) }) {
		return result.err
	}
	failures.addError(result.lineNumber, result.err)
	logger.Error("a line is not published", "line", result.lineNumber, "stream", result.streamName, "error", result.err)
	return nil
}

func (c *publishCommand) publishMessage(ctx context.Context, sender *publisher.Publisher, message *inputMessage) (id publisher.StreamID, sequence publisher.Sequence, err error) {
	if id, err = c.findStream(ctx, sender, message.streamName); err != nil {
		return 0, 0, err
	}
	c.progress.recordRead()
	publish := sender.PublishWithSubject
	if message.isRetained {
		publish = sender.PublishRetained
	}
	switch sequence, err = publish(ctx, id, message.subject, message.payload); {
	case err == nil:
		c.progress.recordQueued(id, sequence)
		return id, sequence, nil
	case errors.Is(err, publisher.ErrPayloadTooLarge) || errors.Is(err, publisher.ErrInvalidSubject):
		err = usageError{err}
	}
	c.progress.recordRefusal()
	return id, 0, err
}

func (c *publishCommand) openPublisher(s *session) (*publisher.Publisher, error) {
	key, err := c.loadPublisherKey()
	if err != nil {
		return nil, err
	}
	ledger, err := s.connect()
	if err != nil {
		return nil, err
	}
	for index, name := range c.Streams {
		if protocol.IsWildcard(name) {
			c.Streams[index] = streamlist.NormalizeName(name)
		} else if c.Streams[index], err = c.resolveName(s, ledger, key, name); err != nil {
			return nil, err
		}
	}
	c.routes = routeWaiter{publisherKey: key.Public(), retryTimes: map[string]time.Time{}, findStream: func(ctx context.Context, name string) (*apiv1.Stream, error) {
		return findSponsorStream(ctx, ledger, key.Public(), name)
	}}
	config := publisher.Config{
		Ledger: ledger, Key: key, StreamNames: c.Streams, LatencyBudget: c.LatencyBudget, Logger: s.newLogger(),
		StateDirectory: c.getStateDirectory(ledger, key.Public(), strings.Join(slices.Sorted(slices.Values(c.Streams)), "\n")),
	}
	ctx, cancel := context.WithTimeout(s.ctx, s.Timeout)
	defer cancel()
	return publisher.Open(ctx, config)
}
