package relay_test

import (
	"bytes"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/identity"
	"github.com/streamjury/streamjury/internal/protocol/wire"
	"github.com/streamjury/streamjury/internal/stream/relay"
)

func (f *fixture) sendClosureNotice(key identity.PrivateKey) {
	sender := f.dialAs(0, key)
	sender.sendControl(wire.TypeProofExchange, &apiv1.ProofExchange{StreamId: testStream, StreamClosed: true})
	sender.expectFrame(wire.TypeProofExchange)
}

func TestClosureNoticeHoldsUntilTheLedgerHasALaterRound(t *testing.T) {
	f := newExchangeFixture(t)
	publisher := f.startPublisher(0)
	last, subscriber, noticeTime := publisher.publishBatches(1)[0], f.subscribeAt(0, nil), protocol.NewTimestamp(f.getTime())
	f.sendClosureNotice(f.serviceKey)
	f.advanceClock(2 * time.Second)
	var err error
	for err == nil {
		_, err = subscriber.ReadFrame()
	}
	end := requireCloseCode(t, apiv1.CloseCode_CLOSE_CODE_NOT_ASSIGNED, err)
	require.EqualValues(t, wire.NewHeadProof(last), end.HeadProof)
	require.False(t, end.IsHeadUncertain)

	f.waitUntil(0, func(relay.Statistics) bool {
		stored, err := os.ReadFile(f.configs[0].RunFile)
		return err == nil && bytes.Contains(stored, []byte("closure_notice_at_ms"))
	})
	f.restartRelayAfter(func(relay.Config) error { return nil })
	for range 2 {
		f.updateRoute(func(*apiv1.StreamRoute) {})
		f.servers[0].SetLedgerTime(noticeTime)
		require.Equal(t, apiv1.CloseCode_CLOSE_CODE_NOT_ASSIGNED, f.readState().GetRefusal())
	}

	f.servers[0].SetLedgerTime(noticeTime + 1)
	resumed, _ := f.attachRun(0, publisher.run)
	require.EqualValues(t, base+2, resumed.publishFrames(signBatches(publisher.run, 1, 20)...).GetHead())
}

func TestLaterRoundReopensNoStreamThatHasLeftTheRoutes(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1)
	f.sendClosureNotice(f.serviceKey)
	f.servers[0].SetRoutes(nil)
	f.servers[0].SetLedgerTime(protocol.NewTimestamp(f.getTime().Add(time.Second)))
	require.Empty(t, f.waitForLastBranches(0))
}

func TestOnlyTheServiceKeyStatesAClosure(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 2)
	for _, key := range []identity.PrivateKey{f.publisherKey, f.relayKeys[1], identity.GenerateKey()} {
		f.sendClosureNotice(key)
	}
	require.Zero(t, f.servers[0].CountClosureNotices())
	f.sendClosureNotice(f.serviceKey)
	require.Equal(t, 1, f.servers[0].CountClosureNotices())
}
