package subscribercore

import (
	"math"
	"time"

	"github.com/streamjury/streamjury/internal/protocol/rules"
	"github.com/streamjury/streamjury/internal/protocol/ticket"
)

const (
	// reportLoss is the share of an epoch's batches that a subscription loses, on average, before it reports. At the
	// allowed loss a report then takes an epoch, and at the ejected loss a tenth of one.
	reportLoss = rules.AllowedLoss
	// ReportIntervalEpochs is the least time between two loss reports of one subscription. A relay fault may follow an
	// outage sooner, or one restart would silence all of a relay's subscribers.
	ReportIntervalEpochs = 2
	// minRateWindowEpochs keeps a new subscription from taking one burst for the stream's rate.
	minRateWindowEpochs = 0.1
)

// Service counts the batches that a relay delivered and missed.
type Service struct {
	ReceivedCount, MissedCount uint64
	// IsUnavailable is true when the last missed batch belongs to an outage. A FaultUnauthenticated is usually a skip, and an
	// auditor's search for an outage costs much more.
	IsUnavailable bool
}

// LossPolicy decides when a subscription reports its primary relay, and what it withholds from it. It takes counts of
// batches, so a caller may record many at once.
type LossPolicy struct {
	epochLength time.Duration
	random      func() float64

	startedAt, updatedAt, nextReportAt time.Time
	// hasReportedOutage is the last report's IsUnavailable.
	hasReportedOutage bool
	// recentCount is the count of all batches, decayed with a time constant of one epoch.
	recentCount float64
	service     Service

	totalCount, lostCount, lostMessageCount uint64
	currentOutage                           outage
	longestOutages                          [2]outage
	// outageSeenAt is the end of currentOutage so far, also if that is in an earlier epoch, or zero.
	outageSeenAt time.Time
	// hasOutageEnded means that the next loss does not belong to currentOutage.
	hasOutageEnded bool
}

// outage lasts from its first lost batch to the last sign of failure, so its duration does not exceed the primary's downtime.
type outage struct {
	batchCount uint64
	duration   time.Duration
}

// NewLossPolicy starts the record of a primary relay. random returns uniform numbers in [0, 1).
func NewLossPolicy(now time.Time, epochLength time.Duration, random func() float64) *LossPolicy {
	return &LossPolicy{epochLength: epochLength, random: random, startedAt: now, updatedAt: now}
}

// RecordDelivery counts batches that the primary delivered, which ends an outage.
func (p *LossPolicy) RecordDelivery(now time.Time, batchCount uint64) {
	if batchCount == 0 {
		return
	}
	p.countBatches(now, batchCount)
	p.service.ReceivedCount += batchCount
	p.hasOutageEnded = true
}

// ContinueOutage states that the next loss directly follows the last in the stream, whatever was recorded between them.
func (p *LossPolicy) ContinueOutage() { p.hasOutageEnded = false }

// ExtendOutage states that the primary still fails at now. An outage then lasts until now, also on a stream without batches.
func (p *LossPolicy) ExtendOutage(now time.Time) {
	if !p.hasOutageEnded && !p.outageSeenAt.IsZero() && now.After(p.outageSeenAt) {
		p.currentOutage.duration += now.Sub(p.outageSeenAt)
		p.outageSeenAt = now
	}
}

// getOutageStart returns the start of currentOutage in this epoch, plus the time that was excused.
func (p *LossPolicy) getOutageStart() time.Time { return p.outageSeenAt.Add(-p.currentOutage.duration) }

// ExcusePeriod removes the time from start to end from the duration of the epoch's last outage.
func (p *LossPolicy) ExcusePeriod(start, end time.Time) {
	if duration := &p.currentOutage.duration; *duration > 0 {
		*duration -= max(0, min(*duration, p.outageSeenAt.Sub(start))-max(0, p.outageSeenAt.Sub(end)))
	}
}

// RecordLoss counts batches, of messageCount messages in all, that the primary lacked because of fault and a backup
// delivered. It returns true when a report is due; a caller that holds a report right then calls TakeReport.
// now may precede the time of an earlier call.
func (p *LossPolicy) RecordLoss(now time.Time, batchCount, messageCount uint64, fault Fault) (isReportDue bool) {
	if batchCount == 0 {
		return false
	}
	p.countBatches(now, batchCount)
	if p.hasOutageEnded {
		p.rankOutage()
		p.outageSeenAt, p.hasOutageEnded = time.Time{}, false
	}
	p.lostCount += batchCount
	p.lostMessageCount += messageCount
	p.service.MissedCount += batchCount
	isOutage := fault.GetClass() != ClassRelay
	if p.service.IsUnavailable = isOutage && fault != FaultUnauthenticated; isOutage {
		p.currentOutage.batchCount += batchCount
		if p.outageSeenAt.IsZero() {
			p.outageSeenAt = now
		}
		p.ExtendOutage(now)
	}
	if now.Before(p.nextReportAt) && (p.service.IsUnavailable || !p.hasReportedOutage) {
		return false
	}
	ageEpochs := max(now.Sub(p.startedAt).Seconds()/p.epochLength.Seconds(), minRateWindowEpochs)
	batchesPerEpoch := p.recentCount / -math.Expm1(-ageEpochs)
	return p.random() < -math.Expm1(-float64(batchCount)/(reportLoss*batchesPerEpoch))
}

// GetService returns the counts since the last report.
func (p *LossPolicy) GetService() Service { return p.service }

// TakeReport returns the content of a loss report, and suppresses further reports for ReportIntervalEpochs.
func (p *LossPolicy) TakeReport(now time.Time) Service {
	report := p.service
	p.service, p.nextReportAt, p.hasReportedOutage = Service{}, now.Add(ReportIntervalEpochs*p.epochLength), report.IsUnavailable
	return report
}

// EndEpoch returns the loss since its last call. ticket.EpochLoss.DrawReceipt turns that into a withholding receipt.
func (p *LossPolicy) EndEpoch() ticket.EpochLoss {
	p.rankOutage()
	longest, second := p.longestOutages[0], p.longestOutages[1]
	outageCount := longest.batchCount + second.batchCount
	loss := ticket.EpochLoss{
		TotalCount: p.totalCount, OutageCount: outageCount, OutageTime: longest.duration + second.duration,
		LossCount: p.lostCount - outageCount, LostMessageCount: p.lostMessageCount,
	}
	p.totalCount, p.lostCount, p.lostMessageCount, p.longestOutages = 0, 0, 0, [2]outage{}
	return loss
}

func (p *LossPolicy) countBatches(now time.Time, batchCount uint64) {
	elapsed := max(now.Sub(p.updatedAt), 0)
	p.recentCount = p.recentCount*math.Exp(-elapsed.Seconds()/p.epochLength.Seconds()) + float64(batchCount)
	p.updatedAt = p.updatedAt.Add(elapsed)
	p.totalCount += batchCount
}

// rankOutage moves currentOutage into longestOutages, or discards it.
func (p *LossPolicy) rankOutage() {
	for index, ranked := range p.longestOutages {
		if p.currentOutage.batchCount > ranked.batchCount {
			p.longestOutages[index], p.currentOutage = p.currentOutage, ranked
		}
	}
	p.currentOutage = outage{}
}
