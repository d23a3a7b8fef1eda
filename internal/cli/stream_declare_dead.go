package cli

import (
	"slices"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/client"
	"github.com/streamjury/streamjury/internal/cli/output"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/runlog"
)

type streamDeclareDeadCommand struct {
	ownStreamsSelector
	Latest bool `help:"Include the latest publisher, because no standby has taken over yet."`
}

func (c *streamDeclareDeadCommand) Run(s *session) error {
	key, err := c.loadSponsorKey()
	if err != nil {
		return err
	}
	streamIDs, _, err := c.findStreamIDs(s, key.Public(), false)
	if err != nil {
		return err
	}
	var updates []*apiv1.RunUpdate
	runCount := 0
	for batch := range slices.Chunk(streamIDs, runlog.MaxBatchSize) {
		response, err := query(s, (*client.Client).GetRunLogs, &apiv1.GetRunLogsRequest{StreamIds: batch})
		if err != nil {
			return err
		}
		for index, streamID := range batch[:min(len(batch), len(response.GetStreams()))] {
			if runs := c.listDeadRuns(response.Streams[index].GetLog(), protocol.Timestamp(response.GetTimeMs())); len(runs) > 0 {
				updates = append(updates, &apiv1.RunUpdate{StreamId: streamID, StoppedThroughGeneration: runs[len(runs)-1].GetGeneration()})
				runCount += len(runs)
			}
		}
	}
	submitBatch := func(batch []*apiv1.RunUpdate) ([]uint64, error) {
		return s.submit(key, &apiv1.UpdateRuns{Updates: batch})
	}
	if err := submitBatches(s, updates, "changed", submitBatch); err != nil {
		return err
	}
	return s.printRecord(output.NewRecord("dead_run_count", runCount))
}

func (c *streamDeclareDeadCommand) listDeadRuns(log *apiv1.RunLog, now protocol.Timestamp) []*apiv1.Run {
	last := runlog.GetLastRun(log)
	return slices.DeleteFunc(log.GetRuns(), func(run *apiv1.Run) bool { return run == last && !c.Latest || !runlog.MayConfirm(run, now) })
}
