package transaction

import (
	"slices"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/identity"
)

const (
	joinProofDomain    identity.Domain = "join-proof"
	adminProofDomain   identity.Domain = "admin-proof"
	memberChangeDomain identity.Domain = "member-change"
)

// SignJoinProof returns JoinRelay.node_signature: nodeKey's consent to be bonded by owner. Without it anyone
// could register another operator's node key first and collect that node's pay.
func SignJoinProof(nodeKey identity.PrivateKey, network protocol.NetworkID, owner identity.PublicKey) []byte {
	return nodeKey.Sign(joinProofDomain, network, owner[:])
}

// VerifyJoinProof reports whether proof is the result of SignJoinProof for nodeKey and owner.
func VerifyJoinProof(nodeKey identity.PublicKey, network protocol.NetworkID, owner identity.PublicKey, proof []byte) bool {
	return nodeKey.Verify(joinProofDomain, network, owner[:], proof)
}

// SignAdminProof returns ReplaceAdminKey.admin_signature. Without it a mistyped key would leave the network with no admin.
func SignAdminProof(nextKey identity.PrivateKey, network protocol.NetworkID, currentKey identity.PublicKey) []byte {
	return nextKey.Sign(adminProofDomain, network, currentKey[:])
}

// VerifyAdminProof reports whether proof is the result of SignAdminProof for nextKey and currentKey.
func VerifyAdminProof(nextKey identity.PublicKey, network protocol.NetworkID, currentKey identity.PublicKey, proof []byte) bool {
	return nextKey.Verify(adminProofDomain, network, currentKey[:], proof)
}

// ApproveMemberChange appends the approval of each of nodeKeys to change, and returns change.
func ApproveMemberChange(change *apiv1.ChangeLedgerMembers, network protocol.NetworkID, nodeKeys ...identity.PrivateKey) *apiv1.ChangeLedgerMembers {
	for _, nodeKey := range nodeKeys {
		change.Approvals = append(change.Approvals, nodeKey.Sign(memberChangeDomain, network, encodeMemberChange(change)))
	}
	return change
}

// HasMemberApproval reports whether one of the approvals of change is by nodeKey.
func HasMemberApproval(change *apiv1.ChangeLedgerMembers, network protocol.NetworkID, nodeKey identity.PublicKey) bool {
	encoded := encodeMemberChange(change)
	return slices.ContainsFunc(change.Approvals, func(approval []byte) bool { return nodeKey.Verify(memberChangeDomain, network, encoded, approval) })
}

func encodeMemberChange(change *apiv1.ChangeLedgerMembers) []byte {
	encoded, _ := (&apiv1.ChangeLedgerMembers{Add: change.Add, RemoveId: change.RemoveId}).MarshalVT() // The generated encoder has no failure path.
	return encoded
}
