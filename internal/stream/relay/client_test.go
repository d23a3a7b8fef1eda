package relay_test

import (
	"errors"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/wire"
	"github.com/streamjury/streamjury/internal/protocol/wire/wiretest"
	"github.com/streamjury/streamjury/internal/stream/relayclient"
)

// client is a connection whose methods fail the test on an unexpected frame.
type client struct {
	*relayclient.Connection
	f   *fixture
	ack *apiv1.SubscribeAck
}

func (f *fixture) newClient(connection *relayclient.Connection) *client {
	f.Cleanup(connection.Close)
	return &client{Connection: connection, f: f}
}

// ReadFrame applies testTimeout to each frame. One deadline for the connection would require a minimum throughput.
func (c *client) ReadFrame() (wire.Frame, error) {
	c.SetReadDeadline(time.Now().Add(testTimeout))
	return c.Connection.ReadFrame()
}

func (c *client) sendControl(frameType wire.FrameType, body wire.Control) {
	c.f.Helper()
	require.NoError(c.f, c.WriteControl(frameType, body))
}

func (c *client) expectFrame(expectedType wire.FrameType) wire.Frame {
	c.f.Helper()
	frame, err := c.ReadFrame()
	require.NoError(c.f, err)
	require.Equal(c.f, expectedType, frame.Type())
	return frame
}

func (c *client) expectControl(expectedType wire.FrameType, body wire.Control) {
	c.f.Helper()
	require.NoError(c.f, c.expectFrame(expectedType).DecodeControl(body))
}

// expectIdle shows that nothing is due on a subscription.
func (c *client) expectIdle() *apiv1.Pong {
	c.f.Helper()
	nonce, pong := rand.Uint64(), new(apiv1.Pong)
	c.sendControl(wire.TypePing, &apiv1.Ping{Nonce: nonce})
	c.expectControl(wire.TypePong, pong)
	require.Equal(c.f, nonce, pong.GetNonce())
	return pong
}

func (c *client) expectStatus(isStalled bool) {
	c.f.Helper()
	var status apiv1.Status
	c.expectControl(wire.TypeStatus, &status)
	require.Equal(c.f, isStalled, status.GetStalled())
}

func (c *client) expectGap(after, until protocol.Sequence) {
	c.f.Helper()
	var gap apiv1.Gap
	c.expectControl(wire.TypeGap, &gap)
	require.Equal(c.f, []uint64{uint64(after), uint64(until)}, []uint64{gap.GetAfterSequence(), gap.GetUntilSequence()})
}

func (c *client) expectFrames(expected ...wire.Frame) {
	c.f.Helper()
	for index, frame := range expected {
		require.True(c.f, slices.Equal(frame, c.expectFrame(frame.Type())), "frame %d differs", index)
	}
}

func (c *client) requestRepair(requestID uint64, after, until protocol.Sequence) {
	c.f.Helper()
	c.sendControl(wire.TypeRepair, &apiv1.Repair{RequestId: requestID, AfterSequence: uint64(after), UntilSequence: uint64(until)})
}

func (c *client) expectRepair(requestID uint64, expected ...wire.Frame) *apiv1.RepairEnd {
	c.f.Helper()
	for _, frame := range expected {
		receivedID, batch, err := relayclient.DecodeRepairData(c.expectFrame(wire.TypeRepairData))
		require.NoError(c.f, err)
		require.Equal(c.f, requestID, receivedID)
		require.Equal(c.f, frame, batch)
	}
	end := new(apiv1.RepairEnd)
	c.expectControl(wire.TypeRepairEnd, end)
	require.Equal(c.f, requestID, end.GetRequestId())
	return end
}

func (c *client) expectClose(expectedCode apiv1.CloseCode) relayclient.CloseError {
	c.f.Helper()
	_, err := c.ReadFrame()
	return requireCloseCode(c.f, expectedCode, err)
}

func (c *client) skipToClose(expectedCode apiv1.CloseCode) {
	c.f.Helper()
	var err error
	for err == nil {
		_, err = c.ReadFrame()
	}
	requireCloseCode(c.f, expectedCode, err)
}

func requireCloseCode(t testing.TB, expectedCode apiv1.CloseCode, err error) relayclient.CloseError {
	t.Helper()
	closed, isClosed := errors.AsType[*relayclient.CloseError](err)
	require.True(t, isClosed, "expected %s, got error %v", expectedCode, err)
	require.Equal(t, expectedCode, closed.Code, closed.Reason)
	return *closed
}

type publisherClient struct {
	*client
	run     *wiretest.Run
	lastAck *apiv1.StreamAck
}

// readAnswer returns the type of the next frame, and records an Ack.
func (p *publisherClient) readAnswer() wire.FrameType {
	p.f.Helper()
	frame, err := p.ReadFrame()
	require.NoError(p.f, err)
	if frame.Type() == wire.TypeAck {
		var ack apiv1.Ack
		require.NoError(p.f, frame.DecodeControl(&ack))
		require.GreaterOrEqual(p.f, ack.GetTimeMs(), p.f.startedAt.UnixMilli())
		p.lastAck = ack.GetStreams()[0]
	}
	return frame.Type()
}

// waitForAck sends nothing.
func (p *publisherClient) waitForAck(condition func(*apiv1.StreamAck) bool) {
	p.f.Helper()
	for !condition(p.lastAck) {
		p.readAnswer()
	}
}

func (p *publisherClient) requestAck() *apiv1.StreamAck {
	p.f.Helper()
	for p.sendControl(wire.TypePing, &apiv1.Ping{}); p.readAnswer() != wire.TypePong; {
	}
	return p.lastAck
}

func (p *publisherClient) publishFrames(frames ...wire.Frame) *apiv1.StreamAck {
	p.f.Helper()
	require.NoError(p.f, p.WriteFrames(slices.Concat(frames...)))
	return p.requestAck()
}

// signBatches returns batches of one message each.
func signBatches(run *wiretest.Run, batchCount, payloadSize int) []wire.Frame {
	batches := make([]wire.Frame, batchCount)
	for index := range batches {
		batches[index] = run.SignMessages(time.Now(), wire.Message{Payload: make([]byte, payloadSize)})
	}
	return batches
}

func (p *publisherClient) publishBatches(batchCount int) []wire.Frame {
	p.f.Helper()
	batches := signBatches(p.run, batchCount, 20)
	p.publishFrames(batches...)
	return batches
}

func (p *publisherClient) publishMebibytes(count int) (batches []wire.Frame) {
	p.f.Helper()
	for range count {
		added := signBatches(p.run, 1<<20/wire.MaxPayloadSize, wire.MaxPayloadSize)
		p.publishFrames(added...)
		batches = append(batches, added...)
	}
	return batches
}
