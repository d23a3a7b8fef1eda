package publisher

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/client"
	"github.com/streamjury/streamjury/internal/platform/retry"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/runlog"
	"github.com/streamjury/streamjury/internal/protocol/transaction"
	"github.com/streamjury/streamjury/internal/stream/publishercore"
)

// maxRunExchanges bounds the batches of streams that wait for the ledger at once.
const maxRunExchanges = 4

// registrar collects the streams that need the ledger, so that they share transactions and queries.
type registrar struct {
	// wake holds a token while due has a stream.
	wake  chan struct{}
	mutex sync.Mutex
	due   map[*stream]struct{}
}

func (r *registrar) addStreams(streams ...*stream) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.due == nil {
		r.due = map[*stream]struct{}{}
	}
	for _, added := range streams {
		r.due[added] = struct{}{}
	}
	select {
	case r.wake <- struct{}{}:
	default:
	}
}

// takeStreams returns the due streams by ascending ID. Of two with one ID, as after a restore, one stays due.
func (r *registrar) takeStreams() []*stream {
	r.mutex.Lock()
	streams := slices.SortedFunc(maps.Keys(r.due), func(left, right *stream) int { return cmp.Compare(left.id, right.id) })
	r.due = nil
	r.mutex.Unlock()
	return slices.CompactFunc(streams, func(next, previous *stream) bool {
		if next.id == previous.id {
			r.addStreams(next)
		}
		return next.id == previous.id
	})
}

// maintainRuns registers and ends the streams' runs, and renews their leases.
func (p *Publisher) maintainRuns() {
	renewal := time.NewTicker(publishercore.RenewalInterval)
	defer renewal.Stop()
	for {
		select {
		case <-p.lifetime.Done():
			return
		case <-renewal.C:
			p.registrar.addStreams(p.listStreams()...)
			continue
		case <-p.registrar.wake:
		}
		streams := p.registrar.takeStreams()
		if err := p.exchangeAllRuns(streams); err != nil {
			p.config.Logger.Debug("cannot update the streams' runs; retrying", "error", err)
			_ = retry.Sleep(p.lifetime, minRetryDelay) // The loop ends with lifetime.
		}
	}
}

// exchangeAllRuns fails the remaining batches with the first, so that an outage costs one timeout.
func (p *Publisher) exchangeAllRuns(streams []*stream) error {
	ctx, cancel := context.WithCancel(p.lifetime)
	defer cancel()
	pacer := newExchangePacer(streams, cancel)
	defer pacer.idleTimer.Stop()
	exchanges, ctx := errgroup.WithContext(ctx)
	for range maxRunExchanges {
		exchanges.Go(func() error {
			for batch := pacer.takeBatch(); len(batch) > 0; batch = pacer.takeBatch() {
				if err := p.exchangeRuns(ctx, pacer, batch); err != nil {
					batch = append(batch, pacer.takeRemaining()...)
					for _, failed := range batch {
						failed.applyEvent(failed.core.HandleLedgerFailure)
					}
					p.registrar.addStreams(batch...)
					return err
				}
			}
			return nil
		})
	}
	return exchanges.Wait()
}

func (p *Publisher) exchangeRuns(ctx context.Context, pacer *exchangePacer, streams []*stream) error {
	updates, request := new(apiv1.UpdateRuns), new(apiv1.GetRunLogsRequest)
	for _, due := range streams {
		request.StreamIds = append(request.StreamIds, uint32(due.id))
		due.applyEvent(func(time.Time) {
			if update := due.core.GetRunUpdate(); update != nil {
				updates.Updates = append(updates.Updates, update)
			}
		})
	}
	submittedAt := time.Now()
	if len(updates.Updates) > 0 {
		if err := p.submitRunUpdates(ctx, updates); err != nil {
			return err
		}
		pacer.recordProgress()
	}
	sentAt := time.Now()
	response, err := p.config.Ledger.GetRunLogs(ctx, request)
	if err != nil {
		return err
	} else if len(response.GetStreams()) != len(streams) {
		return fmt.Errorf("the ledger has returned %d run logs, expected %d", len(response.GetStreams()), len(streams))
	}
	pacer.recordExchange(len(streams), max(sentAt.Sub(submittedAt), time.Since(sentAt)))
	for index, runs := range response.Streams {
		read := publishercore.LedgerRead{SentAt: sentAt, Time: protocol.Timestamp(response.GetTimeMs()), MaxOffline: runlog.DefaultMaxOffline}
		if runs.GetName() == streams[index].name {
			read.Log, read.MaxOffline = runs.GetLog(), time.Duration(runs.GetMaxOfflineMs())*time.Millisecond
			read.IsPublisher = bytes.Equal(runs.GetPublisherKey(), p.config.Key.Public().Bytes())
		}
		streams[index].applyEvent(func(now time.Time) { streams[index].core.HandleRunLog(now, read) })
	}
	return nil
}

// submitRunUpdates returns nil for a rejection, whose cause the next read shows.
func (p *Publisher) submitRunUpdates(ctx context.Context, updates *apiv1.UpdateRuns) error {
	err := p.submitAction(ctx, updates)
	if _, isRejection := errors.AsType[*client.RejectionError](err); isRejection {
		p.config.Logger.Debug("the ledger has rejected an update of the streams' runs", "error", err)
		return nil
	}
	return err
}

// submitAction dates the transaction by the network's time, because this host's clock may be wrong.
func (p *Publisher) submitAction(ctx context.Context, action transaction.Action) error {
	body := transaction.NewBody(action)
	body.ExpiresAtMs = p.getNetworkTime().Add(transaction.DefaultLifetime).UnixMilli()
	_, err := p.config.Ledger.Submit(ctx, p.config.Key, body)
	return err
}
