package cli

import (
	"context"
	"slices"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/client"
	"github.com/streamjury/streamjury/internal/cli/output"
	"github.com/streamjury/streamjury/internal/ledger/figures"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/identity"
	"github.com/streamjury/streamjury/internal/protocol/runlog"
	"github.com/streamjury/streamjury/internal/protocol/transaction"
	"github.com/streamjury/streamjury/subscriber"
)

type streamCommands struct {
	Create      streamCreateCommand      `cmd:"" help:"Create and fund a stream. Repeating the command adds nothing."`
	Import      streamImportCommand      `cmd:"" help:"Create and fund the streams of a CSV file. Repeating the command adds nothing."`
	TopUp       streamTopUpCommand       `cmd:"" help:"Add money to a stream's deposit."`
	Update      streamUpdateCommand      `cmd:"" help:"Change the pay, relay count, deadline, declared rate, offline time or publisher of streams."`
	Close       streamCloseCommand       `cmd:"" help:"Stop streams and free their names. The next settlement refunds what relays can no longer earn."`
	DeclareDead streamDeclareDeadCommand `cmd:"" help:"State that replaced publishers have stopped, so that new subscriptions get no possible gap. A publisher that still runs can then lose confirmed messages unreported."`
	List        streamListCommand        `cmd:"" help:"List streams with their health, their deposits and how long these last."`
	Show        streamShowCommand        `cmd:"" help:"Show one stream and its relays."`
	URL         streamURLCommand         `cmd:"" name:"url" help:"Print the URL that subscribers need."`
}

func isStreamOpen(stream *apiv1.Stream) bool {
	return stream.GetStatus() == apiv1.StreamStatus_STREAM_STATUS_OPEN
}

func (f sponsorSelector) findStream(s *session, name string) (*apiv1.Stream, error) {
	sponsorID, err := f.findSponsorID(s)
	if err != nil {
		return nil, err
	}
	return query(s, func(ledger *client.Client, ctx context.Context, name string) (*apiv1.Stream, error) {
		name, err := resolveStreamName(name, func(name string) (bool, error) { return hasStream(ctx, ledger, sponsorID, name) })
		if err != nil {
			return nil, err
		}
		return ledger.GetStreamByName(ctx, sponsorID, name)
	}, name)
}

func (f sponsorSelector) findSource(s *session, name string) (subscriber.Source, error) {
	if protocol.IsWildcard(name) {
		return f.findWildcardSource(s, name)
	}
	stream, err := f.findStream(s, name)
	if err != nil {
		return subscriber.Source{}, err
	}
	route, err := query(s, (*client.Client).GetStreamRoute, protocol.StreamID(stream.Id))
	if err != nil {
		return subscriber.Source{}, err
	}
	return newSource(route)
}

func describeStream(stream *apiv1.Stream, network *apiv1.Network) output.Record {
	var runwayEpochs, runwayMs, servingRelayCount any
	if standing := stream.Standing; standing != nil {
		runwayEpochs, runwayMs, servingRelayCount = standing.RunwayMs/network.Parameters.EpochMs, standing.RunwayMs, len(standing.ServingPositions)
	}
	return output.NewRecord("id", stream.Id).
		Add("name", stream.Settings.Name).
		Add("status", stream.Status).
		Add("relay_count", stream.Settings.RelayCount).
		Add("pay_per_epoch", stream.Settings.PayPerEpoch).
		Add("deposit", stream.Deposit).
		Add("runway_epochs", runwayEpochs).
		Add("funded_until", output.ConvertTime(stream.Standing.GetFundedUntilMs())).
		Add("total_paid", stream.TotalPaid).
		Add("total_shortfall", stream.TotalShortfall).
		Add("runway_ms", runwayMs).
		Add("serving_relay_count", servingRelayCount).
		Add("health", figures.GetHealthName(stream))
}

func describeStreamWithChanges(stream *apiv1.Stream, network *apiv1.Network) output.Record {
	return describeStream(stream, network).
		Add("next_pay_per_epoch", omitZero(stream.NextPayPerEpoch)).
		Add("next_relay_count", omitZero(stream.NextRelayCount))
}

// printChangedStream shows a stream after an acknowledged transaction.
func (s *session) printChangedStream(streamID uint32) error {
	stream, err := query(s, (*client.Client).GetStream, protocol.StreamID(streamID))
	if err != nil {
		return err
	}
	network, err := s.getNetwork()
	if err != nil {
		return err
	}
	return s.printRecord(describeStreamWithChanges(stream, network))
}

// ownStreamArgument names one of the signing sponsor's streams.
type ownStreamArgument struct {
	sponsorKeyFlag
	Name string `arg:"" help:"Name of the stream."`
}

func (a ownStreamArgument) findOwnStream(s *session) (identity.PrivateKey, uint32, error) {
	key, err := a.loadSponsorKey()
	if err != nil {
		return key, 0, err
	}
	stream, err := sponsorSelector{sponsorKeyFlag: a.sponsorKeyFlag}.findStream(s, a.Name)
	return key, stream.GetId(), err
}

type streamTopUpCommand struct {
	ownStreamArgument
	requestKeyFlag
	Amount uint64 `arg:"" help:"Amount to add."`
}

func (c *streamTopUpCommand) Run(s *session) error {
	action := &apiv1.TopUpStream{Amount: c.Amount}
	var key identity.PrivateKey
	err := c.submitOnce(s, func() (_ identity.PrivateKey, _ transaction.Action, err error) {
		key, action.StreamId, err = c.findOwnStream(s)
		return key, action, err
	})
	if c.RequestKey != nil && client.GetRejectionCode(err) == transaction.Conflict {
		action.StreamId, err = c.findEarlierTopUp(s, key, action.StreamId, err)
	}
	if err != nil {
		return err
	}
	return s.printChangedStream(action.StreamId)
}

// findEarlierTopUp returns the stream and the result of a first attempt that preceded a reuse of the name, or conflict.
func (c *streamTopUpCommand) findEarlierTopUp(s *session, key identity.PrivateKey, newestID uint32, conflict error) (streamID uint32, _ error) {
	newest, err := query(s, (*client.Client).GetStream, protocol.StreamID(newestID))
	if err != nil {
		return 0, err
	}
	streams, err := listStreamsOfSameName(s, newest)
	if err != nil {
		return 0, err
	}
	for _, stream := range streams {
		// An expired copy is never applied, and only reads the first result.
		body := transaction.NewBody(&apiv1.TopUpStream{StreamId: stream.Id, Amount: c.Amount})
		body.RequestId, body.ExpiresAtMs = transaction.DeriveRequestID(*c.RequestKey), 1
		if _, err := s.submitBody(key, body); client.GetRejectionCode(err) != transaction.Conflict {
			return stream.Id, err
		}
	}
	return 0, conflict
}

type streamListCommand struct {
	sponsorSelector
	listFlags
	RunwayBelow *uint32 `placeholder:"EPOCHS" help:"List only streams whose deposit covers fewer epochs than this."`
	Unhealthy   bool    `help:"List only open streams with a problem."`
	Relay       uint32  `placeholder:"ID" help:"List only the streams of this relay."`
}

func (c *streamListCommand) Run(s *session) error {
	sponsorID, err := c.findSponsorID(s)
	if err != nil {
		return err
	}
	network, err := s.getNetwork()
	if err != nil {
		return err
	}
	if err := s.checkRelayFilter(c.Relay); err != nil {
		return err
	}
	request := &apiv1.ListStreamsRequest{SponsorId: uint32(sponsorID), RelayId: c.Relay, Unhealthy: c.Unhealthy}
	if c.RunwayBelow != nil {
		if request.RunwayBelowEpochs = *c.RunwayBelow; request.RunwayBelowEpochs == 0 {
			return newUsageError("--runway-below is 0, expected at least 1")
		}
	}
	return c.printList(s, listRecords(s, (*client.Client).ListStreams, request, (*apiv1.ListStreamsResponse).GetStreams,
		func(stream *apiv1.Stream) output.Record { return describeStream(stream, network) }))
}

type streamShowCommand struct {
	sponsorSelector
	Name string `arg:"" optional:"" help:"Name of the stream."`
	ID   uint32 `placeholder:"ID" help:"ID of the stream, in place of its name."`
}

func (c *streamShowCommand) Run(s *session) (err error) {
	var stream *apiv1.Stream
	switch {
	case (c.Name == "") == (c.ID == 0):
		return newUsageError("expected either a stream name or --id")
	case c.ID != 0:
		stream, err = query(s, (*client.Client).GetStream, protocol.StreamID(c.ID))
	default:
		stream, err = c.findStream(s, c.Name)
	}
	if err != nil {
		return err
	}
	network, err := s.getNetwork()
	if err != nil {
		return err
	}
	positions := make([]output.Record, len(stream.RelayIds))
	for position, relayID := range stream.RelayIds {
		var subscriberCount any
		if position < len(stream.SubscriberCounts) {
			subscriberCount = stream.SubscriberCounts[position]
		}
		positions[position] = output.NewRecord("position", position).Add("relay_id", omitZero(relayID)).Add("subscriber_count", subscriberCount).
			Add("serving", slices.Contains(stream.Standing.GetServingPositions(), uint32(position)))
	}
	return s.printRecord(describeStreamWithChanges(stream, network).
		Add("total_funded", stream.TotalFunded).
		Add("refund", stream.Refund).
		Add("sponsor_id", stream.SponsorId).
		Add("publisher_key", stream.Settings.PublisherKey).
		Add("min_relay_stake", stream.Settings.MinRelayStake).
		Add("deadline_ms", stream.Settings.DeadlineMs).
		Add("declared_messages_per_s", omitZero(stream.Settings.DeclaredMessagesPerS)).
		Add("max_offline_ms", runlog.GetMaxOfflineMs(stream.Settings)).
		Add("messages_per_epoch", stream.MessagesPerEpoch).
		Add("rate_reported_at", output.ConvertTime(stream.RateReportedAtMs)).
		Add("audience_reported_at", output.ConvertTime(stream.AudienceReportedAtMs)).
		Add("deliveries_per_epoch", stream.Standing.GetDeliveriesPerEpoch()).
		Add("covered_pay_percent", stream.CoveredPercent).
		Add("problems", describeAll(stream.Standing.GetProblems(), describeProblem)).
		Add("positions", positions))
}

func describeProblem(problem apiv1.StreamProblem) output.Record {
	return output.NewRecord("problem", problem).Add("explanation", figures.ExplainProblem(problem))
}

// omitZero returns the absent value for an ID or epoch of 0.
func omitZero[Number uint32 | uint64](number Number) any {
	if number == 0 {
		return nil
	}
	return number
}

type streamURLCommand struct {
	sponsorSelector
	Name string `arg:"" help:"Name of the stream, or a wildcard such as scores/*."`
}

func (c *streamURLCommand) Run(s *session) error {
	source, err := c.findSource(s, c.Name)
	if err != nil {
		return err
	}
	return s.printValue("url", source)
}
