package audit

import (
	"cmp"
	"math"
	"math/rand/v2"
	"sort"
	"time"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol"
)

const (
	// maxWindowEpochFraction caps a sample's window, and with it the delay of its result.
	maxWindowEpochFraction = 0.05
	// minWindowMessages is the fewest expected messages that justify a full sample. A slower stream is sampled
	// below the common exposure, which is always sound.
	minWindowMessages = 0.1
)

// samplingDesign spreads samples over a relay's streams so that every delivery has the same exposure: for each
// stream, opening rate * window length is proportional to its subscriber count.
type samplingDesign struct {
	streams []designStream
	// sponsor is 0 for a design that samples the streams of all sponsors.
	sponsor protocol.SponsorID
	// exposedPerSample is the exposure times all of the relay's deliveries, for each sample. An honest relay's
	// miss count over one epoch has a mean of at most HonestLossFraction * exposedPerSample * samples per epoch.
	exposedPerSample float64
	// owedDeliveries is the relay's reported deliveries per epoch.
	owedDeliveries float64
	// messagesPerSample is the expected number of messages in a window.
	messagesPerSample float64
	// meanWindow and meanMessageRate (messages per second) are means over the samples.
	meanWindow      time.Duration
	meanMessageRate float64
}

type designStream struct {
	id               protocol.StreamID
	targetIndex      int
	window           time.Duration
	cumulativeWeight float64
	subscriberCount  float64
	// messageRate is in messages per second.
	messageRate float64
}

// newSamplingDesign sizes each window for windowMessages messages. When sponsor is not 0, it samples only that
// sponsor's streams, against the relay's total traffic.
func newSamplingDesign(epochLength time.Duration, target *apiv1.AuditTarget, sponsor protocol.SponsorID, windowMessages float64) samplingDesign {
	return newCappedDesign(epochLength, target, sponsor, windowMessages, maxWindowEpochFraction)
}

// newCappedDesign is newSamplingDesign with windows of at most maxWindowEpochs.
func newCappedDesign(epochLength time.Duration, target *apiv1.AuditTarget, sponsor protocol.SponsorID, windowMessages, maxWindowEpochs float64) samplingDesign {
	design := samplingDesign{sponsor: sponsor, streams: make([]designStream, 0, len(target.GetStreams()))}
	var totalWeight, deliveryRate, messageSum, windowSum, rateSum float64
	for index, stream := range target.GetStreams() {
		rate, subscriberCount := float64(stream.GetMessagesPerEpoch())/epochLength.Seconds(), float64(stream.GetSubscriberCount())
		deliveryRate += rate * subscriberCount
		if rate*subscriberCount == 0 || !design.maySample(stream) {
			continue
		}
		windowSeconds := min(windowMessages/rate, maxWindowEpochs*epochLength.Seconds())
		weight := subscriberCount * rate / max(rate*windowSeconds, minWindowMessages)
		totalWeight += weight
		messageSum += weight * rate * windowSeconds
		windowSum += weight * windowSeconds
		rateSum += weight * rate
		design.streams = append(design.streams, designStream{
			id: protocol.StreamID(stream.GetStreamId()), targetIndex: index, messageRate: rate, subscriberCount: subscriberCount,
			window: time.Duration(windowSeconds * float64(time.Second)), cumulativeWeight: totalWeight,
		})
	}
	if totalWeight > 0 {
		design.owedDeliveries = deliveryRate * epochLength.Seconds()
		design.exposedPerSample = deliveryRate / totalWeight
		design.messagesPerSample = messageSum / totalWeight
		design.meanWindow = time.Duration(windowSum / totalWeight * float64(time.Second))
		design.meanMessageRate = rateSum / totalWeight
	}
	return design
}

func (d *samplingDesign) isEmpty() bool { return len(d.streams) == 0 }

func (d *samplingDesign) drawStream(random *rand.Rand) designStream {
	last := len(d.streams) - 1
	point := random.Float64() * d.streams[last].cumulativeWeight
	return d.streams[sort.Search(last, func(index int) bool { return d.streams[index].cumulativeWeight > point })]
}

func (d *samplingDesign) maySample(stream *apiv1.AuditStream) bool {
	return d.sponsor == 0 || protocol.SponsorID(stream.GetSponsorId()) == d.sponsor
}

// getCoverage returns how much of the traffic the design shares with a later target: the smaller of its part of the
// design's traffic and of the target's. A change of message rates leaves it at 1.
func (d *samplingDesign) getCoverage(target *apiv1.AuditTarget) float64 {
	sampled := make(map[protocol.StreamID]designStream, len(d.streams))
	var oldCount, keptCount, newCount, coveredCount float64
	for _, stream := range d.streams {
		sampled[stream.id], oldCount = stream, oldCount+stream.messageRate*stream.subscriberCount
	}
	for _, stream := range target.GetStreams() {
		if rate, count := float64(stream.GetMessagesPerEpoch()), float64(stream.GetSubscriberCount()); d.maySample(stream) {
			old := sampled[protocol.StreamID(stream.GetStreamId())]
			keptCount += old.messageRate * min(count, old.subscriberCount)
			newCount, coveredCount = newCount+rate*count, coveredCount+rate*min(count, old.subscriberCount)
		}
	}
	return min(keptCount/oldCount, (coveredCount+1)/(newCount+1))
}

// getMessageRate returns the messages per second of a stream that the design samples.
func (d *samplingDesign) getMessageRate(targetIndex int) float64 {
	return d.streams[sort.Search(len(d.streams)-1, func(index int) bool { return d.streams[index].targetIndex >= targetIndex })].messageRate
}

// getHonestMean returns the most messages that an honest relay's samples lack in one epoch, on average.
func (d *samplingDesign) getHonestMean(samplesPerEpoch float64) float64 {
	return HonestLossFraction * weightMargin * d.exposedPerSample * samplesPerEpoch
}

// getExcessAllowance returns the loss allowances that a sample of messageCount messages adds, because the reported rates
// do not explain them. It is negative for a sample with fewer messages than those rates allow.
func (d *samplingDesign) getExcessAllowance(request SampleRequest, messageCount float64) float64 {
	return HonestLossFraction * (messageCount - weightMargin*d.messagesPerSample*request.windowFactor) / d.getSampleMean(request)
}

// getSampleMean is getHonestMean at the rate and the window of request.
func (d *samplingDesign) getSampleMean(request SampleRequest) float64 {
	return d.getHonestMean(request.samplesPerEpoch) * request.windowFactor
}

// countFailedMessages returns the weight of a witnessed failure. A refusal withholds a whole window of its stream.
func (d *samplingDesign) countFailedMessages(request SampleRequest, result SampleResult) float64 {
	return cmp.Or(result.BehindCount, d.getMessageRate(request.StreamIndex)*request.Duration.Seconds())
}

// GetOwedDeliveries returns the deliveries that target's relay owes in one epoch.
func GetOwedDeliveries(target *apiv1.AuditTarget) float64 {
	var deliveryCount float64
	for _, stream := range target.GetStreams() {
		deliveryCount += float64(stream.GetMessagesPerEpoch()) * float64(stream.GetSubscriberCount())
	}
	return deliveryCount
}

func countSubscribers(target *apiv1.AuditTarget) (subscriberCount float64) {
	for _, stream := range target.GetStreams() {
		subscriberCount += float64(stream.GetSubscriberCount())
	}
	return subscriberCount
}

// countReporters returns the participation ratio of the target's subscribers: their number if all are equally busy,
// and fewer when a few of them receive most of the deliveries.
func countReporters(target *apiv1.AuditTarget) float64 {
	var sumOfSquares float64
	for _, stream := range target.GetStreams() {
		sumOfSquares += float64(stream.GetSubscriberCount()) * math.Pow(float64(stream.GetMessagesPerEpoch()), 2)
	}
	return math.Pow(GetOwedDeliveries(target), 2) / max(1, sumOfSquares)
}
