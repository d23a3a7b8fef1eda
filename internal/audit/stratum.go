package audit

import (
	"math"
	"slices"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol/rules"
)

// A sentinel's accusation names the streams or the transport on which the relay has served it. A seat omits most openings there.
// That only lowers the exposure, so the bound of P2 holds for any stratum. It saves served samples, and no misses or time.
const (
	// clearedOpeningShare of the openings outside the stratum take place.
	clearedOpeningShare = 0.1
	// maxStratumShare of the openings is the largest stratum that a seat follows. Served samples refute a larger one too slowly.
	maxStratumShare = 0.5
	// A seat expects a loss of up to maxConfinedLoss inside the stratum, and drops the stratum at the score -stratumRefutingScore.
	maxConfinedLoss, stratumRefutingScore = 0.7, 1.5
	// quietWindowMessages is the mean content below which a whole window is often empty.
	quietWindowMessages = 6
)

// stratumCounts holds what a sentinel has seen of one relay since its first sign of downtime.
type stratumCounts struct {
	// streams is keyed by stream ID.
	streams map[uint32]streamCounts
	// Of the failedCount samples with downtime, webSocketCount used a WebSocket, and quietCount a quiet stream.
	failedCount, webSocketCount, quietCount int
}

type streamCounts struct {
	servedCount int
	hasDowntime bool
}

// addDowntime takes a failed sample or a report of an outage.
func (c *stratumCounts) addDowntime(streamID uint32) {
	if c.streams == nil {
		c.streams = map[uint32]streamCounts{}
	}
	c.streams[streamID] = streamCounts{hasDowntime: true}
}

func (c *stratumCounts) addSample(sample *Sample) {
	streamID := sample.Stream.GetStreamId()
	if sample.getDowntimeLoss() == 0 {
		if counts := c.streams[streamID]; c.streams != nil && sample.delivered.frames > 0 {
			counts.servedCount++
			c.streams[streamID] = counts
		}
		return
	}
	c.addDowntime(streamID)
	if c.failedCount++; sample.UseWebSocket {
		c.webSocketCount++
	}
	if float64(sample.Stream.GetMessagesPerEpoch())*briefWindowEpochs < quietWindowMessages {
		c.quietCount++
	}
}

// selectStratum clears streams once their samples and their subscribers' silence refute a loss on all streams.
func (c *stratumCounts) selectStratum(streams []*apiv1.AuditStream) *apiv1.Stratum {
	stratum := &apiv1.Stratum{ClearsQuietStreams: 2*c.quietCount <= c.failedCount}
	if stratum.ClearsTls = c.failedCount >= minConclusiveCount && c.webSocketCount == c.failedCount; stratum.ClearsTls {
		return stratum
	}
	var score float64
	for _, stream := range streams {
		if counts := c.streams[stream.GetStreamId()]; !counts.hasDowntime && counts.servedCount >= 2 && len(stratum.ClearedStreamIds) < rules.MaxClearedStreams {
			stratum.ClearedStreamIds = append(stratum.ClearedStreamIds, stream.GetStreamId())
			// About half of the subscribers that a relay fails get a report through.
			score += deliveryScore*float64(counts.servedCount) + rules.EjectedLoss/2*float64(stream.GetSubscriberCount())
		}
	}
	if score < refutingScore {
		stratum.ClearedStreamIds = nil
	}
	return stratum
}

// stratumTest is a seat's test of the stratum that it follows. The accused can read the stratum, and move its loss.
type stratumTest struct {
	stratum *apiv1.Stratum
	// confinedLoss is the loss inside the stratum that amounts to the ejected loss. It is 0 while the seat omits no opening.
	confinedLoss float64
	// score is the log likelihood ratio of confinedLoss to the ejected loss.
	score float64
}

// startTest precedes the first sample of current.
func (t *stratumTest) startTest(current *sampler) {
	var stratumWeight, weightSum float64
	for index, cumulativeWeight := range current.cumulativeWeights {
		stream, weight := current.suspect.streams[index], cumulativeWeight-weightSum
		webSocketShare := float64(stream.GetWebsocketPercent()) / 100
		if !t.isCleared(stream, true) {
			stratumWeight += weight * webSocketShare
		}
		if !t.isCleared(stream, false) {
			stratumWeight += weight * (1 - webSocketShare)
		}
		weightSum = cumulativeWeight
	}
	if share := stratumWeight / weightSum; share > 0 && share <= maxStratumShare {
		t.confinedLoss = min(maxConfinedLoss, rules.EjectedLoss/share)
	}
}

func (t *stratumTest) isCleared(stream *apiv1.AuditStream, usesWebSocket bool) bool {
	return t.stratum.GetClearsTls() && !usesWebSocket || slices.Contains(t.stratum.GetClearedStreamIds(), stream.GetStreamId())
}

// mayOmitOpening reports whether an opening takes place only with the probability clearedOpeningShare.
func (t *stratumTest) mayOmitOpening(stream *apiv1.AuditStream, usesWebSocket bool) bool {
	return t.confinedLoss > 0 && t.isCleared(stream, usesWebSocket)
}

func (t *stratumTest) addSample(sample *Sample) {
	switch isCleared := t.isCleared(sample.Stream, sample.UseWebSocket); {
	case t.confinedLoss == 0:
	case sample.hasLoss() && isCleared:
		t.score = -stratumRefutingScore
	case sample.hasLoss():
		t.score += math.Log(t.confinedLoss / rules.EjectedLoss)
	case sample.delivered.frames > 0 && !isCleared:
		t.score += math.Log((1 - t.confinedLoss) / (1 - rules.EjectedLoss))
	}
	if t.score <= -stratumRefutingScore {
		t.confinedLoss = 0
	}
}
