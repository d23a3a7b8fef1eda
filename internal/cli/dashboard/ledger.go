package dashboard

import (
	"context"
	"net/http"
	"sync"
	"time"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol"
)

// nodeStatusTimeout keeps a page under a second while a node is unreachable.
const nodeStatusTimeout = 800 * time.Millisecond

// ledgerNode is one member's own report. Status is nil when the member does not answer.
type ledgerNode struct {
	Member             *apiv1.LedgerMember
	Status             *apiv1.NodeStatus
	State, StatusClass string
}

type ledgerNodes []ledgerNode

// CountServing returns the number of nodes that are in contact with a majority.
func (nodes ledgerNodes) CountServing() (count int) {
	for _, node := range nodes {
		if node.Status.GetServing() {
			count++
		}
	}
	return count
}

func (s *server) queryNodes(ctx context.Context) ledgerNodes {
	ctx, cancel := context.WithTimeout(ctx, nodeStatusTimeout)
	defer cancel()
	members := s.client.Members()
	nodes := make(ledgerNodes, len(members))
	var queries sync.WaitGroup
	for index, member := range members {
		queries.Go(func() {
			status, _ := s.client.GetNodeStatus(ctx, protocol.ReplicaID(member.Id)) // A failure shows as "Unreachable".
			nodes[index] = ledgerNode{Member: member, Status: status}
			nodes[index].State, nodes[index].StatusClass = describeNodeState(status)
		})
	}
	queries.Wait()
	return nodes
}

func describeNodeState(status *apiv1.NodeStatus) (state, statusClass string) {
	switch {
	case status == nil:
		return "Unreachable", classBad
	case status.Recovering:
		return "Recovering", classWarning
	case !status.Serving:
		return "No majority", classWarning
	case status.LeaderId == status.Id:
		return "Leader", classActive
	default:
		return "Follower", classGood
	}
}

type ledgerData struct {
	Nodes ledgerNodes
	// Network and Checkpoint are nil while the ledger has no majority.
	Network    *apiv1.Network
	Checkpoint *apiv1.LedgerCheckpoint
}

// loadLedger never fails, because this page is how an operator diagnoses an unavailable ledger.
func (s *server) loadLedger(ctx context.Context, _ *http.Request) (page, error) {
	data := &ledgerData{Nodes: s.queryNodes(ctx)}
	if data.Nodes.CountServing() > 0 {
		data.Network, _ = s.client.GetNetwork(ctx)
	}
	if data.Network.GetStatus().GetRevealedRound() > 0 {
		data.Checkpoint, _ = s.client.GetCheckpoint(ctx)
	}
	return page{Template: "ledger", Title: "Ledger", Section: "/ledger", TimeMs: data.Network.GetStatus().GetTimeMs(), Data: data}, nil
}
