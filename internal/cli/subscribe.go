package cli

import (
	"bufio"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"log/slog"
	"os"
	"os/signal"
	"strings"
	"syscall"
	"time"
	"unicode/utf8"

	"github.com/streamjury/streamjury/internal/platform/inputfile"
	"github.com/streamjury/streamjury/subscriber"
)

// maxTokenFileSize exceeds any token that an issuer accepts.
const maxTokenFileSize = 64 << 10

type subscribeCommand struct {
	Stream       string   `arg:"" help:"streamjury:// URL from the sponsor, or a stream name to look up on the ledger."`
	TokenFile    string   `type:"path" env:"STREAMJURY_TOKEN_FILE" placeholder:"FILE" help:"File with the sponsor's token. It is read again for each new ticket."`
	Subject      []string `sep:"none" placeholder:"PATTERN" help:"Print only messages whose subject matches, such as eq.* or eq.>. May be repeated."`
	WithSubjects bool     `help:"Print each message's subject and a space before its payload."`
	Count        uint64   `placeholder:"COUNT" help:"Exit after this many messages."`
	After        uint64   `xor:"start" placeholder:"SEQUENCE" help:"Resume after this sequence number, as far as relays retain messages."`
	Latest       bool     `xor:"start" help:"Start with the latest message that relays retain."`
	LiveBackup   bool     `help:"Receive from two relays at all times: no failover to wait for when one fails, for twice the traffic."`
	WebSocket    bool     `name:"websocket" help:"Connect to the relays' WebSocket endpoints."`
	sponsorSelector
}

// messageLine is one line of --json output. A payload that is not UTF-8 is in base64.
type messageLine struct {
	Sequence subscriber.Sequence `json:"sequence"`
	// SequenceText is for readers whose numbers have 53 bits, such as JavaScript.
	SequenceText  subscriber.Sequence `json:"sequence_text,string"`
	PublishedAt   time.Time           `json:"published_at"`
	RelayID       subscriber.RelayID  `json:"relay_id"`
	Subject       string              `json:"subject,omitempty"`
	Payload       *string             `json:"payload,omitempty"`
	PayloadBase64 []byte              `json:"payload_base64,omitempty"`
}

// Run continues after messages that no relay retains, and reports them again through its exit code.
func (c *subscribeCommand) Run(s *session) error {
	request, err := c.newRequest(s)
	if err != nil {
		return err
	}
	// By default a write to a closed pipe ends the process, before it could release its ticket.
	brokenPipes := make(chan os.Signal, 1)
	signal.Notify(brokenPipes, syscall.SIGPIPE)
	defer signal.Stop(brokenPipes)

	logger := s.newLogger()
	receiver := subscriber.NewClient(subscriber.Config{Logger: logger})
	defer receiver.Close()
	ctx, cancel := context.WithTimeout(s.ctx, s.Timeout)
	defer cancel()
	subscription, err := receiver.Subscribe(ctx, request)
	if errors.Is(err, subscriber.ErrInvalidRequest) {
		return newUsageError("--subject: %w", err)
	} else if err != nil {
		return err
	}
	defer subscription.Close()
	logger.Info("subscribed", "stream", request.Source.StreamName)

	printer := messagePrinter{output: bufio.NewWriter(s.streams.Output), logger: logger, isJSON: s.JSON, hasSubjects: c.WithSubjects}
	err = cmp.Or(printer.printMessages(s.ctx, subscription, c.Count), printer.output.Flush())
	if errors.Is(err, syscall.EPIPE) {
		err = nil
	}
	if printer.lastGap != nil {
		return incompleteError{errors.Join(printer.lastGap, err)}
	}
	return err
}

func (c *subscribeCommand) newRequest(s *session) (request subscriber.Request, err error) {
	request = subscriber.Request{
		Subjects: c.Subject, AfterSequence: subscriber.Sequence(c.After), StartAtLatest: c.Latest, LiveBackup: c.LiveBackup, UseWebSocket: c.WebSocket,
	}
	if c.TokenFile != "" {
		if request.Token, err = readTokenFile(c.TokenFile); err != nil {
			return request, newUsageError("--token-file: %w", err)
		}
		// A pipe can be read only once.
		if info, err := os.Stat(c.TokenFile); err == nil && info.Mode().IsRegular() {
			request.RefreshToken = followTokenFile(c.TokenFile, request.Token, s.newLogger)
		}
	}
	if !strings.HasPrefix(c.Stream, "streamjury://") {
		if c.TokenFile != "" && c.Sponsor == "" && c.SponsorKey == "" {
			return request, newUsageError("stream name %q could belong to any sponsor, which would receive the token: "+
				"give the stream's URL or --sponsor", c.Stream)
		}
		request.Source, err = c.findSource(s, c.Stream)
	} else if request.Source, err = subscriber.ParseSource(c.Stream); err != nil {
		err = usageError{err}
	}
	return request, err
}

// followTokenFile returns the last token while path is unreadable, so that the subscription is renewed, and ends with that token.
func followTokenFile(path, lastToken string, newLogger func() *slog.Logger) func(context.Context) (string, error) {
	return func(context.Context) (string, error) {
		if token, err := readTokenFile(path); err == nil {
			lastToken = cmp.Or(token, lastToken) // A shell's redirection empties the file before it writes the next token.
		} else {
			newLogger().Warn("cannot read --token-file; the last token applies until it expires", "error", err)
		}
		return lastToken, nil
	}
}

func readTokenFile(path string) (string, error) {
	token, err := inputfile.Read(path, maxTokenFileSize)
	return strings.TrimSpace(string(token)), err
}

type messagePrinter struct {
	output              *bufio.Writer
	logger              *slog.Logger
	isJSON, hasSubjects bool
	lastGap             error
}

// printMessages prints count messages or, with count 0, all until ctx ends. It flushes whenever it has to wait.
func (p *messagePrinter) printMessages(ctx context.Context, subscription *subscriber.Subscription, count uint64) error {
	nonBlocking, cancel := context.WithCancel(ctx)
	cancel()
	for printedCount := uint64(0); (count == 0 || printedCount < count) && ctx.Err() == nil; {
		message, err := subscription.Next(nonBlocking)
		if errors.Is(err, context.Canceled) {
			if err = p.output.Flush(); err == nil {
				message, err = subscription.Next(ctx)
			}
		}
		switch {
		case err == nil:
			printedCount++
			if err := p.printMessage(message); err != nil {
				return err
			}
		case errors.As(err, new(*subscriber.GapError)):
			p.logger.Warn("gap in the stream", "error", err)
			p.lastGap = err
		case !errors.Is(err, ctx.Err()):
			return err
		}
	}
	return nil
}

func (p *messagePrinter) printMessage(message subscriber.Message) error {
	if !p.isJSON {
		// A bufio.Writer returns its first error from every later write.
		if p.hasSubjects {
			_, _ = p.output.WriteString(message.Subject + " ")
		}
		_, _ = p.output.Write(message.Payload)
		return p.output.WriteByte('\n')
	}
	line := messageLine{
		Sequence: message.Sequence, SequenceText: message.Sequence, PublishedAt: message.PublishedAt.UTC(), RelayID: message.Relay, Subject: message.Subject,
	}
	if utf8.Valid(message.Payload) {
		line.Payload = new(string(message.Payload))
	} else {
		line.PayloadBase64 = message.Payload
	}
	return json.NewEncoder(p.output).Encode(line)
}
