package member

import (
	"bytes"
	"fmt"
	"slices"
	"time"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/history"
	"github.com/streamjury/streamjury/internal/protocol"
)

// peer is what another member has reported.
type peer struct {
	latest     *apiv1.MemberReport
	receivedAt time.Duration
	// uncompared holds the oldest and the newest report whose history this node has not reached yet. Keeping the oldest
	// lets a node that always lags compare one too.
	uncompared []*apiv1.MemberReport

	// agreedRecordCount and contradicts are the result of the last comparison.
	agreedRecordCount uint64
	contradicts       bool
}

func (p *peer) record(uptime time.Duration, report *apiv1.MemberReport) {
	p.latest, p.receivedAt = report, uptime
	if report.Head == nil {
		p.uncompared, p.contradicts = nil, false
	} else {
		p.uncompared = append(p.uncompared[:min(len(p.uncompared), 1)], report)
	}
}

// estimateClock returns the peer's reported clock plus the age of the report.
func (p *peer) estimateClock(uptime time.Duration) protocol.Timestamp {
	return protocol.Timestamp(p.latest.ClockMs).Add(uptime - p.receivedAt)
}

// compareHistories returns an error if a majority of the voters holds another history.
func (c *Core) compareHistories(input Input, running []protocol.ReplicaID) (isConfirmed bool, err error) {
	if c.startHead == nil {
		c.startHead = input.Head
	}
	for _, id := range running {
		peer := c.peers[id]
		peer.uncompared = slices.DeleteFunc(peer.uncompared, func(report *apiv1.MemberReport) bool { return c.compareReport(input, peer, report) })
	}
	confirmingCount := 0
	var contradictingIDs []protocol.ReplicaID
	for _, id := range input.VoterIDs {
		switch peer := c.peers[id]; {
		case id == c.config.ID:
			confirmingCount++
		case !slices.Contains(running, id):
		// A release that reports no history accepts every reveal.
		case peer.contradicts || peer.latest.Head == nil && input.View.IgnoredReveal != nil:
			contradictingIDs = append(contradictingIDs, id)
		// A release that reports no history vouches for it only through the signatures of rounds.
		case peer.latest.Head == nil || peer.agreedRecordCount >= c.startHead.RecordCount:
			confirmingCount++
		}
	}
	majority := len(input.VoterIDs)/2 + 1
	if len(contradictingIDs) >= majority {
		return false, fmt.Errorf("%w: members %v contradict its %d records with root %x",
			history.ErrDiverged, contradictingIDs, input.Head.RecordCount, input.Head.RootHash)
	}
	c.isStartConfirmed = c.isStartConfirmed || confirmingCount >= majority
	return c.isStartConfirmed && len(input.VoterIDs)-len(contradictingIDs) >= majority, nil
}

// compareReport returns false if this node cannot compare the reported history with its own yet.
func (c *Core) compareReport(input Input, from *peer, report *apiv1.MemberReport) bool {
	recordCount, ownRoot := report.Head.RecordCount, input.Head.RootHash
	if recordCount > input.Head.RecordCount {
		// The same entries must give the same number of records.
		if report.AppliedIndex == 0 || input.AppliedIndex < report.AppliedIndex {
			return false
		}
	} else if recordCount < input.Head.RecordCount {
		rootHash, err := c.config.GetRootHash(recordCount)
		if err != nil {
			return false
		}
		ownRoot = rootHash[:]
	}
	if from.contradicts = !bytes.Equal(ownRoot, report.Head.RootHash); !from.contradicts {
		from.agreedRecordCount = recordCount
	}
	return true
}
