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

	"github.com/streamjury/streamjury/internal/protocol"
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
	// arguments has the names and wildcards that have not ended, and isSubscribed the streams with an open subscription.
	arguments, isSubscribed map[string]bool
	hasStarted, hasPrinted  bool
	lastLoss                error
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
	return p.file.Save(p.watchlist.GetCursors())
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
		p.isSubscribed[name], p.hasStarted = true, true
		p.logger.Info("subscribed", "stream", name)
	case subscriber.EventGap:
		p.logger.Warn("gap in the stream", "stream", name, "error", event.Gap)
		p.lastLoss = fmt.Errorf("stream %q: %w", name, event.Gap)
	case subscriber.EventError:
		return p.handleFailure(event)
	}
	return nil
}

// handleFailure returns the error that ends the command: that of an argument that has never worked, or of the last one to end.
func (p *eventPrinter) handleFailure(event *subscriber.Event) error {
	name, err := event.StreamName, event.Err
	wasSubscribed, isClosed := p.isSubscribed[name], errors.Is(err, subscriber.ErrUnknownStream)
	isFinal := isClosed || errors.Is(err, subscriber.ErrDenied) || errors.Is(err, subscriber.ErrUntrusted)
	if delete(p.isSubscribed, name); p.arguments[name] {
		hasWorked := wasSubscribed || event.Cursor != 0 && len(p.arguments) > 1 || protocol.IsWildcard(name) && p.hasStarted
		if isFinal {
			delete(p.arguments, name)
		}
		if !hasWorked || len(p.arguments) == 0 {
			return err
		}
	}
	if isClosed && wasSubscribed {
		p.logger.Info("the stream is closed", "stream", name)
		return nil
	}
	if p.logger.Warn("cannot follow the stream", "stream", name, "error", err); isFinal {
		p.lastLoss = err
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
