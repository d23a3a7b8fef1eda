package member

import (
	"cmp"
	"slices"

	"github.com/streamjury/streamjury/internal/protocol"
)

// maxUncomparedHeads bounds each list of heads. Beyond it, a confirmation waits for a later head or checkpoint.
const maxUncomparedHeads = 1 << 14

// Head identifies the history after one log entry.
type Head struct {
	RecordCount uint64
	RootHash    protocol.Hash
}

// Confirmations counts the records of a node's history that a majority of the voters has computed too. It is not safe
// for concurrent use.
type Confirmations struct {
	id                   protocol.ReplicaID
	confirmedRecordCount uint64
	// ownHeads holds, in ascending order, the node's unconfirmed heads and its newest one.
	ownHeads []Head
	peers    map[protocol.ReplicaID]*peerHeads
}

type peerHeads struct {
	agreedRecordCount uint64
	// uncompared holds, in ascending order, the heads that the node has not reached yet.
	uncompared []Head
}

// NewConfirmations starts from head, with nothing confirmed.
func NewConfirmations(id protocol.ReplicaID, head Head) *Confirmations {
	return &Confirmations{id: id, ownHeads: []Head{head}, peers: map[protocol.ReplicaID]*peerHeads{}}
}

// GetOwnHead returns the newest one.
func (c *Confirmations) GetOwnHead() Head { return c.ownHeads[len(c.ownHeads)-1] }

// AddOwnHead must receive the head after every log entry, because a peer may report any of them.
func (c *Confirmations) AddOwnHead(head Head) {
	c.ownHeads = append(c.ownHeads[max(len(c.ownHeads)+1-maxUncomparedHeads, 0):], head)
}

// AddPeerHead takes a head that another member has computed.
func (c *Confirmations) AddPeerHead(from protocol.ReplicaID, head Head) {
	if c.peers[from] == nil {
		c.peers[from] = new(peerHeads)
	}
	peer := c.peers[from]
	olderCount, _ := findHead(peer.uncompared, head.RecordCount)
	peer.uncompared = append(peer.uncompared[:min(olderCount, maxUncomparedHeads-1)], head)
}

// AddCheckpoint takes the length of a prefix of the node's history that a majority has signed. It is the only
// confirmation from members whose release reports no heads.
func (c *Confirmations) AddCheckpoint(recordCount uint64) {
	c.confirmedRecordCount = max(c.confirmedRecordCount, recordCount)
}

// CompareHeads returns the number of confirmed records, which never decreases.
func (c *Confirmations) CompareHeads(voterIDs []protocol.ReplicaID) (confirmedRecordCount uint64) {
	agreedCounts := make([]uint64, len(voterIDs))
	for index, id := range voterIDs {
		if id == c.id {
			agreedCounts[index] = c.GetOwnHead().RecordCount
		} else if peer := c.peers[id]; peer != nil {
			c.comparePeerHeads(peer)
			agreedCounts[index] = peer.agreedRecordCount
		}
	}
	if slices.Sort(agreedCounts); len(agreedCounts) > 0 {
		c.confirmedRecordCount = max(c.confirmedRecordCount, agreedCounts[(len(agreedCounts)-1)/2])
	}
	obsoleteCount, _ := findHead(c.ownHeads[:len(c.ownHeads)-1], c.confirmedRecordCount)
	c.ownHeads = c.ownHeads[obsoleteCount:]
	return c.confirmedRecordCount
}

func (c *Confirmations) comparePeerHeads(peer *peerHeads) {
	for ; len(peer.uncompared) > 0 && peer.uncompared[0].RecordCount <= c.GetOwnHead().RecordCount; peer.uncompared = peer.uncompared[1:] {
		head := peer.uncompared[0]
		if index, isFound := findHead(c.ownHeads, head.RecordCount); isFound && c.ownHeads[index] == head {
			peer.agreedRecordCount = max(peer.agreedRecordCount, head.RecordCount)
		}
	}
}

func findHead(heads []Head, recordCount uint64) (index int, isFound bool) {
	return slices.BinarySearchFunc(heads, recordCount, func(head Head, count uint64) int { return cmp.Compare(head.RecordCount, count) })
}
