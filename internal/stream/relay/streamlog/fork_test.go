package streamlog_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/streamjury/streamjury/internal/protocol/identity"
	"github.com/streamjury/streamjury/internal/protocol/wire"
	"github.com/streamjury/streamjury/internal/protocol/wire/wiretest"
	"github.com/streamjury/streamjury/internal/stream/relay/streamlog"
)

// drawForkedFrames returns the frames of runs that may share a generation, and continue from any message of an earlier one.
func drawForkedFrames(t *rapid.T) (frames []signedFrame) {
	stream, positions := wiretest.Stream{Key: identity.NewKeyFromSeed([32]byte{1})}, []wire.Position{{}}
	for index := range rapid.IntRange(1, 5).Draw(t, "runCount") {
		generation := wire.MinGeneration + wire.Generation(rapid.IntRange(0, 3).Draw(t, "generation"))
		earlier := slices.DeleteFunc(slices.Clone(positions), func(position wire.Position) bool { return wire.GetGeneration(position.Sequence) >= generation })
		run := stream.StartRun(wire.Run{Generation: generation, ID: wire.RunID(index + 1)}, rapid.SampledFrom(earlier).Draw(t, "previous"), true)
		frames = append(frames, decodeFrame(t, run.SignHeartbeat(time.Unix(1, 0))))
		for range rapid.IntRange(0, 3).Draw(t, "batchCount") {
			batch := decodeFrame(t, run.SignMessages(time.Unix(1, 0), make([]wire.Message, rapid.IntRange(1, 2).Draw(t, "messageCount"))...))
			frames, positions = append(frames, batch, decodeFrame(t, run.SignHeartbeat(time.Unix(1, 0)))), slices.Insert(positions, 0, batch.GetHead())
		}
	}
	return frames
}

func TestLogHasEveryPredecessorAboveItsGapAndFork(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		frames := drawForkedFrames(t)
		for range 50 {
			var log streamlog.Log
			previousByHead := map[wire.Position]wire.Position{}
			for _, frame := range rapid.Permutation(frames).Draw(t, "order") {
				if outcome := log.Append(frame.Header, frame.frame, 0); outcome <= streamlog.Filled && frame.Type == wire.TypeBatch {
					previousByHead[frame.GetHead()] = frame.Previous
				}
				latest, err := log.ProveHead().DecodeHeader()
				require.NoError(t, err)
				for position := latest.GetHead(); position.Sequence > max(log.GetGapEnd(), log.GetForkEnd()); position = previousByHead[position] {
					require.Contains(t, previousByHead, position)
				}
			}
		}
	})
}

func TestRunsOfOneChainAreNoForkUntilTheyAreForgotten(t *testing.T) {
	var log streamlog.Log
	var batches []signedFrame
	for run := (wiretest.Stream{Key: identity.GenerateKey()}).StartFirstRun(); len(batches) < 40; run = run.StartNextRun(true) {
		batches = append(batches, decodeFrame(t, run.SignPayloads(time.Unix(1, 0), "a")))
	}
	for _, index := range []int{1, 4, 2, 0, 3} {
		log.Append(batches[index].Header, batches[index].frame, 0)
	}
	require.Zero(t, log.GetForkEnd())
	for _, batch := range batches {
		log.Append(batch.Header, batch.frame, 0)
	}
	require.Equal(t, batches[23].FirstSequence, log.GetForkEnd())
}
