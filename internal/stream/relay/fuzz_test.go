package relay_test

import (
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol/identity"
	"github.com/streamjury/streamjury/internal/protocol/wire"
	"github.com/streamjury/streamjury/internal/protocol/wire/wiretest"
)

// FuzzClientFrames sends frames in each role. None may crash the relay or disturb another subscription.
func FuzzClientFrames(f *testing.F) {
	for frameType, body := range map[wire.FrameType]wire.Control{
		wire.TypeFetch:     &apiv1.Fetch{StreamId: testStream, AfterSequence: 1},
		wire.TypeAttach:    &apiv1.Attach{StreamIds: []uint32{testStream}},
		wire.TypeProbe:     &apiv1.Probe{StreamId: testStream, Nonce: []byte{1}},
		wire.TypeReceipt:   &apiv1.Receipt{Ticket: &apiv1.Ticket{StreamId: testStream}, MissedCount: 1},
		wire.TypeSubscribe: &apiv1.Subscribe{Ticket: &apiv1.Ticket{StreamId: testStream}},
		wire.TypeRenew:     &apiv1.Renew{Ticket: &apiv1.Ticket{StreamId: testStream}},
		wire.TypeRepair:    &apiv1.Repair{AfterSequence: uint64(base), UntilSequence: uint64(base + 2)},
		wire.TypeSetMode:   startAfter(base + 1),
	} {
		for role := range uint8(3) {
			f.Add(role, []byte(slices.Concat(wire.EncodeControl(frameType, body), wire.EncodeControl(wire.TypePing, &apiv1.Ping{}))))
		}
	}
	f.Add(uint8(2), []byte(signBatches(wiretest.Stream{Key: identity.GenerateKey(), ID: testStream}.StartFirstRun(), 1, 1)[0]))
	f.Fuzz(func(t *testing.T, role uint8, input []byte) {
		network := newFixture(t, 1)
		publisher := network.startPublisher(0)
		publisher.publishBatches(3)
		otherSubscriber := network.subscribeAt(0, nil)

		var sender *client
		switch role % 3 {
		case 0:
			sender = network.dialAs(0, network.relayKeys[0])
		case 1:
			sender = network.subscribeAt(0, nil)
		case 2:
			standby, _ := network.attachRun(0, nil)
			sender = standby.client
		}
		// The padding completes any frame and then has no valid type, so the relay ends the connection.
		err := sender.WriteFrames(slices.Concat(input, make([]byte, wire.MaxBodySize+2*wire.HeaderSize)))
		for err == nil {
			_, err = sender.ReadFrame()
		}
		require.NotErrorIs(t, err, os.ErrDeadlineExceeded)

		batches := publisher.publishBatches(1)
		frame, err := otherSubscriber.ReadFrame()
		if err == nil && frame.Type() == wire.TypeProbe {
			frame, err = otherSubscriber.ReadFrame()
		}
		require.NoError(t, err)
		require.Equal(t, batches[0], frame)
	})
}
