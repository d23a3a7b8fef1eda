// Package view keeps a local copy of the part of the ledger that one relay, sponsor or publisher needs.
//
// The copy follows what two ledger members both show, and it is saved to disk, so that a process that
// restarts while the whole ledger is down still knows its routes. A view may be late; it is never wrong, unless two members lie.
//
//	for snapshot := range ledgerView.Follow(ctx) {
//		changed, removed := snapshot.DiffRoutes(previous)
//		previous = snapshot
//	}
package view

import (
	"context"
	"errors"
	"iter"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/client"
	"github.com/streamjury/streamjury/internal/ledger/agreed"
	"github.com/streamjury/streamjury/internal/ledger/genesis"
	"github.com/streamjury/streamjury/internal/ledger/rpc"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/identity"
)

// Snapshot is the view at one point of the ledger's log.
type Snapshot = agreed.Snapshot

// Config configures a View.
type Config struct {
	// Client must have the relay's node key as its Key when Filter selects a relay.
	Client *client.Client
	Filter *apiv1.WatchFilter
	// CachePath names the file that keeps the view across restarts. Empty disables the cache.
	CachePath string
	// IsAvailable is asked before each keepalive of a relay; false withholds the keepalive. nil means always.
	IsAvailable func() bool
	// Now sets the network time until the ledger's is known. The default is time.Now.
	Now    func() time.Time
	Logger *slog.Logger
}

// NewRelayFilter selects a relay's record, streams, sponsors and cases. A view with this filter sends keepalives.
func NewRelayFilter(nodeKey identity.PublicKey) *apiv1.WatchFilter {
	return &apiv1.WatchFilter{Role: &apiv1.WatchFilter_RelayNodeKey{RelayNodeKey: nodeKey.Bytes()}}
}

// NewSponsorFilter selects the record and streams of the sponsor whose own key or service key is key.
func NewSponsorFilter(key identity.PublicKey) *apiv1.WatchFilter {
	return &apiv1.WatchFilter{Role: &apiv1.WatchFilter_SponsorKey{SponsorKey: key.Bytes()}}
}

// NewPublisherFilter selects the streams that key publishes, and their sponsors.
func NewPublisherFilter(key identity.PublicKey) *apiv1.WatchFilter {
	return &apiv1.WatchFilter{Role: &apiv1.WatchFilter_PublisherKey{PublisherKey: key.Bytes()}}
}

// View is safe for concurrent use.
type View struct {
	config   Config
	clock    *networkClock
	snapshot atomic.Pointer[Snapshot]
	// updateMutex serializes the writers of snapshot.
	updateMutex sync.Mutex
	// hasAdoptedMembers is true once the client has the members of an agreed state.
	hasAdoptedMembers bool
	streamList        atomic.Pointer[StreamList]
	// contactedAt is when the earlier update of the last agreement arrived; nil before the first.
	contactedAt atomic.Pointer[time.Time]
	// queriedRound is the sealed round that the last query of the ledger's time returned.
	queriedRound atomic.Uint64
	// cacheStale holds a token while the cache file lacks a change.
	cacheStale chan struct{}
}

// New returns a view that holds the content of config.CachePath. A missing or damaged cache gives an empty view.
func New(config Config) *View {
	if config.Logger == nil {
		config.Logger = slog.Default()
	}
	if config.Now == nil {
		config.Now = time.Now
	}
	roundLength := time.Duration(config.Client.Genesis().GetParameters().GetRoundMs()) * time.Millisecond
	view := &View{config: config, clock: newNetworkClock(config.Now(), roundLength), cacheStale: make(chan struct{}, 1)}
	view.snapshot.Store(agreed.NewSnapshot(config.Client.Genesis().GetParameters()))
	if err := view.loadCache(); err != nil {
		config.Logger.Warn("ignoring the ledger view cache", "path", config.CachePath, "error", err)
	}
	return view
}

// Run follows the ledger until ctx ends, and then returns nil. It returns an error only for an invalid filter or a
// closed client.
func (v *View) Run(ctx context.Context) error {
	var tasks sync.WaitGroup
	defer tasks.Wait()
	taskContext, cancel := context.WithCancel(ctx)
	defer cancel()
	if v.config.CachePath != "" {
		tasks.Go(func() { v.maintainCache(taskContext) })
	}
	if v.config.Filter.GetRelayNodeKey() != nil {
		tasks.Go(func() { v.sendKeepAlives(taskContext) })
	}
	var isQuerying atomic.Bool
	sources := &agreed.Agreement{Filter: v.config.Filter, Logger: v.config.Logger, GetSnapshot: v.GetSnapshot, OnAgreed: v.publishAgreed, OnClock: func(ledgerTime protocol.Timestamp) {
		if v.synchronizeClock(ledgerTime) && !isQuerying.Swap(true) {
			tasks.Go(func() {
				defer isQuerying.Store(false)
				v.queryLedgerTime(taskContext)
			})
		}
	}}
	err := v.config.Client.WatchPair(ctx, sources.OpenSource)
	if ctx.Err() != nil {
		return nil //nolint:nilerr // The end of ctx is the regular shutdown.
	}
	return err
}

// publishAgreed takes the states of two members that have the same records. The earlier one arrived at receivedAt.
func (v *View) publishAgreed(first, second *Snapshot, receivedAt time.Time) {
	v.updateMutex.Lock()
	defer v.updateMutex.Unlock()
	v.contactedAt.Store(&receivedAt)
	if len(first.Members) > 0 && (!v.hasAdoptedMembers || !slices.EqualFunc(first.Members, v.GetSnapshot().Members, (*apiv1.LedgerMember).EqualVT)) {
		if err := v.config.Client.SetMembers(first.Members); err != nil {
			v.config.Logger.Error("cannot use the ledger's members", "error", err)
		}
		v.hasAdoptedMembers = true
	}
	if v.publishUpdateLocked(v.GetSnapshot().NewUpdate(first, second, v.config.Filter)) {
		select {
		case v.cacheStale <- struct{}{}:
		default:
		}
	}
}

func (v *View) publishUpdate(update *apiv1.WatchUpdate) (recordsChanged bool) {
	v.updateMutex.Lock()
	defer v.updateMutex.Unlock()
	return v.publishUpdateLocked(update)
}

func (v *View) publishUpdateLocked(update *apiv1.WatchUpdate) (recordsChanged bool) {
	previous := v.GetSnapshot()
	next, recordsChanged := previous.ApplyUpdate(update)
	v.snapshot.Store(next)
	previous.MarkSuperseded()
	return recordsChanged
}

// GetSnapshot returns the latest snapshot, which is never nil.
func (v *View) GetSnapshot() *Snapshot { return v.snapshot.Load() }

// Follow yields the latest snapshot with a Version above 0 and then each newer one, until ctx ends. A slow consumer
// skips snapshots.
func (v *View) Follow(ctx context.Context) iter.Seq[*Snapshot] {
	return func(yield func(*Snapshot) bool) {
		for ctx.Err() == nil {
			snapshot := v.GetSnapshot()
			if snapshot.Version > 0 && !yield(snapshot) {
				return
			}
			select {
			case <-snapshot.Superseded():
			case <-ctx.Done():
			}
		}
	}
}

// WaitUntil returns the first snapshot that satisfies condition.
func (v *View) WaitUntil(ctx context.Context, condition func(*Snapshot) bool) (*Snapshot, error) {
	for snapshot := range v.Follow(ctx) {
		if condition(snapshot) {
			return snapshot, nil
		}
	}
	return nil, ctx.Err()
}

// WaitUntilReady returns the first snapshot that came from the ledger or the cache.
func (v *View) WaitUntilReady(ctx context.Context) (*Snapshot, error) {
	return v.WaitUntil(ctx, func(*Snapshot) bool { return true })
}

// IsConnected reports whether the watched members agree, and sent their latest heartbeats on time.
func (v *View) IsConnected() bool {
	contactedAt := v.contactedAt.Load()
	return contactedAt != nil && time.Since(*contactedAt) < 2*rpc.GetHeartbeatInterval(v.GetSnapshot().Parameters)
}

// sendKeepAlive ends its retries after two intervals. Nodes count each one even when they return an error, so a relay
// that has become unavailable must not go on.
func (v *View) sendKeepAlive(ctx context.Context, interval time.Duration) error {
	ctx, cancel := context.WithTimeout(ctx, 2*interval)
	context.AfterFunc(ctx, cancel) // Failed copies are repeated after the call has returned.
	return v.config.Client.KeepAlive(ctx)
}

func (v *View) sendKeepAlives(ctx context.Context) {
	joined, err := v.WaitUntil(ctx, func(snapshot *Snapshot) bool { return snapshot.Relay != nil })
	if err != nil {
		return
	}
	for {
		next := time.After(v.config.Client.DrawKeepAliveDelay())
		// A relay that lags refuses its new streams, which auditors excuse only while it is absent.
		var updated <-chan struct{}
		if snapshot := v.GetSnapshot(); v.proveLag(ctx, genesis.GetPresenceGrace(joined.Parameters)) {
			updated = snapshot.Superseded()
		} else if v.config.IsAvailable == nil || v.config.IsAvailable() {
			if err := v.sendKeepAlive(ctx, genesis.GetPresenceInterval(joined.Parameters)); errors.Is(err, client.ErrInvalidRequest) {
				v.config.Logger.Error("the ledger refused a keepalive; the relay is unpaid while absent", "error", err)
			}
		}
		select {
		case <-next:
		case <-updated:
		case <-ctx.Done():
			return
		}
	}
}
