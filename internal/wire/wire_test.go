package wire_test

import (
	"bytes"
	"encoding/hex"
	"io"
	"testing"
	"testing/iotest"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/identity"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/wire"
)

var (
	publisherKey = identity.NewKeyFromSeed([32]byte{1})
	network      = protocol.NetworkID{2}
	sample       = wire.Message{Stream: 7, Sequence: 1001, Previous: 1000, PublishedAtMicros: 1_800_000_000_000_000, Payload: []byte("quote")}
)

func TestMessageEncodingIsFixed(t *testing.T) {
	const expected = "0100006106cd8e3b61e5fcf270e9d1eb4589d2dd26154522de9381015d8919cf92d2005efe9c126af090ec8ae1b158ac00d50bc359b1105149d44425efb036ccb1358e070000000700000000000003e900000000000003e8000665172898800071756f7465"
	frame := wire.SignMessage(publisherKey, network, sample)
	require.Equal(t, expected, hex.EncodeToString(frame))
	decoded, err := frame.DecodeMessage()
	require.NoError(t, err)
	require.Equal(t, sample, decoded)
}

func TestSignatureCoversEveryBodyByteAndTheNetwork(t *testing.T) {
	frame := wire.SignMessage(publisherKey, network, sample)
	require.True(t, frame.VerifySignature(publisherKey.Public(), network))
	require.False(t, frame.VerifySignature(publisherKey.Public(), protocol.NetworkID{3}))
	for index := wire.HeaderSize; index < len(frame); index++ {
		altered := wire.Frame(bytes.Clone(frame))
		altered[index] ^= 1
		require.False(t, altered.VerifySignature(publisherKey.Public(), network), "byte %d", index)
	}
}

func TestCheckpointCannotPassAsMessage(t *testing.T) {
	frame := wire.SignCheckpoint(publisherKey, network, 7, 1000, 1001, time.Unix(1, 0))
	checkpoint, err := frame.DecodeMessage()
	require.NoError(t, err)
	require.True(t, checkpoint.HasGapAfter(999))
	require.False(t, checkpoint.HasGapAfter(1000))
	frame[0] = byte(wire.TypeMessage)
	require.False(t, frame.VerifySignature(publisherKey.Public(), network))
	_, err = frame.DecodeMessage()
	require.ErrorIs(t, err, wire.ErrMalformedFrame)
}

func TestBadHeaderIsRejectedBeforeItsBody(t *testing.T) {
	for _, header := range [][]byte{{0, 0, 0, 0}, {200, 0, 0, 0}, {byte(wire.TypeMessage), 0xff, 0xff, 0xff}} {
		_, err := wire.SplitFrame(header)
		require.ErrorIs(t, err, wire.ErrMalformedFrame)
	}
}

func TestReaderKeepsBytesAcrossTimeout(t *testing.T) {
	frame := wire.EncodeControl(wire.TypePing, &apiv1.Ping{Nonce: 9})
	reader := wire.NewReader(iotest.TimeoutReader(iotest.OneByteReader(bytes.NewReader(frame))))
	_, err := reader.ReadFrame()
	require.ErrorIs(t, err, iotest.ErrTimeout)
	actual, err := reader.ReadFrame()
	require.NoError(t, err)
	require.Equal(t, frame, actual)
}

func TestReaderReturnsEveryFrameOfAnySize(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var frames []wire.Frame
		var encoded []byte
		for _, size := range rapid.SliceOfN(rapid.IntRange(0, wire.MaxPayloadSize), 1, 12).Draw(t, "sizes") {
			frame := wire.SignMessage(publisherKey, network, wire.Message{Sequence: 1, Payload: make([]byte, size)})
			frames, encoded = append(frames, frame), append(encoded, frame...)
		}
		var source io.Reader = bytes.NewReader(encoded)
		if rapid.Bool().Draw(t, "hasShortReads") {
			source = iotest.HalfReader(source)
		}
		reader := wire.NewReader(iotest.DataErrReader(source))
		for _, expected := range frames {
			actual, err := reader.ReadFrame()
			require.NoError(t, err)
			require.Equal(t, expected, actual)
		}
		_, err := reader.ReadFrame()
		require.ErrorIs(t, err, io.EOF)
	})
}

func FuzzReadFrame(f *testing.F) {
	f.Add([]byte(wire.SignMessage(publisherKey, network, sample)))
	f.Add([]byte(wire.EncodeControl(wire.TypeSubscribe, &apiv1.Subscribe{AfterSequence: 4})))
	f.Fuzz(func(t *testing.T, input []byte) {
		_, _ = wire.HeadProof(input).Verify(publisherKey.Public(), network, sample.Stream)
		reader, offset := wire.NewReader(bytes.NewReader(input)), 0
		for {
			frame, err := reader.ReadFrame()
			single, _ := wire.ReadSingleFrame(bytes.NewReader(input[offset:]))
			require.Equal(t, frame, single)
			if err != nil {
				return
			}
			require.Equal(t, input[offset:offset+len(frame)], []byte(frame))
			offset += len(frame)
			_ = frame.DecodeControl(new(apiv1.Subscribe))
			if message, err := frame.DecodeMessage(); err == nil && frame.VerifySignature(publisherKey.Public(), network) {
				require.Equal(t, sample, message)
			}
		}
	})
}

func TestHeadProofCoversOnlyWhatThePublisherSigned(t *testing.T) {
	proof := wire.NewHeadProof(wire.SignMessage(publisherKey, network, sample))
	proven, err := proof.VerifyHead(publisherKey.Public(), network, sample.Stream, sample.Sequence)
	require.NoError(t, err)
	require.Equal(t, wire.ProvenHead{Sequence: sample.Sequence, IsMessage: true}, proven)
	require.False(t, wire.Frame(proof).VerifySignature(publisherKey.Public(), network), "a proof passed as a message")

	_, err = proof.VerifyHead(publisherKey.Public(), network, sample.Stream, sample.Sequence+1)
	require.ErrorIs(t, err, wire.ErrInvalidProof)
	_, err = wire.HeadProof(nil).VerifyHead(publisherKey.Public(), network, sample.Stream, 1)
	require.ErrorIs(t, err, wire.ErrInvalidProof)
	_, err = proof.Verify(publisherKey.Public(), network, sample.Stream+1)
	require.ErrorIs(t, err, wire.ErrInvalidProof)
	for index := wire.HeaderSize; index < len(proof); index++ {
		altered := wire.HeadProof(bytes.Clone(proof))
		altered[index] ^= 1
		_, err = altered.Verify(publisherKey.Public(), network, sample.Stream)
		require.ErrorIs(t, err, wire.ErrInvalidProof, "byte %d", index)
	}
}
