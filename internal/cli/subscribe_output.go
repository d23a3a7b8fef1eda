package cli

import (
	"bufio"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"time"
	"unicode/utf8"

	"github.com/streamjury/streamjury/subscriber"
)

// cursorInterval bounds the messages that are printed again after a crash.
const cursorInterval = time.Second

// messageLine is one line of --json output. A payload that is not UTF-8 is in base64.
type messageLine struct {
	Stream   string              `json:"stream"`
	Sequence subscriber.Sequence `json:"sequence"`
	// SequenceText is for readers whose numbers have 53 bits, such as JavaScript.
	SequenceText  subscriber.Sequence `json:"sequence_text,string"`
	PublishedAt   time.Time           `json:"published_at"`
	RelayID       subscriber.RelayID  `json:"relay_id"`
	Subject       string              `json:"subject,omitempty"`
	Payload       *string             `json:"payload,omitempty"`
	PayloadBase64 []byte              `json:"payload_base64,omitempty"`
	IsLastValue   bool                `json:"is_last_value,omitempty"`
}

type eventPrinter struct {
	watchlist *subscriber.Watchlist
	// file is nil without --cursor-file.
	file                          *subscriber.CursorFile
	output                        *bufio.Writer
	logger                        *slog.Logger
	isJSON, hasNames, hasSubjects bool
	progress                      *watchProgress
	hasPrinted                    bool
	lastGap                       error
}

// printEvents prints count messages or, with count 0, all until ctx ends. It flushes whenever it has to wait.
func (p *eventPrinter) printEvents(ctx context.Context, count uint64) (err error) {
	for remainingCount := cmp.Or(count, math.MaxUint64); remainingCount > 0 && ctx.Err() == nil && err == nil; {
		interval, cancel := context.WithTimeout(ctx, cursorInterval)
		err = p.printInterval(interval, &remainingCount)
		cancel()
		err = cmp.Or(p.saveCursors(), err)
	}
	return err
}

func (p *eventPrinter) printInterval(ctx context.Context, remainingCount *uint64) error {
	nonBlocking, cancel := context.WithCancel(ctx)
	cancel()
	for *remainingCount > 0 && ctx.Err() == nil {
		event, err := p.watchlist.Next(nonBlocking)
		if err != nil {
			if err := p.output.Flush(); err != nil {
				return err
			} else if event, err = p.watchlist.Next(ctx); err != nil {
				continue
			}
		}
		if err := p.handleEvent(&event); err != nil {
			return err
		} else if event.Kind == subscriber.EventMessage {
			*remainingCount--
		}
	}
	return nil
}

// saveCursors writes the messages before the cursors that follow them.
func (p *eventPrinter) saveCursors() error {
	if err := p.output.Flush(); err != nil || p.file == nil {
		return err
	}
	return p.file.SaveWatchlist(p.watchlist)
}

func (p *eventPrinter) handleEvent(event *subscriber.Event) error {
	switch name := event.StreamName; event.Kind {
	case subscriber.EventMessage:
		p.hasPrinted = true
		return p.printMessage(event)
	case subscriber.EventLive:
		if !p.hasPrinted && !p.hasNames {
			p.logger.Warn("the relays have no last value that matches, so the first output is a new message; publish --retain keeps that of a subject", "stream", name)
		}
	case subscriber.EventSubscribed:
		p.progress.recordSubscription(name)
		p.logger.Info("subscribed", "stream", name)
	case subscriber.EventGap:
		p.logger.Warn("gap in the stream", "stream", name, "error", event.Gap)
		p.lastGap = fmt.Errorf("stream %q: %w", name, event.Gap)
	case subscriber.EventError:
		return p.handleFailure(event)
	}
	return nil
}

// handleFailure returns the error that ends the command.
func (p *eventPrinter) handleFailure(event *subscriber.Event) error {
	wasSubscribed := p.progress.isSubscribed[event.StreamName]
	if err := p.progress.recordFailure(event); err != nil {
		return err
	}
	if wasSubscribed && errors.Is(event.Err, subscriber.ErrUnknownStream) {
		p.logger.Info("the stream is closed", "stream", event.StreamName)
	} else {
		p.logger.Warn("cannot follow the stream", "stream", event.StreamName, "error", event.Err)
	}
	return nil
}

func (p *eventPrinter) printMessage(event *subscriber.Event) error {
	if !p.isJSON {
		// A bufio.Writer returns its first error from every later write.
		if p.hasNames {
			_, _ = p.output.WriteString(event.StreamName + "\t")
		}
		if p.hasSubjects {
			_, _ = p.output.WriteString(event.Subject + " ")
		}
		_, _ = p.output.Write(event.Payload)
		return p.output.WriteByte('\n')
	}
	line := messageLine{
		Stream: event.StreamName, Sequence: event.Sequence, SequenceText: event.Sequence, PublishedAt: event.PublishedAt.UTC(), RelayID: event.Relay, Subject: event.Subject,
		IsLastValue: event.IsLastValue,
	}
	if utf8.Valid(event.Payload) {
		line.Payload = new(string(event.Payload))
	} else {
		line.PayloadBase64 = event.Payload
	}
	return json.NewEncoder(p.output).Encode(line)
}
