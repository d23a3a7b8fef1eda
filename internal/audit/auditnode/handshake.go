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

// ListStakes returns the members of epoch with their stakes, without excluded and the long absent.
func ListStakes(ctx context.Context, ledger *client.Client, epoch protocol.Epoch, excluded ...protocol.RelayID) (ids []protocol.RelayID, stakes []float64, err error) {
	membership, err := ledger.GetMembership(ctx, epoch)
	for index, id := range membership.GetRelayIds() {
		_, isLongAbsent := slices.BinarySearch(membership.GetLongAbsentRelayIds(), id)
		if stake := membership.GetStakes()[index]; stake > 0 && !slices.Contains(excluded, protocol.RelayID(id)) && !isLongAbsent {
			ids, stakes = append(ids, protocol.RelayID(id)), append(stakes, float64(stake))
		}
	}
	return ids, stakes, err
}

func (a *auditor) surveyRelays(ctx context.Context, survey audit.SurveyRelays) audit.SurveyEnded {
	snapshot, ended := a.View.GetSnapshot(), audit.SurveyEnded{Accused: survey.Accused}
	queryContext, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	ids, stakes, err := ListStakes(queryContext, a.Client, protocol.Epoch(snapshot.Status.GetEpoch()), survey.Accused, protocol.RelayID(snapshot.Relay.GetId()))
	if err != nil || len(ids) == 0 {
		return ended
	}
	members, results, drawnCount := sampleuv.NewWeighted(stakes, nil), make(chan error), 0
	for index, isDrawn := members.Take(); isDrawn && drawnCount < survey.Count; index, isDrawn = members.Take() {
		drawnCount++
		go func() {
			record, err := a.fetchRelay(ctx, ids[index])
			if err == nil {
				err = a.dialControl(ctx, record)
			}
			results <- err
		}()
	}
	for range drawnCount {
		if err := <-results; err == nil {
			ended.AttemptCount++
		} else if errors.Is(err, errUnreachable) {
			ended.AttemptCount, ended.FailedCount = ended.AttemptCount+1, ended.FailedCount+1
		}
	}
	return ended
}
