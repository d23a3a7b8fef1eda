package relaynode

import (
	"context"
	"net"
	"slices"
	"sync"
	"time"

	"gonum.org/v1/gonum/stat/distuv"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/platform/transport"
	"github.com/streamjury/streamjury/internal/stream/relayclient"
)

// A packet to the relay's own address may not cross its link, and TCP hides a lost packet as a delay. A path test therefore
// exchanges pings with another relay, a witness, and each side reads from its kernel how many segments it
// lost: those that it retransmitted, without those that the other side received twice. A delay causes only the latter.
const (
	pathTestPingCount = 100
	pathTestTimeout   = 15 * time.Second
	// maxServedPathTests bounds the tests that a witness answers at once.
	maxServedPathTests = 64
	// minPingCount is the least denominator of a path's loss. With fewer answers only a lossy path has a result.
	minPingCount = pathTestPingCount / 4
	// lossyCheckCount consecutive checks outlast the burst of loss that a relay is allowed.
	lossyCheckCount = 2
	// A path is lossy from maxLinkLoss, and a link has recovered at up to recoveredLinkLoss.
	maxLinkLoss, recoveredLinkLoss = 0.06, 0.02

	// Colluders with 15% of the stake get lossyDrawCount of witnessDrawCount draws with a probability of 2e-5.
	witnessDrawCount, lossyDrawCount = 16, 10

	// triggerLoss is the rise of the host's retransmissions that starts a test. Subscribers can cause it, so it is no evidence.
	triggerLoss = 0.01
	// triggerDecay repeats the test of a constant level after a minute or so.
	triggerDecay = 0.9
)

// measurePath returns the share of the pings that lost a segment in the worse direction, or false if the witness answered too few.
func measurePath(ctx context.Context, dial transport.DialFunc, endpoint *apiv1.RelayEndpoint) (loss float64, isMeasured bool) {
	ctx, cancel := context.WithTimeout(ctx, pathTestTimeout)
	defer cancel()
	var socket net.Conn
	connection, err := relayclient.Dial(ctx, func(ctx context.Context, network, address string) (_ net.Conn, err error) {
		socket, err = transport.ResolveDial(dial)(ctx, network, address)
		return socket, err
	}, endpoint)
	if err != nil {
		return 0, false
	}
	defer connection.Close()
	defer context.AfterFunc(ctx, func() { connection.SetReadDeadline(time.Now()) })()
	// A witness with a full accept queue discards SYNs, so the handshake does not count.
	if instanceID, _ := exchangePing(connection); instanceID == 0 {
		return 0, false
	}
	handshakeCount, inboundCounts, outboundCounts := countLostSegments(socket), []uint64{0}, []uint64{0}
	for range pathTestPingCount {
		nonce, _ := exchangePing(connection)
		if nonce == 0 {
			break
		}
		inboundCounts, outboundCounts = append(inboundCounts, nonce-1), append(outboundCounts, countLostSegmentsAbove(socket, handshakeCount))
	}
	pingCount := len(inboundCounts) - 1
	loss = float64(max(countLastingRises(inboundCounts), countLastingRises(outboundCounts))) / float64(max(pingCount, minPingCount))
	return loss, pingCount >= minPingCount || loss >= maxLinkLoss
}

func countLostSegmentsAbove(socket net.Conn, earlierCount uint64) uint64 {
	return max(countLostSegments(socket), earlierCount) - earlierCount
}

// countLastingRises counts the pings that lost a segment, from the lost segments after each. TCP's backoff retransmits one segment
// several times, and the report of a duplicate arrives during the next ping, so the last ping has no result.
func countLastingRises(lostCounts []uint64) (riseCount int) {
	for index, floor := len(lostCounts)-2, lostCounts[len(lostCounts)-1]; index > 0; index-- {
		if floor = min(floor, lostCounts[index]); lostCounts[index-1] < floor {
			riseCount++
		}
	}
	return riseCount
}

// witness is a relay with the number of times that it was drawn.
type witness struct {
	endpoint  *apiv1.RelayEndpoint
	drawCount int
}

// measureSharedLoss returns the loss that the paths of lossyDrawCount draws reach. The relay's link is the only part that they
// share. A witness without a result counts as clean, so neither a partition nor a busy witness moves a relay, or keeps it away.
// One witness never suffices, because the loss may be that of its own link.
func measureSharedLoss(witnesses []witness, measure func(*apiv1.RelayEndpoint) (float64, bool)) float64 {
	results := make([][]float64, len(witnesses))
	var tests sync.WaitGroup
	for index, drawn := range witnesses {
		tests.Go(func() {
			if loss, isMeasured := measure(drawn.endpoint); isMeasured {
				results[index] = slices.Repeat([]float64{loss}, min(drawn.drawCount, lossyDrawCount-1))
			}
		})
	}
	tests.Wait()
	losses := slices.Concat(results...)
	if slices.Sort(losses); len(losses) < lossyDrawCount {
		return 0
	}
	return losses[len(losses)-lossyDrawCount]
}

// drawWitnesses draws with replacement, so colluders gain nothing by splitting their stake. It returns each index's number of draws.
func drawWitnesses(stakes []float64) map[int]int {
	drawCounts := map[int]int{}
	if len(stakes) > 0 {
		members := distuv.NewCategorical(stakes, nil)
		for range witnessDrawCount {
			drawCounts[int(members.Rand())]++
		}
	}
	return drawCounts
}

// segmentCounts are the totals of a host's TCP connections.
type segmentCounts struct{ sent, retransmitted float64 }

// linkTrigger decides from the host's counters, which cost no packet, whether a test is due.
type linkTrigger struct {
	previous segmentCounts
	// loss is that of the last interval, and explainedLoss the part of it that a test has found to lie beyond the link.
	loss, explainedLoss float64
}

func (t *linkTrigger) addCounts(counts segmentCounts) (isTestDue bool) {
	t.loss = (counts.retransmitted - t.previous.retransmitted) / max(1, counts.sent-t.previous.sent)
	t.previous, t.explainedLoss = counts, t.explainedLoss*triggerDecay
	return t.loss >= t.explainedLoss+triggerLoss
}

func (t *linkTrigger) recordCleanTest() { t.explainedLoss = t.loss }
