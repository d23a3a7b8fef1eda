package formats_test

import (
	"encoding/hex"
	"encoding/json"
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/identity"
	"github.com/streamjury/streamjury/internal/protocol/payloadkey"
	"github.com/streamjury/streamjury/internal/protocol/wire"
	"github.com/streamjury/streamjury/internal/protocol/wire/wiretest"
)

// object is one JSON object of the vectors. Bytes are hexadecimal, and 64-bit integers are decimal strings.
type object = map[string]any

// The vectors are also the reference for implementations in other languages.
func TestWireMatchesVersion3Vectors(t *testing.T) {
	const path, sponsorID, streamName = "testdata/wire-v3.json", 4, "quotes/é"
	publisherSeed, serviceSeed, publishTime := [32]byte{1}, [32]byte{2}, time.UnixMicro(1_800_000_000_123_456)
	stream := wiretest.Stream{Key: identity.NewKeyFromSeed(publisherSeed), Network: protocol.NetworkID{3}, ID: 5}
	stream.Scope = protocol.NewStreamScope(stream.Network, sponsorID, stream.ID, streamName)
	secret, err := payloadkey.NewIssuerSecret(identity.NewKeyFromSeed(serviceSeed), stream.Key.Public())
	require.NoError(t, err)
	stream.KeyID, stream.PayloadKey = secret.DeriveKey(stream.Scope, payloadkey.GetHour(publishTime))

	frames := map[string]wire.Frame{}
	run := stream.StartRun(wire.Run{Generation: wire.GetMinGeneration(publishTime), ID: 0xf1f2f3f4f5f6f7f8}, 0, true)
	frames["first_heartbeat"] = run.SignHeartbeat(publishTime)
	frames["first_batch"] = run.SignMessages(publishTime, wire.Message{Subject: "eq.AAPL", Payload: []byte("189.5")}, wire.Message{}, wire.Message{Subject: "fx.€", Payload: make([]byte, 258)})
	run.SetFlags(true, false)
	frames["second_batch"] = run.SignPayloads(publishTime, "second")
	run.RetainedAfter = run.GetNextHeader().Previous
	frames["retained_batch"] = run.SignMessages(publishTime,
		wire.Message{Subject: "eq.AAPL", Payload: []byte("189.5"), IsRetained: true, Origin: wire.Origin{Sequence: run.RetainedAfter - 3, PublishedAtMicros: 1_700_000_000_000_001}},
		wire.Message{Subject: "eq.IBM", Payload: []byte("200"), IsRetained: true})
	run.SetFlags(false, true)
	frames["heartbeat"] = run.SignHeartbeat(publishTime)
	frames["run_end"] = run.SignRunEnd(publishTime)
	frames["after_restart"] = run.StartNextRun(false).SignPayloads(publishTime, "next")
	frames["after_crash"] = run.StartNextRun(true).SignPayloads(publishTime, "next")

	route, err := wire.SignRoute(stream.Key, stream.Network, stream.Scope, &apiv1.Route{
		StreamId: uint32(stream.ID), LedgerTimeMs: publishTime.UnixMilli(), RouteVersion: 6, Relays: []*apiv1.RelayEndpoint{{}, {RelayId: 7, Address: "relay.example:7400"}},
	})
	require.NoError(t, err)
	require.True(t, stream.NewVerifier().IsRouteSigned(route))

	actual, err := json.MarshalIndent(object{
		"route_frame": hex.EncodeToString(route),
		"protocol":    wire.ProtocolName, "network_id": hex.EncodeToString(stream.Network[:]), "sponsor_id": sponsorID,
		"stream_id": stream.ID, "stream_name": streamName, "scope": hex.EncodeToString(stream.Scope[:]),
		"publisher_seed": hex.EncodeToString(publisherSeed[:]), "publisher_key": stream.Key.Public(), "service_seed": hex.EncodeToString(serviceSeed[:]),
		"key_id": fmt.Sprint(uint64(stream.KeyID)), "payload_key": hex.EncodeToString(stream.PayloadKey[:]),
		"frames": describeFrames(t, stream, frames), "invalid_frames": describeInvalidFrames(t, stream, publishTime),
		"continuity": describeContinuity(t, frames), "patterns": describePatterns(t),
	}, "", "  ")
	require.NoError(t, err)
	requireJSONFixture(t, path, actual)
}

func describeFrames(t *testing.T, stream wiretest.Stream, frames map[string]wire.Frame) object {
	described := object{}
	for name, frame := range frames {
		header, err := stream.NewVerifier().VerifyFrame(frame)
		require.NoError(t, err)
		messages := []object{}
		if header.Type == wire.TypeBatch {
			decrypted, err := wiretest.DecryptBatch(frame, stream.PayloadKey)
			require.NoError(t, err)
			for _, message := range decrypted {
				messages = append(messages, object{
					"sequence": fmt.Sprint(message.Sequence), "subject": message.Subject, "payload": hex.EncodeToString(message.Payload),
					"is_retained": message.IsRetained, "origin_sequence": fmt.Sprint(message.Origin.Sequence), "origin_micros": message.Origin.PublishedAtMicros,
				})
			}
		}
		described[name] = object{
			"frame": hex.EncodeToString(frame), "head_proof": hex.EncodeToString(wire.NewHeadProof(frame)), "type": header.Type,
			"run_id": fmt.Sprint(header.RunID), "generation": fmt.Sprint(header.GetRun().Generation), "batch_number": header.BatchNumber,
			"first_sequence": fmt.Sprint(header.FirstSequence), "previous": fmt.Sprint(header.Previous),
			"uncertain_before": fmt.Sprint(header.UncertainBefore), "is_overlapping": header.IsOverlapping, "is_provisional": header.IsProvisional,
			"published_at_micros": fmt.Sprint(header.PublishedAtMicros), "messages": messages,
			"key_id": fmt.Sprint(uint64(header.KeyID)), "retained_after": fmt.Sprint(header.RetainedAfter),
		}
	}
	return described
}

func describeInvalidFrames(t *testing.T, stream wiretest.Stream, publishTime time.Time) object {
	otherScope, otherStream := stream, stream
	otherScope.Scope[0]++
	otherStream.ID++
	alteredCiphertext, alteredType := stream.StartFirstRun().SignPayloads(publishTime, "a"), stream.StartFirstRun().SignHeartbeat(publishTime)
	alteredCiphertext[len(alteredCiphertext)-1]++
	alteredType[0] = byte(wire.TypeRunEnd)
	described := object{}
	for name, frame := range map[string]wire.Frame{
		"altered_ciphertext": alteredCiphertext,
		"altered_type":       alteredType,
		"other_scope":        otherScope.StartFirstRun().SignHeartbeat(publishTime),
		"other_stream":       otherStream.StartFirstRun().SignHeartbeat(publishTime),
		"low_generation":     stream.StartRun(wire.Run{Generation: wire.MinGeneration - 1, ID: 1}, 0, true).SignHeartbeat(publishTime),
		"later_uncertainty":  wire.NewSigner(wire.SignerConfig{Key: stream.Key, Network: stream.Network, Scope: stream.Scope, Stream: stream.ID, Run: wire.Run{Generation: wire.MinGeneration, ID: 1}, UncertainBefore: wire.MinGeneration + 1}).SignHeartbeat(publishTime),
		"later_previous":     stream.StartRun(wire.Run{Generation: wire.MinGeneration, ID: 1}, 1<<60, false).SignHeartbeat(publishTime),
	} {
		_, err := stream.NewVerifier().VerifyFrame(frame)
		require.Error(t, err, name)
		described[name] = hex.EncodeToString(frame)
	}
	return described
}

func describeContinuity(t *testing.T, frames map[string]wire.Frame) (described []object) {
	first, err := frames["first_batch"].DecodeHeader()
	require.NoError(t, err)
	base := first.FirstSequence - 1
	for _, row := range []struct {
		frame    string
		sequence protocol.Sequence
		expected wire.Continuity
	}{
		{"first_heartbeat", 0, wire.Uncertain},
		{"first_heartbeat", base + 3, wire.Stale},
		{"first_batch", 0, wire.Uncertain},
		{"first_batch", 1_800_000_000_000_000, wire.Uncertain},
		{"first_batch", base + 2, wire.Contiguous},
		{"first_batch", base + 3, wire.Stale},
		{"second_batch", 0, wire.Missing},
		{"second_batch", base + 3, wire.Contiguous},
		{"heartbeat", base + 3, wire.Missing},
		{"run_end", base + 6, wire.Contiguous},
		{"after_restart", base + 5, wire.Missing},
		{"after_restart", base + 6, wire.Contiguous},
		{"after_restart", base + 7, wire.Uncertain},
		{"after_crash", base + 5, wire.Missing},
		{"after_crash", base + 6, wire.Uncertain},
	} {
		header, err := frames[row.frame].DecodeHeader()
		require.NoError(t, err)
		head := row.sequence
		require.Equal(t, row.expected, header.Classify(head), "%+v", row)
		described = append(described, object{"frame": row.frame, "head": fmt.Sprint(head), "expected": row.expected.String()})
	}
	return described
}

func describePatterns(t *testing.T) object {
	subjects := []string{"", "eq", "eq.AAPL", "EQ.AAPL", "eq.AAPL.bid", "equity.AAPL"}
	matches := map[string][]string{
		"": subjects, ">": subjects[1:], "*": {"eq"}, "eq": {"eq"}, "eq.*": {"eq.AAPL"}, "eq.>": {"eq.AAPL", "eq.AAPL.bid"}, "*.*.bid": {"eq.AAPL.bid"},
	}
	for text, expected := range matches {
		pattern, err := wire.ParsePattern(text)
		require.NoError(t, err)
		require.Equal(t, strings.ContainsAny(text, "*>"), wire.ValidateSubject(text) != nil, text)
		var actual []string
		for _, subject := range subjects {
			if pattern.Matches(subject) {
				actual = append(actual, subject)
			}
		}
		require.Equal(t, expected, actual, text)
	}
	invalid := []string{".", "eq.", ".eq", "eq..bid", "eq*", "eq.>.bid", "eq AAPL", "eq\u00a0AAPL", "eq\x1b", strings.Repeat("é", 128)}
	for _, text := range invalid {
		_, err := wire.ParsePattern(text)
		require.ErrorIs(t, err, wire.ErrInvalidSubject, text)
	}
	return object{"subjects": subjects, "matches": matches, "invalid": invalid}
}

// requireJSONFixture compares actual with the file at path, which -update rewrites first.
func requireJSONFixture(t *testing.T, path string, actual []byte) {
	t.Helper()
	if *updateFixtures {
		require.NoError(t, os.WriteFile(path, append(actual, '\n'), 0o644))
	}
	expected, err := os.ReadFile(path)
	require.NoError(t, err)
	require.JSONEq(t, string(expected), string(actual))
}
