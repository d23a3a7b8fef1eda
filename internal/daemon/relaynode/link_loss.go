package relaynode

import (
	"context"
	"net"
	"slices"
	"sync"
	"time"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/platform/transport"
	"github.com/streamjury/streamjury/internal/stream/relayclient"
)

// A packet to the relay's own address may not cross its link, and TCP hides a lost packet as a delay. A path test therefore
// exchanges pings with another relay, a witness, and each side reads from its kernel how many segments it
// retransmitted. A busy process causes no retransmission.
const (
	pathTestPingCount = 100
	pathTestTimeout   = 15 * time.Second
	// maxServedPathTests bounds the tests that a witness answers at once.
	maxServedPathTests = 64
	// minPingCount is the least denominator of a path's loss. With fewer answers only a lossy path has a result.
	minPingCount = pathTestPingCount / 4
	// A path is lossy from maxLinkLoss, and a link has recovered at up to recoveredLinkLoss.
	maxLinkLoss, recoveredLinkLoss = 0.06, 0.02

	// witnessCount witnesses give colluders with 15% of the stake three quarters with a probability of 5e-6.
	witnessCount = 12

	// triggerLoss is the rise of the host's retransmissions that starts a test. Subscribers can cause it, so it is no evidence.
	triggerLoss = 0.01
	// triggerDecay repeats the test of a constant level after a minute or so.
	triggerDecay = 0.9
)

// measurePath returns the retransmissions for each ping in the worse direction, or false if the witness answered too few.
func measurePath(ctx context.Context, dial transport.DialFunc, witness *apiv1.RelayEndpoint) (loss float64, isMeasured bool) {
	ctx, cancel := context.WithTimeout(ctx, pathTestTimeout)
	defer cancel()
	var socket net.Conn
	connection, err := relayclient.Dial(ctx, func(ctx context.Context, network, address string) (_ net.Conn, err error) {
		socket, err = transport.ResolveDial(dial)(ctx, network, address)
		return socket, err
	}, witness)
	if err != nil {
		return 0, false
	}
	defer connection.Close()
	defer context.AfterFunc(ctx, func() { connection.SetReadDeadline(time.Now()) })()
	// A witness with a full accept queue discards SYNs, so the handshake does not count.
	if instanceID, _ := exchangePing(connection); instanceID == 0 {
		return 0, false
	}
	handshakeCount, inboundCount, pingCount := countRetransmissions(socket), uint64(0), 0
	for ; pingCount < pathTestPingCount; pingCount++ {
		nonce, _ := exchangePing(connection)
		if nonce == 0 {
			break
		}
		inboundCount = nonce - 1
	}
	loss = min(1, float64(max(inboundCount, countRetransmissions(socket)-handshakeCount))/float64(max(pingCount, minPingCount)))
	return loss, pingCount >= minPingCount || loss >= maxLinkLoss
}

// pathLosses are the ascending results of the witnesses that answered, or nil if those are fewer than half.
type pathLosses []float64

func measurePaths(witnesses []*apiv1.RelayEndpoint, measure func(*apiv1.RelayEndpoint) (float64, bool)) (losses pathLosses) {
	var mutex sync.Mutex
	var tests sync.WaitGroup
	for _, witness := range witnesses {
		tests.Go(func() {
			loss, isMeasured := measure(witness)
			mutex.Lock()
			defer mutex.Unlock()
			if isMeasured {
				losses = append(losses, loss)
			}
		})
	}
	if tests.Wait(); 2*len(losses) < len(witnesses) {
		return nil
	}
	slices.Sort(losses)
	return losses
}

// getSharedLoss returns the loss that three quarters of the paths reach. The relay's link is the only part that they share.
func (l pathLosses) getSharedLoss() float64 {
	if len(l) < 2 {
		return 0
	}
	return l[len(l)/4]
}

func (l pathLosses) hasRecovered() bool { return len(l) > 0 && l[(len(l)-1)/2] <= recoveredLinkLoss }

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
