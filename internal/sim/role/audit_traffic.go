package role

import (
	"context"
	"net"
	"slices"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/audit"
	"github.com/streamjury/streamjury/internal/sim/netfault"
	"github.com/streamjury/streamjury/internal/sim/plan"
	"github.com/streamjury/streamjury/internal/sim/record"
	"github.com/streamjury/streamjury/internal/transport"
	"github.com/streamjury/streamjury/internal/wire"
)

// recordOverheadBytes is what a TLS 1.3 record adds to its content.
const recordOverheadBytes = 22

// pingRecordBytes identifies a Ping among the encrypted writes of a covert subscription.
var pingRecordBytes = recordOverheadBytes + len(wire.EncodeControl(wire.TypePing, &apiv1.Ping{}))

// meterAudit implements audit.Meter.
func (e *environment) meterAudit(kind audit.MessageKind, messageCount, byteCount int) {
	if !e.recorder.AddToSeries(record.SeriesAuditMessages, int64(messageCount)) {
		return
	}
	e.recorder.AddToSeries(record.SeriesAuditBytes, int64(byteCount))
	e.recorder.AddToCounter(record.GetAuditCounter(string(kind)), messageCount)
	if slices.Contains(record.ListObservedKinds(), kind) {
		e.recorder.AddToSeries(record.GetMeteredSeries(kind), int64(messageCount))
	}
	switch kind {
	case audit.KindSubscription, audit.KindDelivery, audit.KindTicketRequest, audit.KindForwardedReport:
		e.recorder.AddToSeries(record.SeriesMeteredSocketBytes, int64(byteCount))
	default:
	}
}

// observeAudit counts audit messages that the simulator's own hooks saw, whatever the daemons' meter says.
func (e *environment) observeAudit(kind audit.MessageKind, messageCount int) {
	e.recorder.AddToSeries(record.GetObservedSeries(kind), int64(messageCount))
}

func (e *environment) observeAuditBytes(byteCount int) {
	e.recorder.AddToSeries(record.SeriesObservedAuditBytes, int64(byteCount))
}

// newAuditorDialer returns the general dialer of a relay or a sponsor node, which contacts sponsor nodes only for
// audit tickets and to forward reports.
func (e *environment) newAuditorDialer() transport.DialFunc {
	return e.countBytesWith(plan.RoleSponsor, e.newDialer(netfault.OriginOther), e.observeAuditBytes)
}

// newCovertDialer returns the dialer of covert subscriptions.
func (e *environment) newCovertDialer(origin netfault.Origin) transport.DialFunc {
	dial := transport.NewCountingDial(e.newDialer(origin), e.observeAuditBytes)
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		e.observeAudit(audit.KindSubscription, 1)
		socket, err := dial(ctx, network, address)
		if err != nil {
			return nil, err
		}
		return covertConnection{Conn: socket, env: e}, nil
	}
}

type covertConnection struct {
	net.Conn
	env *environment
}

func (c covertConnection) Write(data []byte) (int, error) {
	if len(data) == pingRecordBytes {
		c.env.observeAudit(audit.KindPing, 1)
	}
	return c.Conn.Write(data)
}
