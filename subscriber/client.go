// Package subscriber receives a stream's messages verified, in order and once each, whatever single relays do.
//
// A subscription stays connected to its primary relay. When that relay fails or omits messages, it adds a backup relay
// and takes the first valid copy. It contacts only the sponsor's ticket issuers and the stream's relays, never the ledger.
//
// Client.Subscribe follows one stream, and Client.Watch any number, by name or wildcard.
package subscriber

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"sync/atomic"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/streamjury/streamjury/internal/protocol/wire"
	"github.com/streamjury/streamjury/internal/stream/issuerclient"
	"github.com/streamjury/streamjury/internal/stream/subscribercore"
)

const (
	// verifierCacheSize bounds the streams for which later subscriptions share the signature checks of earlier ones.
	verifierCacheSize = 1 << 16
	defaultBufferSize = 256 << 20
)

// Config holds a Client's options. The zero value is valid.
type Config struct {
	// Dial opens every connection. The default is net.Dialer. It is asked for "udp" to reach an issuer, and may refuse that.
	Dial func(ctx context.Context, network, address string) (net.Conn, error)
	// Now has no effect: a subscription takes the time from the issuer, and advances it on the monotonic clock.
	Now func() time.Time
	// Logger receives a lasting change of Status as a warning, and faults of relays at debug level. The default discards them.
	Logger *slog.Logger
	// BufferSize bounds the bytes that wait for Next, over all subscriptions. Each may hold as much as remains free, within
	// 32 KiB and 4 MiB, and then leaves its backlog at the relay. The default is 256 MiB.
	BufferSize int64
	// MaxSubscriptions, unless 0, bounds the open subscriptions. A further one fails with ErrTooManyStreams.
	MaxSubscriptions int
}

// Client shares issuer connections and signature checks among subscriptions. It is safe for concurrent use.
type Client struct {
	config    Config
	issuers   *issuerclient.Pool
	verifiers *lru.Cache[streamKeys, *wire.SharedVerifier]
	dials     *dialGate
	// budget requires all subscriptions to measure time from createdAt.
	budget    subscribercore.RecoveryBudget
	createdAt time.Time
	// freeBytes is what the subscriptions leave of Config.BufferSize.
	freeBytes, subscriptionCount atomic.Int64
}

// NewClient returns a Client. It opens no connection.
func NewClient(config Config) *Client {
	if config.Logger == nil {
		config.Logger = slog.New(slog.DiscardHandler)
	}
	verifiers, _ := lru.New[streamKeys, *wire.SharedVerifier](verifierCacheSize) // It fails only for a size below 1.
	client := &Client{config: config, issuers: issuerclient.NewPool(config.Dial), verifiers: verifiers, dials: newDialGate(), createdAt: time.Now()}
	client.freeBytes.Store(cmp.Or(config.BufferSize, defaultBufferSize))
	return client
}

func (c *Client) getVerifier(granted *grant) *wire.SharedVerifier {
	stream, keys := granted.stream, granted.keys
	created := wire.NewSharedVerifier(wire.NewVerifier(stream.Network, stream.Scope, stream.ID, keys.publisher, granted.GetRoute().GetFormerPublishers()...))
	existing, _, _ := c.verifiers.PeekOrAdd(keys, created)
	return cmp.Or(existing, created)
}

// Request describes one subscription.
type Request struct {
	Source Source
	// Token is the sponsor's access token.
	Token string
	// RefreshToken, when set, replaces Token: it is called before each ticket request.
	RefreshToken func(ctx context.Context) (string, error)
	// Subjects, when set, selects the messages whose subject matches one of these patterns. A pattern has tokens separated
	// by dots; "*" matches any one token, and a last token ">" one or more. The whole stream is still received.
	Subjects []string
	// AfterSequence resumes after a message received earlier. With 0 the subscription starts at the next message.
	AfterSequence Sequence
	// StartAtLatest starts with the last values in their order: the stream's last message, and that of each retained subject.
	// The live messages follow them without a gap or a duplicate.
	StartAtLatest bool
	// Since starts with the first message that was published at or after this time. If relays may have evicted such a message,
	// a GapError with IsUncertain comes first. It is ignored if AfterSequence is a message.
	Since time.Time
	// LiveBackup receives the stream from two relays at all times, so that the failure of one causes no stall. It is off
	// by default because it doubles the traffic; turn it on where a stall of a second matters. See journal/primary-and-backup.md.
	LiveBackup bool
	// UseWebSocket connects to the relays' WebSocket endpoints, as a browser does.
	UseWebSocket bool
	// DisableReceipts withholds receipts and loss reports, which help the network find dropping relays.
	DisableReceipts bool

	// lastValues, unless zero, resumes among the last values. AfterSequence is then its After.
	lastValues lastValuesPosition
}

func (r Request) getToken(ctx context.Context) (token string, err error) {
	if r.RefreshToken == nil {
		return r.Token, nil
	}
	if token, err = r.RefreshToken(ctx); err != nil {
		return "", fmt.Errorf("refresh token: %w", err)
	}
	return token, nil
}

// getSince is zero once AfterSequence is a message.
func (r Request) getSince() time.Time {
	if isBeforeFirstRun(r.AfterSequence) {
		return r.Since
	}
	return time.Time{}
}

func (r Request) getMode() (subscribercore.Mode, error) {
	switch since := r.getSince(); {
	case r.StartAtLatest && (r.AfterSequence != 0 || !r.Since.IsZero()):
		return subscribercore.Mode{}, fmt.Errorf("StartAtLatest excludes AfterSequence, which is %d, and Since, which is %v", r.AfterSequence, r.Since)
	case r.StartAtLatest:
		return subscribercore.Mode{Start: subscribercore.StartLatest}, nil
	case !since.IsZero():
		return subscribercore.Mode{Start: subscribercore.StartAfter, After: Oldest, SinceMicros: since.UnixMicro()}, nil
	case r.AfterSequence != 0:
		return subscribercore.Mode{Start: subscribercore.StartAfter, After: r.AfterSequence}, nil
	}
	return subscribercore.Mode{Start: subscribercore.StartNew}, nil
}

func (r Request) parsePatterns() (patterns []wire.Pattern, err error) {
	patterns = make([]wire.Pattern, max(len(r.Subjects), 1)) // The zero Pattern matches every message.
	for index, text := range r.Subjects {
		if patterns[index], err = wire.ParsePattern(text); err != nil {
			return nil, err
		}
	}
	return patterns, nil
}

// Subscribe obtains a ticket for a fresh key and connects to a relay. It retries until ctx ends, except after a
// refusal that matches ErrDenied, ErrUnknownStream or ErrUntrusted. Every message published after it returns reaches
// Next, or is covered by a *GapError.
func (c *Client) Subscribe(ctx context.Context, request Request) (*Subscription, error) {
	return c.openSubscription(ctx, request, nil)
}

func (r Request) parse() (subscribercore.Mode, []wire.Pattern, error) {
	mode, modeErr := r.getMode()
	patterns, patternErr := r.parsePatterns()
	if err := errors.Join(modeErr, patternErr); err != nil {
		return mode, nil, fmt.Errorf("%w: %w", ErrInvalidRequest, err)
	}
	return mode, patterns, nil
}

// openSubscription calls notify, unless that is nil, whenever pollMessage may have a result.
func (c *Client) openSubscription(ctx context.Context, request Request, notify func()) (*Subscription, error) {
	mode, patterns, err := request.parse()
	if err != nil {
		return nil, err
	}
	if limit := int64(c.config.MaxSubscriptions); c.subscriptionCount.Add(1) > limit && limit > 0 {
		c.subscriptionCount.Add(-1)
		return nil, fmt.Errorf("%w: the client has its limit of %d subscriptions", ErrTooManyStreams, limit)
	}
	subscription := newSubscription(c, request, mode, patterns)
	if notify != nil {
		subscription.queue.notify, subscription.isWatched = notify, true
	}
	if err := subscription.start(ctx); err != nil {
		subscription.Close()
		return nil, fmt.Errorf("subscribe to %q: %w", request.Source.StreamName, err)
	}
	return subscription, nil
}

// Close releases the issuer connections. Close the subscriptions first.
func (c *Client) Close() { c.issuers.Close() }
