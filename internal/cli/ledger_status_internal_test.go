package cli

import (
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
)

func TestNodeProblemNamesALyingMember(t *testing.T) {
	answer := &nodeAnswer{status: &apiv1.NodeStatus{MemberFaults: []*apiv1.MemberFault{{MemberId: 3}}}}
	require.Contains(t, describeNodeProblem(answer), "forged entries of members [3]")
	answer.status.Equivocation = &apiv1.Equivocation{Round: 9}
	require.Contains(t, describeNodeProblem(answer), "different histories of round 9")
}
