package wire_test

import (
	"bytes"
	"io"
	"slices"
	"strings"
	"testing"
	"testing/iotest"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol/identity"
	"github.com/streamjury/streamjury/internal/protocol/payloadkey"
	"github.com/streamjury/streamjury/internal/protocol/wire"
	"github.com/streamjury/streamjury/internal/protocol/wire/wiretest"
)

var (
	stream      = wiretest.Stream{Key: identity.NewKeyFromSeed([32]byte{1}), Network: [32]byte{2}, Scope: [32]byte{3}, ID: 4, KeyID: 5, PayloadKey: [32]byte{6}}
	publishTime = time.Unix(1_800_000_000, 0)
)

// signFrames returns a frame of each signed type, in stream order.
func signFrames() []wire.Frame {
	run := stream.StartFirstRun()
	return []wire.Frame{
		run.SignHeartbeat(publishTime), run.SignPayloads(publishTime, "first", "second"), run.SignHeartbeat(publishTime),
		run.SignHeartbeat(publishTime.Add(time.Second)), run.SignRunEnd(publishTime), run.StartNextRun(false).SignHeartbeat(publishTime),
	}
}

func TestLargestBatchRoundTrips(t *testing.T) {
	expected := []wire.Message{{Subject: strings.Repeat("s", wire.MaxSubjectSize), Payload: bytes.Repeat([]byte("secret"), wire.MaxPayloadSize)[:wire.MaxPayloadSize]}}
	var builder wire.BatchBuilder
	for builder.AddMessage(expected[0]); builder.HasCapacity(new(wire.Message).GetSize()); builder.AddMessage(wire.Message{}) {
		expected = append(expected, wire.Message{Payload: []byte{}})
	}
	sequence := wire.MinGeneration.GetFirstSequence()
	for index := range expected {
		expected[index].Sequence = sequence
		sequence++
	}
	frame := stream.StartFirstRun().SignBatch(&builder, publishTime, stream.KeyID, stream.PayloadKey)
	require.InDelta(t, wire.MaxBatchSize-1, len(frame), 1)
	require.NotContains(t, string(frame), "secret")
	require.NotContains(t, string(frame), "ssssssss")

	messages, err := wiretest.DecryptBatch(frame, stream.PayloadKey)
	require.NoError(t, err)
	require.Equal(t, expected, messages)
	var decrypter wire.Decrypter
	_, err = decrypter.DecryptBatch(slices.Clone(frame), stream.PayloadKey)
	require.NoError(t, err)
	_, err = decrypter.DecryptBatch(frame, payloadkey.Key{})
	require.ErrorIs(t, err, wire.ErrDecryptionFailed)
}

func TestNoTwoBatchesShareAKeystream(t *testing.T) {
	ciphertexts := map[string]bool{}
	for _, id := range []wire.Run{{Generation: wire.MinGeneration, ID: 1}, {Generation: wire.MinGeneration, ID: 2}, {Generation: wire.MinGeneration + 1, ID: 1}} {
		run := stream.StartRun(id, 0, true)
		for range 2 {
			frame := run.SignPayloads(publishTime, "the same payload")
			ciphertexts[string(frame[len(frame)-32:len(frame)-16])] = true
		}
	}
	require.Len(t, ciphertexts, 6)
}

func TestSignatureCoversEveryByte(t *testing.T) {
	verifier := stream.NewVerifier()
	for _, frame := range signFrames() {
		header, err := verifier.VerifyFrame(frame)
		require.NoError(t, err)
		proven, err := verifier.VerifyProof(wire.NewHeadProof(frame))
		require.NoError(t, err)
		require.Equal(t, header, proven)
		for index := wire.HeaderSize; index < len(frame); index++ {
			altered := slices.Clone(frame)
			altered[index] ^= 1
			_, err := verifier.VerifyFrame(altered)
			require.Error(t, err, "byte %d", index)
		}
	}
	forgedEnd := signFrames()[0]
	forgedEnd[0] = byte(wire.TypeRunEnd)
	_, err := verifier.VerifyFrame(forgedEnd)
	require.ErrorIs(t, err, wire.ErrInvalidSignature)
}

func TestFrameIsBoundToItsNetworkAndScope(t *testing.T) {
	otherNetwork, otherScope := stream, stream
	otherNetwork.Network[0]++
	otherScope.Scope[0]++
	for _, other := range []wiretest.Stream{otherNetwork, otherScope} {
		_, err := other.NewVerifier().VerifyFrame(signFrames()[1])
		require.ErrorIs(t, err, wire.ErrInvalidSignature)
	}
}

func TestReplacedKeyIsValidOnlyThroughItsLastGeneration(t *testing.T) {
	replacement := stream
	replacement.Key = identity.NewKeyFromSeed([32]byte{7})
	verifier := wire.NewVerifier(stream.Network, stream.Scope, stream.ID, replacement.Key.Public(),
		&apiv1.FormerPublisher{LastGeneration: uint64(wire.MinGeneration)}, &apiv1.FormerPublisher{Key: stream.Key.Public().Bytes(), LastGeneration: uint64(wire.MinGeneration + 1)})
	verifyRun := func(signer wiretest.Stream, offset wire.Generation) error {
		_, err := verifier.VerifyFrame(signer.StartRun(wire.Run{Generation: wire.MinGeneration + offset, ID: 1}, 0, true).SignHeartbeat(publishTime))
		return err
	}
	require.NoError(t, verifyRun(replacement, 2))
	require.NoError(t, verifyRun(stream, 1))
	for _, err := range []error{verifyRun(stream, 0), verifyRun(stream, 2), verifyRun(replacement, 1)} {
		require.ErrorIs(t, err, wire.ErrInvalidSignature)
	}
}

func TestSharedVerifierRemembersOnlyExactFramesOfTheCurrentKey(t *testing.T) {
	replaced := stream
	replaced.Key = identity.NewKeyFromSeed([32]byte{7})
	verifier := wire.NewSharedVerifier(wire.NewVerifier(stream.Network, stream.Scope, stream.ID, stream.Key.Public(), &apiv1.FormerPublisher{Key: replaced.Key.Public().Bytes(), LastGeneration: uint64(wire.MinGeneration)}))
	for range 2 {
		header, err := verifier.VerifyFrame(replaced.StartFirstRun().SignHeartbeat(publishTime))
		require.NoError(t, err)
		require.True(t, header.HasReplacedKey)
	}
	verifier = wire.NewSharedVerifier(stream.NewVerifier())
	for _, frame := range signFrames() {
		expected, _ := frame.DecodeHeader()
		for range 2 {
			header, err := verifier.VerifyFrame(frame)
			require.NoError(t, err)
			require.Equal(t, expected, header)
		}
		for _, index := range []int{wire.HeaderSize, len(frame) - 9, len(frame) - 9} {
			altered := slices.Clone(frame)
			altered[index] ^= 1
			_, err := verifier.VerifyFrame(altered)
			require.ErrorIs(t, err, wire.ErrInvalidSignature)
		}
	}
}

// BenchmarkBatch measures each role's cryptography for a batch of 30 messages of 200 bytes.
func BenchmarkBatch(b *testing.B) {
	run, payloads := stream.StartFirstRun(), slices.Repeat([]string{strings.Repeat("x", 200)}, 30)
	frame, verifier, shared := run.SignPayloads(publishTime, payloads...), stream.NewVerifier(), wire.NewSharedVerifier(stream.NewVerifier())
	var decrypter wire.Decrypter
	for name, operation := range map[string]func(){
		"sign":         func() { run.SignPayloads(publishTime, payloads...) },
		"verify":       func() { _, _ = verifier.VerifyFrame(frame) },
		"verify_again": func() { _, _ = shared.VerifyFrame(frame) },
		"decrypt":      func() { _, _ = decrypter.DecryptBatch(slices.Clone(frame), stream.PayloadKey) },
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				operation()
			}
		})
	}
}

func TestIsAfterFollowsStreamOrder(t *testing.T) {
	var previous wire.Header
	for _, frame := range signFrames() {
		header, err := frame.DecodeHeader()
		require.NoError(t, err)
		require.True(t, header.IsAfter(previous))
		require.False(t, previous.IsAfter(header) || header.IsAfter(header))
		previous = header
	}
}

func TestReaderSurvivesShortReadsAndTimeouts(t *testing.T) {
	frames := append(signFrames(), stream.StartFirstRun().SignPayloads(publishTime, strings.Repeat("x", wire.MaxPayloadSize)))
	reader := wire.NewReader(iotest.TimeoutReader(iotest.OneByteReader(bytes.NewReader(slices.Concat(frames...)))))
	_, err := reader.ReadFrame()
	require.ErrorIs(t, err, iotest.ErrTimeout)
	for _, expected := range frames {
		frame, err := reader.ReadFrame()
		require.NoError(t, err)
		require.Equal(t, expected, frame)
	}
	_, err = reader.ReadFrame()
	require.ErrorIs(t, err, io.EOF)
}

func TestBadFrameHeaderIsRefusedBeforeItsBody(t *testing.T) {
	for _, header := range [][]byte{{0, 0, 0, 0}, {255, 0, 0, 0}, {byte(wire.TypeBatch), 1, 0, 0}} {
		_, err := wire.ReadSingleFrame(bytes.NewReader(header))
		require.ErrorIs(t, err, wire.ErrMalformedFrame)
	}
}

func FuzzReadFrames(f *testing.F) {
	authentic := signFrames()
	f.Add([]byte(slices.Concat(append(authentic, wire.EncodeControl(wire.TypeAck, &apiv1.Ack{Streams: []*apiv1.StreamAck{{Head: 1}}}))...)))
	f.Add([]byte(wire.NewHeadProof(authentic[1])))
	verifier := stream.NewVerifier()
	f.Fuzz(func(t *testing.T, content []byte) {
		_, _ = verifier.VerifyProof(content)
		reader := wire.NewReader(bytes.NewReader(content))
		for frame, err := reader.ReadFrame(); err == nil; frame, err = reader.ReadFrame() {
			_ = frame.DecodeControl(new(apiv1.Ack))
			_, _ = wiretest.DecryptBatch(frame, stream.PayloadKey)
			if header, err := frame.DecodeHeader(); err == nil {
				require.Less(t, header.Previous, header.FirstSequence)
				require.Equal(t, header.GetRun().Generation, wire.GetGeneration(header.GetNextSequence()))
			}
			if _, err := verifier.VerifyFrame(frame); err == nil {
				require.Contains(t, authentic, frame)
			}
		}
	})
}

func FuzzPattern(f *testing.F) {
	f.Add("eq.*.>", "eq.AAPL.bid")
	f.Fuzz(func(t *testing.T, text, subject string) {
		pattern, err := wire.ParsePattern(text)
		if isMatch := pattern.Matches(subject); wire.ValidateSubject(text) == nil {
			require.NoError(t, err)
			require.Equal(t, text == "" || text == subject, isMatch)
		}
	})
}
