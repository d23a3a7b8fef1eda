package publisher

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/genesis"
	"github.com/streamjury/streamjury/internal/ledger/timeset"
	"github.com/streamjury/streamjury/internal/ledger/traffic"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/transaction"
)

func TestServiceOutlastsItsRouteUntilTheOutageExpires(t *testing.T) {
	var memory serviceMemory
	outages := []*apiv1.Period{{StartMs: 100, EndMs: 200}}
	memory.update(serviceRecords{{1, 100, 190}: {7, 8}, {2, 100, 180}: {7}}, outages)
	// Stream 8 is closed, and relay 2 has left stream 7.
	for range 2 {
		memory.update(serviceRecords{{1, 100, 200}: {7}}, outages)
		require.Equal(t, serviceRecords{{1, 100, 190}: {8}, {2, 100, 180}: {7}}, memory.ended)
	}
	memory.update(serviceRecords{}, []*apiv1.Period{{StartMs: 900, EndMs: 1000}})
	require.Empty(t, memory.ended)
}

// meteredLedger has the free fee units of a publisher of one stream.
type meteredLedger struct {
	unitCount int
	servedMs  map[uint32]int64
	untilMs   map[uint32]int64
}

func (l *meteredLedger) submitReport(report *apiv1.ReportService) error {
	const freeUnitCount = 288
	unitCount := l.unitCount + report.SizeVT()/transaction.BytesPerFeeUnit + 1
	if unitCount > freeUnitCount {
		return errors.New("fee unpaid")
	}
	l.unitCount = unitCount
	for _, record := range report.Records {
		l.servedMs[record.RelayId] += max(0, record.Period.EndMs-max(record.Period.StartMs, l.untilMs[record.RelayId]))
		l.untilMs[record.RelayId] = max(l.untilMs[record.RelayId], record.Period.EndMs)
	}
	return nil
}

func TestManyPeriodsOfServiceFitTheFreeFeeUnits(t *testing.T) {
	const startMs, periodCount = 1_800_000_000_000, 4096
	outages := []*apiv1.Period{{StartMs: startMs, EndMs: startMs + (periodCount+1)*1000}}
	// jitterMs is the error of the conversion to network time. Relay 2 serves only after the last period of relay 1.
	listRecords := func(jitterMs int64) serviceRecords {
		records := serviceRecords{{2, startMs + periodCount*1000, outages[0].EndMs}: {7}}
		for index := range int64(periodCount) {
			records[serviceKey{1, startMs + index*1000 + jitterMs, startMs + index*1000 + 900 + jitterMs}] = []uint32{7}
		}
		return records
	}
	var progress serviceProgress
	ledger := &meteredLedger{servedMs: map[uint32]int64{}, untilMs: map[uint32]int64{}}
	require.Error(t, progress.submitRecords(listRecords(0), outages, ledger.submitReport))
	require.EqualValues(t, 1000, ledger.servedMs[2])

	ledger.unitCount = 0
	for tick := range int64(traffic.TicksPerEpoch) {
		require.NoError(t, progress.submitRecords(listRecords(tick%2), outages, ledger.submitReport))
	}
	require.InDelta(t, periodCount*900, ledger.servedMs[1], 2)
}

func TestServiceIsReportedAgainAfterANewOutage(t *testing.T) {
	var progress serviceProgress
	records, reportCount := serviceRecords{{1, 100, 200}: {7}}, 0
	countReport := func(*apiv1.ReportService) error { reportCount++; return nil }
	outages := []*apiv1.Period{{StartMs: 100, EndMs: 200}, {StartMs: 300, EndMs: 400}}
	for index, outageCount := range []int{1, 1, 2, 2} {
		require.NoError(t, progress.submitRecords(records, outages[:outageCount], countReport))
		require.Equal(t, index/2+1, reportCount)
	}
}

// Thirty streams on ten relays lose their connections in each second of an outage of 80 s, each at another millisecond.
func TestReconnectionsInAnOutageFitTheFreeFeeUnits(t *testing.T) {
	const startMs, outageSeconds = 1_800_000_000_000, 80
	outages := []*apiv1.Period{{StartMs: startMs, EndMs: startMs + outageSeconds*1000}}
	for _, downSeconds := range []int64{0, 1} {
		records := serviceRecords{}
		for streamID := range int64(30) {
			var periods []serviceKey
			for second := int64(0); second < outageSeconds; second += 1 + downSeconds {
				for relayID := range protocol.RelayID(10) {
					periods = append(periods, serviceKey{relayID + 1, startMs + second*1000 + 100 + streamID, startMs + second*1000 + 900 + streamID})
				}
			}
			records.addStream(uint32(streamID+1), periods, timeset.NewSlots(genesis.NewParameters(30*time.Second), startMs), outages)
		}
		ledger := &meteredLedger{servedMs: map[uint32]int64{}, untilMs: map[uint32]int64{}}
		require.NoError(t, new(serviceProgress).submitRecords(records, outages, ledger.submitReport))
		require.Equal(t, outageSeconds*1000/(1+downSeconds), ledger.servedMs[10])
	}
}
