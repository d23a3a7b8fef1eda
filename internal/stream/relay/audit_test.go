package relay_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/identity"
	"github.com/streamjury/streamjury/internal/protocol/ticket"
	"github.com/streamjury/streamjury/internal/protocol/wire"
	"github.com/streamjury/streamjury/internal/stream/relay"
	"github.com/streamjury/streamjury/internal/stream/relayclient"
)

func (f *fixture) signReceipt(holder credentials, receipt *apiv1.Receipt) *apiv1.Receipt {
	receipt.Ticket, receipt.SignedAtMs = holder.ticket, f.getTime().UnixMilli()
	ticket.NewStream(testNetwork, f.route).SignReceipt(holder.key, receipt)
	return receipt
}

func TestProbeReachesTheNearestLiveSlotAndReturnsItsReceipt(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 2)
	f.subscribeAs(1, f.issueTicket(identity.GenerateKey(), 160, time.Hour), repairOnly)
	_, err := f.servers[0].SendProbe(f.newContext(), testStream, 2, 150)
	require.ErrorIs(t, err, relay.ErrNoSubscriber)

	holders := []credentials{f.issueTicket(identity.GenerateKey(), 100, time.Hour), f.issueTicket(identity.GenerateKey(), 200, time.Hour)}
	subscribers := []*client{f.subscribeAs(1, holders[0], nil), f.subscribeAs(1, holders[1], nil)}
	for _, testCase := range []struct {
		slot          protocol.Slot
		expectedIndex int
		statedRelay   uint32
		expectedErr   error
	}{{150, 1, 2, nil}, {201, 0, 2, nil}, {100, 0, 1, relay.ErrInvalidReceipt}} {
		f.advanceClock(time.Second)
		errs := make(chan error, 1)
		go func() {
			_, err := f.servers[0].SendProbe(f.newContext(), testStream, 2, testCase.slot)
			errs <- err
		}()
		subscriber := subscribers[testCase.expectedIndex]
		nonce, err := relayclient.DecodeProbe(subscriber.expectFrame(wire.TypeProbe))
		require.NoError(t, err)
		subscriber.sendControl(wire.TypeReceipt, f.signReceipt(holders[testCase.expectedIndex], &apiv1.Receipt{RelayId: testCase.statedRelay, Nonce: nonce}))
		require.ErrorIs(t, <-errs, testCase.expectedErr)
	}
	_, err = f.servers[0].SendProbe(f.newContext(), testStream, 2, 100)
	require.ErrorIs(t, err, relay.ErrNoReceipt)
	requireCloseCode(t, apiv1.CloseCode_CLOSE_CODE_OVERLOADED, err)
}

func TestOnlyOwnLossReportsWithAReportRightReachTheCallback(t *testing.T) {
	t.Parallel()
	reports := make(chan relay.LossReport, 8)
	f := newFixture(t, 1, func(config *fixtureConfig) { config.OnLossReport = func(report relay.LossReport) { reports <- report } })
	signReport := func(holder credentials) *apiv1.Receipt {
		right := ticket.NewStream(testNetwork, f.route).NewReportRight(f.serviceKey, holder.ticket, nil)
		return f.signReceipt(holder, &apiv1.Receipt{RelayId: 2, MissedCount: 3, ReportRight: right})
	}
	holder := f.newCredentials()
	subscriber := f.subscribeAs(0, holder, repairOnly)
	valid, altered, withoutRight := signReport(holder), signReport(holder), signReport(holder)
	altered.MissedCount, withoutRight.ReportRight = 4, nil
	for _, receipt := range []*apiv1.Receipt{altered, withoutRight, signReport(f.newCredentials()), valid} {
		f.advanceClock(time.Second)
		subscriber.sendControl(wire.TypeReceipt, receipt)
		subscriber.expectIdle()
	}
	subscriber.sendControl(wire.TypeReceipt, valid)
	subscriber.expectIdle()
	statistics := f.servers[0].GetStatistics()
	require.Equal(t, []uint64{1, 4}, []uint64{statistics.LossReportCount, statistics.DiscardedLossReportCount})
	report := <-reports
	require.Equal(t, holder.key.Public(), report.Subscriber)
	require.True(t, valid.EqualVT(report.Receipt))
}
