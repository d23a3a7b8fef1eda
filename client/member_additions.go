package client

import (
	"context"
	"slices"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol/transaction"
)

// learnAddedMembers runs when informant, which may be nil, has answered but another node has not. The client may know
// only one of the running members, so it adds those that the informant can prove.
func (c *Client) learnAddedMembers(informant *nodeConnection) {
	if informant == nil || !c.additionQueries.Allow() {
		return
	}
	go func() {
		ctx, cancel := context.WithTimeout(c.lifetime, c.config.AttemptTimeout)
		defer cancel()
		if network, err := informant.getService().GetNetwork(ctx, &apiv1.GetNetworkRequest{}); err == nil {
			known := c.Members()
			if extended := addApprovedMembers(c.networkID, known, network.MemberAdditions); len(extended) > len(known) {
				_ = c.SetMembers(extended) // Two members have approved each, and a failure keeps the known ones.
			}
		}
	}()
}

// addApprovedMembers removes nobody, because an approved change may never have been applied. known ascends by ID.
func addApprovedMembers(network NetworkID, known []*apiv1.LedgerMember, additions []*apiv1.ChangeLedgerMembers) []*apiv1.LedgerMember {
	known = slices.Clip(known)
	for _, change := range additions {
		approvalCount := 0
		for _, member := range known {
			if transaction.HasMemberApproval(change, network, PublicKey(member.NodeKey)) {
				approvalCount++
			}
		}
		if approvalCount >= 2 && change.GetAdd().GetId() > known[len(known)-1].Id {
			known = append(known, change.Add)
		}
	}
	return known
}
