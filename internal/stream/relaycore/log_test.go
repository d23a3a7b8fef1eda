package relaycore_test

import (
	"bytes"
	"cmp"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/identity"
	"github.com/streamjury/streamjury/internal/protocol/wire"
	"github.com/streamjury/streamjury/internal/protocol/wire/wiretest"
	"github.com/streamjury/streamjury/internal/stream/relaycore"
)

type signedFrame struct {
	wire.Header
	frame wire.Frame
}

func decodeFrame(t require.TestingT, frame wire.Frame) signedFrame {
	header, err := frame.DecodeHeader()
	require.NoError(t, err)
	return signedFrame{header, frame}
}

// checkAgainstList compares a Log with a list, over frames that are skipped, filled in and repeated, restarts and evictions.
func checkAgainstList(t *rapid.T) {
	now := protocol.NewTimestamp(wire.MinGeneration.GetEndTime())
	var log relaycore.Log
	var accepted []signedFrame
	var skipped []protocol.Sequence
	skippedBatches := map[protocol.Sequence]signedFrame{}
	run := wiretest.Stream{Key: identity.GenerateKey()}.StartFirstRun()
	positions := []protocol.Sequence{0, math.MaxUint64}
	signBatch := func(t *rapid.T) signedFrame {
		payload := make([]byte, rapid.SampledFrom([]int{0, 200, 9000}).Draw(t, "size"))
		batch := decodeFrame(t, run.SignMessages(time.Unix(1, 0), slices.Repeat([]wire.Message{{Payload: payload}}, rapid.IntRange(1, 3).Draw(t, "count"))...))
		positions = append(positions, batch.FirstSequence, batch.GetHead())
		return batch
	}
	t.Repeat(map[string]func(*rapid.T){
		"append": func(t *rapid.T) {
			batch, expected := signBatch(t), relaycore.Accepted
			if len(skipped) > 0 && slices.Max(skipped) > log.GetHead() {
				expected = relaycore.AcceptedAfterGap
			}
			require.Equal(t, expected, log.Append(batch.Header, batch.frame, now))
			require.Equal(t, batch.GetHead(), log.GetHead())
			require.Equal(t, batch.FirstSequence-1, log.GetLatestCursor())
			require.Equal(t, wire.NewHeadProof(batch.frame), log.ProveHead())
			accepted = append(accepted, batch)
		},
		"skip": func(t *rapid.T) {
			for range rapid.IntRange(1, 4).Draw(t, "batchCount") {
				batch := signBatch(t)
				skipped, skippedBatches[batch.GetHead()] = append(skipped, batch.GetHead()), batch
			}
		},
		"fill": func(t *rapid.T) {
			if len(skipped) == 0 {
				t.Skip("no batch is missing")
			}
			index := rapid.IntRange(0, len(skipped)-1).Draw(t, "index")
			if skipped[index] <= log.GetFloor() || skipped[index] > log.GetHead() {
				t.Skip("the batch is in no gap")
			}
			batch, proof := skippedBatches[skipped[index]], log.ProveHead()
			require.Equal(t, relaycore.Filled, log.Append(batch.Header, batch.frame, now))
			require.Equal(t, proof, log.ProveHead())
			skipped, accepted = slices.Delete(skipped, index, index+1), append(accepted, batch)
			slices.SortFunc(accepted, func(first, second signedFrame) int { return cmp.Compare(first.FirstSequence, second.FirstSequence) })
		},
		"restart": func(t *rapid.T) { run = run.StartNextRun(rapid.Bool().Draw(t, "hasCrashed")) },
		"heartbeat": func(t *rapid.T) {
			heartbeat := decodeFrame(t, run.SignHeartbeat(time.Unix(1, 0)))
			log.Append(heartbeat.Header, heartbeat.frame, now)
			require.Equal(t, heartbeat.Previous, log.GetHead())
		},
		"repeat": func(t *rapid.T) {
			for _, batch := range accepted {
				expected := relaycore.Superseded
				if batch.GetRun() == log.GetRun() {
					expected = relaycore.Duplicate
				}
				require.Equal(t, expected, log.Append(batch.Header, batch.frame, now))
			}
		},
		"trim": func(t *rapid.T) {
			floor, cursor := log.GetFloor(), rapid.SampledFrom(positions).Draw(t, "cursor")
			maxReclaimableBytes := rapid.SampledFrom([]int{0, 100_000}).Draw(t, "maxReclaimableBytes")
			log.Trim(relaycore.Retention{
				MaxBytes: 30_000, MaxRecentBytes: math.MaxInt, MaxUnreadBytes: math.MaxInt, OldestCursor: cursor, RecentSince: now + 1, MaxReclaimableBytes: maxReclaimableBytes,
			})
			require.True(t, log.GetReclaimableBytes() == 0 || log.GetReclaimableBytes() > 0 && log.GetByteCount() <= maxReclaimableBytes)
			require.GreaterOrEqual(t, log.GetByteCount()-log.GetReclaimableBytes(), log.GetBytesAfter(cursor))
			require.LessOrEqual(t, log.GetFloor(), max(floor, cursor))
			require.True(t, cursor < log.GetHead() || log.GetByteCount()-log.GetReclaimableBytes() <= 30_000)
		},
		"": func(t *rapid.T) {
			after, until := max(log.GetFloor(), rapid.SampledFrom(positions).Draw(t, "after")), rapid.SampledFrom(positions).Draw(t, "until")
			var expected, actual []byte
			for _, batch := range accepted {
				if after < until && batch.GetHead() > after && batch.FirstSequence <= until {
					expected = append(expected, batch.frame...)
				}
			}
			undeclared := slices.DeleteFunc(slices.Clone(skipped), func(sequence protocol.Sequence) bool {
				return sequence <= after || sequence > min(until, log.GetHead())
			})
			for chunk := log.ReadChunk(after, until); chunk.Last != 0; chunk = log.ReadChunk(after, until) {
				if actual = append(actual, chunk.Frames...); len(chunk.Frames) == 0 {
					undeclared = slices.DeleteFunc(undeclared, func(sequence protocol.Sequence) bool { return sequence > after && sequence <= chunk.Last })
				}
				if len(chunk.Frames) > 0 && until == math.MaxUint64 {
					require.EqualValues(t, len(expected)-len(actual), chunk.LagBytes)
				}
				after = chunk.Last
			}
			require.True(t, bytes.Equal(expected, actual), "got %d bytes, expected %d", len(actual), len(expected))
			require.Empty(t, undeclared)
			missingCount, _ := slices.BinarySearch(skipped, log.GetHead()+1)
			require.Equal(t, slices.Max(append([]protocol.Sequence{0}, skipped[:missingCount]...)), log.GetGapEnd())
		},
	})
}

func TestLogMatchesAList(t *testing.T) { rapid.Check(t, checkAgainstList) }

func FuzzLogMatchesAList(f *testing.F) { f.Fuzz(rapid.MakeFuzz(checkAgainstList)) }

func TestRepairIsFinalOnlyOnceItsGapHasStoppedFilling(t *testing.T) {
	var log relaycore.Log
	now, run := protocol.NewTimestamp(wire.MinGeneration.GetEndTime()), wiretest.Stream{Key: identity.GenerateKey()}.StartFirstRun()
	var batches []signedFrame
	for range 3 {
		batches = append(batches, decodeFrame(t, run.SignPayloads(now.Time(), "a")))
	}
	head := batches[2].GetHead()
	for _, index := range []int{2, 1} {
		log.Append(batches[index].Header, batches[index].frame, now)
		require.Zero(t, log.GetRepairHead(0, head, now.Add(time.Second)))
		require.Equal(t, head, log.GetRepairHead(batches[index].Previous, head, now))
		now = now.Add(time.Minute)
		require.Equal(t, head, log.GetRepairHead(0, head, now))
	}
}
