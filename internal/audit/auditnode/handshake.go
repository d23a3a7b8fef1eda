package auditnode

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"gonum.org/v1/gonum/stat/sampleuv"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/client"
	"github.com/streamjury/streamjury/internal/audit"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/stream/relayclient"
)

// errUnreachable distinguishes a failed handshake from a failure to read the relay's address, or of the auditor's own host.
var errUnreachable = errors.New("relay is unreachable")

var errNoRoute = errors.New("this host has no route to the relay")

func (a *auditor) fetchRelay(ctx context.Context, relay protocol.RelayID) (*apiv1.Relay, error) {
	queryContext, cancelQuery := context.WithTimeout(ctx, requestTimeout)
	defer cancelQuery()
	return a.Client.GetRelay(queryContext, relay)
}

func (a *auditor) attemptHandshake(ctx context.Context, relay protocol.RelayID) error {
	record, err := a.fetchRelay(ctx, relay)
	if err != nil {
		return err
	}
	return a.dialRelay(ctx, record)
}

// dialControl counts a missing route as errUnreachable while the control awaits a verdict. The ledger counts that relay
// toward a shared outage only afterwards, and a partition may cut off some relays' name servers too.
func (a *auditor) dialControl(ctx context.Context, record *apiv1.Relay) error {
	err := a.dialRelay(ctx, record)
	if errors.Is(err, errNoRoute) && record.GetOpenCaseId() != 0 && record.GetStatus() == apiv1.RelayStatus_RELAY_STATUS_ACTIVE {
		return fmt.Errorf("%w: %w", errUnreachable, err)
	}
	return err
}

func (a *auditor) dialRelay(ctx context.Context, record *apiv1.Relay) error {
	endpoint := &apiv1.RelayEndpoint{RelayId: record.GetId(), NodeKey: record.GetNodeKey(), Address: record.GetAddress()}
	timeout := min(max(a.epochLength/40, time.Second), requestTimeout)
	dialContext, cancelDial := context.WithTimeout(ctx, timeout)
	defer cancelDial()
	a.meter.addMessages(kindSubscription, 2)
	endMeasurement := a.delays.startMeasurement()
	connection, err := relayclient.Dial(dialContext, a.AuditDial, endpoint)
	if wasDelayed := endMeasurement() > timeout/delayDivisor; err != nil {
		switch {
		case wasDelayed && dialContext.Err() != nil:
			return err
		case isMissingRoute(err):
			return fmt.Errorf("%w: %w", errNoRoute, err)
		case isLocalDialError(err):
			return err
		}
		return fmt.Errorf("%w: %w", errUnreachable, err)
	}
	connection.Close()
	return nil
}

// DrawRelays returns up to count distinct members of epoch, at random by stake. It omits excluded and the long absent.
func DrawRelays(ctx context.Context, ledger *client.Client, epoch protocol.Epoch, count int, excluded ...protocol.RelayID) (drawn []protocol.RelayID, err error) {
	membership, err := ledger.GetMembership(ctx, epoch)
	if err != nil || len(membership.GetRelayIds()) == 0 {
		return nil, err
	}
	weights := make([]float64, len(membership.GetRelayIds()))
	for index, relay := range membership.GetRelayIds() {
		_, isLongAbsent := slices.BinarySearch(membership.GetLongAbsentRelayIds(), relay)
		if !slices.Contains(excluded, protocol.RelayID(relay)) && !isLongAbsent {
			weights[index] = float64(membership.GetStakes()[index])
		}
	}
	members := sampleuv.NewWeighted(weights, nil)
	for index, isDrawn := members.Take(); isDrawn && len(drawn) < count; index, isDrawn = members.Take() {
		drawn = append(drawn, protocol.RelayID(membership.GetRelayIds()[index]))
	}
	return drawn, nil
}

func (a *auditor) surveyRelays(ctx context.Context, survey audit.SurveyRelays) audit.SurveyEnded {
	snapshot, ended, results := a.View.GetSnapshot(), audit.SurveyEnded{Accused: survey.Accused}, make(chan error)
	queryContext, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	// An unavailable membership leaves both counts at 0.
	drawn, _ := DrawRelays(queryContext, a.Client, protocol.Epoch(snapshot.Status.GetEpoch()), survey.Count, survey.Accused, protocol.RelayID(snapshot.Relay.GetId()))
	for _, relay := range drawn {
		go func() {
			record, err := a.fetchRelay(ctx, relay)
			if err == nil {
				err = a.dialControl(ctx, record)
			}
			results <- err
		}()
	}
	for range drawn {
		if err := <-results; err == nil {
			ended.AttemptCount++
		} else if errors.Is(err, errUnreachable) {
			ended.AttemptCount, ended.FailedCount = ended.AttemptCount+1, ended.FailedCount+1
		}
	}
	return ended
}
