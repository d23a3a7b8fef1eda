package relay

import (
	"context"
	"slices"
	"time"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/platform/retry"
	"github.com/streamjury/streamjury/internal/protocol/runlog"
	"github.com/streamjury/streamjury/internal/protocol/wire"
)

const (
	// firstEndTimeout is how long a stream without a publisher refuses new subscriptions while the ledger has not answered.
	firstEndTimeout = time.Second
	maxEndTimeout   = 30 * time.Second
)

func (st *stream) lacksPublisher() bool { return st.readView(maxSequence, maxSequence).isStalled }

// requestRecordedEnds takes the streams that have just been assigned.
func (s *Server) requestRecordedEnds(streams []*stream) {
	if s.config.GetRunLogs == nil {
		return
	}
	for _, st := range streams {
		st.awaitsRecordedEnd.Store(true)
	}
	for batch := range slices.Chunk(streams, runlog.MaxBatchSize) {
		s.startWorker(func() { s.loadRecordedEnds(batch) })
	}
}

// loadRecordedEnds queries the ledger until that succeeds or each stream has a publisher.
func (s *Server) loadRecordedEnds(streams []*stream) {
	for attempt := 0; len(streams) > 0 && s.ctx.Err() == nil; attempt++ {
		ctx, cancel := context.WithTimeout(s.ctx, retry.GetDelay(attempt, firstEndTimeout, maxEndTimeout))
		err := s.readRecordedEnds(ctx, streams)
		for _, st := range streams {
			st.awaitsRecordedEnd.Store(false)
		}
		if err == nil {
			cancel()
			return
		}
		<-ctx.Done()
		cancel()
		streams = slices.DeleteFunc(streams, func(st *stream) bool { return st.isRemoved.Load() || !st.lacksPublisher() })
	}
}

func (s *Server) readRecordedEnds(ctx context.Context, streams []*stream) error {
	request := new(apiv1.GetRunLogsRequest)
	for _, st := range streams {
		request.StreamIds = append(request.StreamIds, uint32(st.id))
	}
	response, err := s.config.GetRunLogs(ctx, request)
	for index, runs := range response.GetStreams()[:min(len(response.GetStreams()), len(streams))] {
		st, proof := streams[index], runlog.GetEndProof(runs.GetLog())
		st.mutex.Lock()
		st.log.RecordedEnd, st.hasNoRun = proof, len(runs.GetLog().GetRuns()) == 0
		st.lastRunID = wire.RunID(runlog.GetLastRun(runs.GetLog()).GetId())
		st.mutex.Unlock()
	}
	return err
}
