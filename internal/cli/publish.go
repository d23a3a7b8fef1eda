package cli

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"os/signal"
	"syscall"
	"time"

	"github.com/streamjury/streamjury/internal/protocol/wire"
	"github.com/streamjury/streamjury/publisher"
)

type publishCommand struct {
	publisherKeyFlag
	dataDirectoryFlag
	Subject      string `xor:"subject" placeholder:"SUBJECT" help:"Subject of every message, such as eq.AAPL."`
	WithSubjects bool   `xor:"subject" help:"Each line is a subject, one space or tab, and the payload."`
	// MonitorAddress is no setting, because a sponsor's file may have the monitor_address of its daemon.
	MonitorAddress string `placeholder:"HOST:PORT" help:"Address of /healthz, /readyz and /metrics. By default there is none."`
	Stream         string `arg:"" help:"Name of the stream."`

	progress publishProgress
}

// Validate is called by kong.
func (c *publishCommand) Validate() error { return wire.ValidateSubject(c.Subject) }

// Run succeeds only when a majority of the stream's relays has confirmed every line that it read.
func (c *publishCommand) Run(s *session) error {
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
	if health != nil {
		health.trackProgress(&c.progress, c.Stream, sender.Flush)
	}
	maxLineSize := publisher.MaxPayloadSize
	if c.WithSubjects {
		maxLineSize += wire.MaxSubjectSize + len(" ")
	}
	input := newLineReader(s.ctx, s.streams.Input, maxLineSize)
	if err := cmp.Or(c.publishInput(s, sender, input), sender.Close()); err != nil {
		return err
	}
	if input.pollLateInput() {
		return fmt.Errorf("input after line %d arrived during shutdown and was not published", input.lineCount)
	}
	return nil
}

func (c *publishCommand) publishInput(s *session, sender *publisher.Publisher, input *lineReader) error {
	streamID, err := sender.FindStream(c.Stream)
	if err != nil {
		return err
	}
	// --timeout bounds the wait for the first line to be accepted, and all waiting after a signal. In between,
	// backpressure may last as long as an outage, and the publisher logs it.
	ctx, cancel := context.WithCancelCause(context.WithoutCancel(s.ctx))
	defer cancel(nil)
	startTimeout := func() *time.Timer { return time.AfterFunc(s.Timeout, func() { cancel(context.DeadlineExceeded) }) }
	defer context.AfterFunc(s.ctx, func() { startTimeout() })()
	for {
		publishError := input.readLines(func(line []byte) error {
			if input.lineCount == 0 {
				defer startTimeout().Stop()
			}
			subject, payload := c.splitLine(line)
			c.progress.recordRead()
			_, err := sender.PublishWithSubject(ctx, streamID, subject, payload)
			if err == nil {
				c.progress.recordQueued()
			} else if errors.Is(err, publisher.ErrPayloadTooLarge) || errors.Is(err, publisher.ErrInvalidSubject) {
				return usageError{err}
			}
			return err
		})
		timeout := startTimeout()
		if err := errors.Join(publishError, sender.Flush(ctx)); !timeout.Stop() || err != nil || !input.pollLateInput() {
			return err
		}
	}
}

func (c *publishCommand) splitLine(line []byte) (subject string, payload []byte) {
	if !c.WithSubjects {
		return c.Subject, line
	}
	if index := bytes.IndexAny(line, " \t"); index >= 0 {
		return string(line[:index]), line[index+1:]
	}
	return string(line), nil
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
	if c.Stream, err = c.resolveName(s, ledger, key); err != nil {
		return nil, err
	}
	config := publisher.Config{
		Ledger: ledger, Key: key, StreamNames: []string{c.Stream}, Logger: s.newLogger(),
		StateDirectory: c.getStateDirectory(ledger, key.Public(), c.Stream),
	}
	ctx, cancel := context.WithTimeout(s.ctx, s.Timeout)
	defer cancel()
	return publisher.Open(ctx, config)
}
