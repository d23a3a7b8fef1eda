package auditnode

import (
	"context"
	"net"
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol/identity"
)

func TestControlWithoutARouteFailsOnlyWhileItAwaitsAVerdict(t *testing.T) {
	tested := newTestAuditor(func(context.Context, string, string) (net.Conn, error) { return nil, &net.DNSError{IsNotFound: true} })
	control := &apiv1.Relay{NodeKey: identity.GenerateKey().Public().Bytes(), Address: "relay.invalid:1", Status: apiv1.RelayStatus_RELAY_STATUS_ACTIVE}
	require.NotErrorIs(t, tested.dialControl(t.Context(), control), errUnreachable)
	control.OpenCaseId = 1
	require.ErrorIs(t, tested.dialControl(t.Context(), control), errUnreachable)
	control.Status = apiv1.RelayStatus_RELAY_STATUS_SUSPENDED
	require.NotErrorIs(t, tested.dialControl(t.Context(), control), errUnreachable)
}
