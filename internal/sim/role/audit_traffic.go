package role

import (
	"context"
	"net"
	"net/http"
	"strings"

	"github.com/streamjury/streamjury/api/v1/apiv1connect"
	"github.com/streamjury/streamjury/internal/platform/transport"
	"github.com/streamjury/streamjury/internal/sim/netfault"
	"github.com/streamjury/streamjury/internal/sim/plan"
	"github.com/streamjury/streamjury/internal/sim/record"
)

// No daemon's own count of its audit traffic is used. Frames are counted at the relays' sockets, calls at the sponsor's
// handlers, transactions in the ledger's export, and bytes at the auditors' dialers.

// recordOverheadBytes is what a TLS 1.3 record adds to its content.
const recordOverheadBytes = 22

func (e *environment) addAuditBytes(byteCount int) {
	e.recorder.AddToSeries(record.SeriesAuditBytes, int64(byteCount))
}

// newAuditorDialer returns the general dialer of a relay or a sponsor node, which contacts sponsor nodes only for the audit.
func (e *environment) newAuditorDialer() transport.DialFunc {
	return e.countBytesWith(plan.RoleSponsor, e.newDialer(netfault.OriginOther), e.addAuditBytes)
}

// newCovertDialer returns the dialer of samples and probes. It counts the attempts that no relay sees.
func (e *environment) newCovertDialer(origin netfault.Origin) transport.DialFunc {
	dial := transport.NewCountingDial(e.newDialer(origin), e.addAuditBytes)
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		socket, err := dial(ctx, network, address)
		if err != nil {
			e.recorder.AddAuditMessages(record.AuditSampleControl, 1)
		}
		return socket, err
	}
}

// countAuditCalls wraps the handler of an issuer or a sentinel.
func (e *environment) countAuditCalls(next http.Handler) http.Handler {
	return http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		switch path := request.URL.Path; {
		case path == apiv1connect.IssuerServiceIssueAuditTicketsProcedure:
			e.recorder.AddAuditMessages(record.AuditTicket, record.MessagesPerCall)
		case path == apiv1connect.IssuerServiceSubmitReceiptProcedure:
			e.recorder.AddAuditMessages(record.AuditWithholdingReceipt, record.MessagesPerCall)
			e.addAuditBytes(int(max(0, request.ContentLength)) + record.CallOverheadBytes)
		case strings.Contains(path, apiv1connect.SentinelServiceName):
			e.recorder.AddAuditMessages(record.AuditSentinelCall, record.MessagesPerCall)
		}
		next.ServeHTTP(response, request)
	})
}
