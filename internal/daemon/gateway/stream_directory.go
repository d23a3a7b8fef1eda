package gateway

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/text/unicode/norm"
	"golang.org/x/time/rate"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/client"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/publisher"
)

// listingInterval bounds the load that input for an unknown stream puts on the ledger.
const listingInterval = 200 * time.Millisecond

// streamStatus is what the ledger says about a name that the publisher does not know.
type streamStatus int

const (
	// streamAbsent is a name that the sponsor lacks, or that the gateway does not publish.
	streamAbsent streamStatus = iota
	// streamMoved is an open stream with another publisher key.
	streamMoved
	// streamOwned is an open stream with the gateway's key, whose route lags.
	streamOwned
)

// streamDirectory asks the ledger for the open streams of the sponsors that use the publisher key.
type streamDirectory struct {
	config   publisher.Config
	listings *rate.Limiter

	mutex sync.Mutex
	// sponsorIDs keeps a sponsor that has since moved its streams to another key.
	sponsorIDs map[uint32]bool
	statuses   map[string]streamStatus
	// listedAt is when the listing of statuses began.
	listedAt time.Time
}

func newStreamDirectory(config publisher.Config) *streamDirectory {
	return &streamDirectory{config: config, listings: rate.NewLimiter(rate.Every(listingInterval), 1), sponsorIDs: map[uint32]bool{}}
}

// findStatus answers from a listing that began after notBefore, so one listing serves all messages that have arrived by then.
func (d *streamDirectory) findStatus(ctx context.Context, name string, notBefore time.Time) (status streamStatus, _ error) {
	candidates := slices.DeleteFunc([]string{name, norm.NFC.String(name)}, func(candidate string) bool {
		return !protocol.MatchesAnyName(d.config.StreamNames, candidate)
	})
	if len(candidates) == 0 {
		return streamAbsent, nil
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if !d.listedAt.After(notBefore) {
		if err := d.listStreamsLocked(ctx); err != nil {
			return status, err
		}
	}
	for _, candidate := range candidates {
		status = max(status, d.statuses[candidate])
	}
	return status, nil
}

// findSponsors must precede a change of the key, which removes every trace of the sponsor.
func (d *streamDirectory) findSponsors(ctx context.Context) error {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.findSponsorsLocked(ctx)
}

func (d *streamDirectory) findSponsorsLocked(ctx context.Context) error {
	return d.visitOpenStreams(ctx, &apiv1.ListStreamsRequest{PublisherKey: d.config.Key.Public().Bytes()}, func(stream *apiv1.Stream) {
		d.sponsorIDs[stream.GetSponsorId()] = true
	})
}

func (d *streamDirectory) listStreamsLocked(ctx context.Context) error {
	if err := d.listings.Wait(ctx); err != nil {
		return err
	}
	startedAt, statuses, key := time.Now(), map[string]streamStatus{}, d.config.Key.Public().Bytes()
	if err := d.findSponsorsLocked(ctx); err != nil {
		return err
	}
	sponsorIDs := slices.Collect(maps.Keys(d.sponsorIDs))
	if len(sponsorIDs) == 0 { // The key may have been replaced before the start, so the stream can be any sponsor's.
		sponsorIDs = []uint32{0}
	}
	for _, sponsorID := range sponsorIDs {
		err := d.visitOpenStreams(ctx, &apiv1.ListStreamsRequest{SponsorId: sponsorID}, func(stream *apiv1.Stream) {
			name, status := stream.GetSettings().GetName(), streamMoved
			if slices.Equal(stream.GetSettings().GetPublisherKey(), key) {
				status = streamOwned
			}
			statuses[name] = max(statuses[name], status)
		})
		if err != nil {
			return err
		}
	}
	d.statuses, d.listedAt = statuses, startedAt
	return nil
}

func (d *streamDirectory) visitOpenStreams(ctx context.Context, request *apiv1.ListStreamsRequest, visit func(*apiv1.Stream)) error {
	request.Status = apiv1.StreamStatus_STREAM_STATUS_OPEN
	for page, err := range client.IteratePages(ctx, d.config.Ledger.ListStreams, request) {
		if err != nil {
			return err
		}
		for _, stream := range page.GetStreams() {
			visit(stream)
		}
	}
	return nil
}
