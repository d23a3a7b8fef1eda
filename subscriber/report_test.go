package subscriber

import (
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/identity"
)

// prepareReportAfter returns the report with which a new subscription of client leaves its relay because of cause.
func prepareReportAfter(client *Client, cause error) *apiv1.Receipt {
	relay := &apiv1.RelayEndpoint{RelayId: 1}
	keeper := &grantKeeper{current: &grant{epochLength: 1000 * time.Hour, ticket: &apiv1.Ticket{}, relays: []*apiv1.RelayEndpoint{relay}}}
	s := newSubscription(client, identity.GenerateKey(), keeper, Request{})
	s.link = &link{relay: relay, record: s.getRecord(relay)}
	s.recordRelayFailure(cause)
	return s.report
}

func TestOutagesDoNotDelayReportsOfDroppers(t *testing.T) {
	client := NewClient(Config{})
	defer client.Close()
	for range reportBurst {
		require.NotNil(t, prepareReportAfter(client, io.EOF))
	}
	require.Nil(t, prepareReportAfter(client, io.EOF))
	for _, cause := range []error{errBehind, errLateDelivery, errSustainedLoss, errForgedMessage} {
		require.NotNil(t, prepareReportAfter(client, cause), cause)
	}
}
