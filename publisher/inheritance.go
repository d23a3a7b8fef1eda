package publisher

import (
	"context"
	"errors"
	"time"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol/wire"
	"github.com/streamjury/streamjury/internal/stream/publishercore"
	"github.com/streamjury/streamjury/internal/stream/relayclient"
)

const maxFetchingStreams = 32

var errFetchEnded = errors.New("the relay has sent what it retains of the range")

// fetchValues executes one Actions.NeedsLastValues.
func (s *stream) fetchValues() {
	p := s.publisher
	if p.fetchSlots.Acquire(p.lifetime, 1) != nil {
		return
	}
	defer p.fetchSlots.Release(1)
	var fetch publishercore.Fetch
	var isNeeded bool
	var source *link
	s.applyEvent(func(now time.Time) {
		fetch, isNeeded = s.core.StartFetch(now)
		source = s.links[fetch.Relay]
	})
	if !isNeeded {
		return
	}
	ctx, cancel := context.WithTimeout(p.lifetime, fetch.Timeout)
	defer cancel()
	var end *apiv1.RepairEnd
	request := wire.EncodeControl(wire.TypeFetch, &apiv1.Fetch{StreamId: uint32(s.id), AfterSequence: uint64(fetch.After), UntilSequence: uint64(fetch.Until)})
	err := relayclient.ExchangeFrames(ctx, p.config.Dial, p.certificate, source.endpoint, request, func(answer wire.Frame) error {
		if answer.Type() == wire.TypeRepairEnd {
			end = new(apiv1.RepairEnd)
			return errors.Join(errFetchEnded, answer.DecodeControl(end))
		}
		_, frame, err := relayclient.DecodeRepairData(answer)
		if err == nil {
			s.applyEvent(func(now time.Time) { err = s.core.HandleFetchedBatch(now, frame) })
		}
		return err
	})
	if end == nil {
		p.config.Logger.Debug("a fetch of last values is incomplete", "stream", s.name, "relay", fetch.Relay, "error", err)
	}
	s.applyEvent(func(now time.Time) { s.core.EndFetch(now, end) })
}
