package relaylink

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol/identity"
	"github.com/streamjury/streamjury/internal/protocol/wire"
	"github.com/streamjury/streamjury/internal/protocol/wire/wiretest"
	"github.com/streamjury/streamjury/internal/stream/subscribercore"
)

func TestStartHasTheValuesOfTheWireFormat(t *testing.T) {
	for start, expected := range map[subscribercore.Start]apiv1.Start{
		subscribercore.StartNew: apiv1.Start_START_NEW, subscribercore.StartAfter: apiv1.Start_START_AFTER,
		subscribercore.StartLatest: apiv1.Start_START_LATEST, subscribercore.StartRepairOnly: apiv1.Start_START_REPAIR_ONLY,
	} {
		require.Equal(t, expected, encodeMode(subscribercore.Mode{Start: start}).GetStart())
	}
}

func TestProbeWithoutNonceGetsNoReceipt(t *testing.T) {
	link := &Link{config: Config{AnswerProbe: func(nonce []byte) *apiv1.Receipt { return &apiv1.Receipt{Nonce: nonce} }}}
	require.ErrorIs(t, link.handleFrame(wire.EncodeControl(wire.TypeProbe, &apiv1.Probe{})), wire.ErrMalformedFrame)
	require.NoError(t, link.handleFrame(wire.EncodeControl(wire.TypeProbe, &apiv1.Probe{Nonce: []byte{1}})))
	require.EqualValues(t, wire.EncodeControl(wire.TypeReceipt, &apiv1.Receipt{Nonce: []byte{1}}), link.queue)
}

func TestRelayThatDoesNotReadEndsTheLink(t *testing.T) {
	var cause error
	link := &Link{cancel: func(err error) { cause = err }}
	for range maxQueuedBytes {
		require.NoError(t, link.handleFrame(wire.EncodeControl(wire.TypePing, &apiv1.Ping{})))
	}
	require.ErrorContains(t, cause, "unread")
	require.LessOrEqual(t, len(link.queue), maxQueuedBytes+wire.HeaderSize)
}

func FuzzDecodeEvent(f *testing.F) {
	stream := wiretest.Stream{Key: identity.NewKeyFromSeed([32]byte{1})}
	batch := stream.StartFirstRun().SignPayloads(time.Unix(1, 0), "payload")
	f.Add([]byte(batch))
	f.Add([]byte(wire.EncodeControl(wire.TypeRepairData, &apiv1.RepairData{Frame: batch})))
	f.Add([]byte(wire.EncodeControl(wire.TypeRepairData, &apiv1.RepairData{Frame: append(bytes.Clone(batch[:len(batch)-1]), ^batch[len(batch)-1])})))
	f.Add([]byte(wire.EncodeControl(wire.TypeGap, &apiv1.Gap{UntilSequence: 1})))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		frame, _ := wire.SplitFrame(encoded)
		if frame == nil {
			return
		}
		if event, err := decodeEvent(frame, stream.NewVerifier()); err == nil && event.Header != (wire.Header{}) {
			require.Equal(t, batch, event.Frame, "only the signed batch has a header")
		}
	})
}
