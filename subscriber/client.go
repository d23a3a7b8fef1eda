// Package subscriber receives a stream's messages verified, in order and once each, whatever single relays do.
//
// A subscription repairs gaps from other relays and leaves a relay that fails, stalls or keeps dropping.
// It contacts only the sponsor's ticket issuer and the stream's relays, never the ledger.
package subscriber

import (
	"context"
	"log/slog"
	"net"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/streamjury/streamjury/internal/identity"
	"github.com/streamjury/streamjury/internal/issuerclient"
)

// Config holds a Client's options. The zero value is valid.
type Config struct {
	// Dial opens every connection. The default is net.Dialer.
	Dial func(ctx context.Context, network, address string) (net.Conn, error)
	// Now dates receipts. The default is time.Now.
	Now func() time.Time
	// Logger receives failovers and repairs at debug level. The default discards them.
	Logger *slog.Logger
}

// Client shares issuer connections and signature checks among subscriptions. It is safe for concurrent use.
type Client struct {
	config        Config
	issuers       *issuerclient.Pool
	signatures    *signatureCache
	dials         *dialGate
	runEnds       *runEndCache
	latenessTests *semaphore.Weighted
	// The allowances are separate, so that an outage cannot suppress the reports about a late relay.
	outageReports, latenessReports reportAllowance
}

// NewClient returns a Client. It opens no connection.
func NewClient(config Config) *Client {
	if config.Now == nil {
		config.Now = time.Now
	}
	if config.Logger == nil {
		config.Logger = slog.New(slog.DiscardHandler)
	}
	return &Client{
		config: config, issuers: issuerclient.NewPool(config.Dial), signatures: newSignatureCache(),
		dials: newDialGate(), runEnds: newRunEndCache(), latenessTests: semaphore.NewWeighted(maxLatenessTests),
		outageReports: newReportAllowance(), latenessReports: newReportAllowance(),
	}
}

// Request describes one subscription.
type Request struct {
	Source Source
	// Token is the sponsor's access token.
	Token string
	// RefreshToken, when set, replaces Token: it is called before each ticket request.
	RefreshToken func(ctx context.Context) (string, error)
	// AfterSequence resumes after a message received earlier. With 0 the subscription starts at the next message.
	AfterSequence Sequence
	// DisableReceipts withholds receipts and loss reports, which help the network find dropping relays.
	DisableReceipts bool
}

// Subscribe obtains a ticket for a fresh key and connects to a relay. It retries until ctx ends, except after a
// refusal that matches ErrDenied or ErrUnknownStream. Every message published after it returns reaches Next,
// or is covered by a *GapError.
func (c *Client) Subscribe(ctx context.Context, request Request) (*Subscription, error) {
	key := identity.GenerateKey()
	keeper, err := startGrantKeeper(ctx, c.issuers, key, request)
	if err != nil {
		return nil, err
	}
	subscription := newSubscription(c, key, keeper, request)
	if err := subscription.connect(ctx, request.AfterSequence == 0); err != nil {
		subscription.Close()
		return nil, err
	}
	return subscription, nil
}

// Close releases the issuer connections. Close the subscriptions first.
func (c *Client) Close() { c.issuers.Close() }
