package runner

import (
	"bufio"
	"errors"
	"os"
	"time"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/history"
	"github.com/streamjury/streamjury/internal/sim/plan"
	"github.com/streamjury/streamjury/internal/sim/record"
)

// countAuditTransactions adds the audit's transactions in the export at path, rejected ones included, to the audit
// traffic. The cartel counts its flags itself, because a node may refuse one without recording it.
func (c *coordinator) countAuditTransactions(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	reader := bufio.NewReader(file)
	header, err := history.ReadExportHeader(reader)
	if err != nil {
		return err
	}
	isCartelKey := map[string]bool{}
	for _, relay := range c.plan.Pool.Relays {
		if relay.IsCartel {
			isCartelKey[string(c.plan.GetProcessKey(plan.RoleRelay, relay.Index).Public().Bytes())] = true
		}
	}
	counted, launchTimeMs := record.NewMeasurements(), int64(c.getLaunch().Time)
	bucketIndex, isMeasured := 0, false
	for index := range header.GetCheckpoint().GetRecordCount() {
		var historyRecord apiv1.HistoryRecord
		var entry apiv1.Entry
		var body apiv1.TransactionBody
		encoded, err := history.ReadFrame(reader, index)
		if err := errors.Join(err, historyRecord.UnmarshalVT(encoded), entry.UnmarshalVT(historyRecord.GetEntry())); err != nil {
			return err
		}
		if seal := entry.GetSealRound(); seal != nil {
			bucketIndex, isMeasured = c.plan.Buckets.FindIndex(time.Duration(seal.TimeMs-launchTimeMs) * time.Millisecond)
		}
		if !isMeasured || body.UnmarshalVT(entry.GetTransaction().GetBody()) != nil || !isAuditAction(&body) {
			continue
		}
		if body.GetFlagRelay() != nil {
			if isCartelKey[string(entry.GetTransaction().SignerKey)] {
				continue
			}
			counted.Counters[record.CounterFlagsSubmitted]++
		}
		counted.AddAuditMessages(record.AuditTransaction, bucketIndex, record.MessagesPerCall)
		counted.AddToSeries(record.SeriesAuditBytes, bucketIndex, int64(len(historyRecord.Entry)+record.CallOverheadBytes))
	}
	c.recorder.Update(func(measurements *record.Measurements) { measurements.Merge(counted) })
	return nil
}

func isAuditAction(body *apiv1.TransactionBody) bool {
	return body.GetFlagRelay() != nil || body.GetCastVote() != nil || body.GetSubmitSentinelRecord() != nil ||
		body.GetWithholdPay() != nil || body.GetReportDeliveryQuality() != nil || body.GetChargeAuditBudget() != nil
}
