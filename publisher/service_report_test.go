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
	"github.com/streamjury/streamjury/internal/protocol/transaction"
)

func TestServiceExpiresByWholePeriods(t *testing.T) {
	service := serviceLog{{1, 7}: {100, 200, 300, 400}, {2, 7}: {100, 180}}
	service.expire(180+endedRetentionEpochs, 1)
	require.Equal(t, serviceLog{{1, 7}: {100, 200, 300, 400}}, service)
	service.expire(200+serviceRetentionEpochs, 1)
	require.Equal(t, serviceLog{{1, 7}: {300, 400}}, service)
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
	service := serviceLog{{2, 7}: {startMs + periodCount*1000, outages[0].EndMs}}
	listRecords := func(jitterMs int64) serviceLog {
		for index := range int64(periodCount) {
			service[servicePosition{1, 7}] = service[servicePosition{1, 7}].Add(startMs+index*1000+jitterMs, startMs+index*1000+900)
		}
		return service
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
	records, reportCount := serviceLog{{1, 7}: {100, 200}}, 0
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
		records, slots := serviceLog{}, timeset.NewSlots(genesis.NewParameters(30*time.Second), startMs)
		for streamID := range int64(30) {
			for second := int64(0); second < outageSeconds; second += 1 + downSeconds {
				for relayID := range uint32(10) {
					records.addPeriod(servicePosition{relayID + 1, uint32(streamID + 1)}, startMs+second*1000+100+streamID, startMs+second*1000+900+streamID, slots)
				}
			}
		}
		ledger := &meteredLedger{servedMs: map[uint32]int64{}, untilMs: map[uint32]int64{}}
		require.NoError(t, new(serviceProgress).submitRecords(records, outages, ledger.submitReport))
		require.Equal(t, outageSeconds*1000/(1+downSeconds), ledger.servedMs[10])
	}
}
