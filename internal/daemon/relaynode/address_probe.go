package relaynode

import (
	"context"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/platform/transport"
	"github.com/streamjury/streamjury/internal/protocol/wire"
	"github.com/streamjury/streamjury/internal/stream/relayclient"
)

// replicaProbeCount probes miss one of two replicas behind a random load balancer once in 256 checks.
const replicaProbeCount = 8

func newEndpoint(record *apiv1.Relay) *apiv1.RelayEndpoint {
	return &apiv1.RelayEndpoint{RelayId: record.GetId(), NodeKey: record.GetNodeKey(), Address: record.GetAddress()}
}

// ProbeAddress completes a handshake with the node key at the endpoint's address. instanceID is random for each start of
// a daemon, and 0 if the connection ended without it.
func ProbeAddress(ctx context.Context, dial transport.DialFunc, endpoint *apiv1.RelayEndpoint) (instanceID uint64, err error) {
	connection, err := relayclient.Dial(ctx, dial, endpoint)
	if err != nil {
		return 0, err
	}
	defer connection.Close()
	defer context.AfterFunc(ctx, connection.Close)()
	return exchangePing(connection)
}

// exchangePing returns the nonce of the Pong, or 0 if the connection ended without one.
func exchangePing(connection *relayclient.Connection) (nonce uint64, err error) {
	if err := connection.WriteControl(wire.TypePing, &apiv1.Ping{}); err != nil {
		return 0, err
	}
	var pong apiv1.Pong
	if frame, err := connection.ReadFrame(); err == nil && frame.Type() == wire.TypePong {
		err = frame.DecodeControl(&pong)
		return pong.Nonce, err
	}
	return 0, nil
}

// ListInstances returns the instance IDs of the daemons that answer at the endpoint's address. It fails only if none does.
func ListInstances(ctx context.Context, dial transport.DialFunc, endpoint *apiv1.RelayEndpoint) (map[uint64]bool, error) {
	instanceIDs := map[uint64]bool{}
	for index := range replicaProbeCount {
		instanceID, err := ProbeAddress(ctx, dial, endpoint)
		if err != nil && index == 0 {
			return nil, err
		} else if instanceID == 0 {
			break
		}
		instanceIDs[instanceID] = true
	}
	return instanceIDs, nil
}
