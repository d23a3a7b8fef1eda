package dashboard

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"net/http"
	"slices"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/client"
	"github.com/streamjury/streamjury/internal/ledger/figures"
	"github.com/streamjury/streamjury/internal/protocol"
)

// This file has the pages that show which stream paid which relay: by sponsor, by stream and by relay.

func (s *server) listCharges(ctx context.Context, sponsorID uint32, epoch uint64, requested *apiv1.Page) (*apiv1.ListStatementLinesResponse, error) {
	return s.client.ListStatementLines(ctx, &apiv1.ListStatementLinesRequest{SponsorId: sponsorID, Epochs: getEpochsEndingAt(epoch, 1), Page: requested})
}

// chargePage is a part of a sponsor's TotalCount charges in one epoch.
type chargePage struct {
	*apiv1.ListStatementLinesResponse
	TotalCount int
}

func (s *server) queryChargePage(ctx context.Context, sponsorID uint32, epoch uint64, requested *apiv1.Page) (listed chargePage, err error) {
	if listed.ListStatementLinesResponse, err = s.listCharges(ctx, sponsorID, epoch, requested); err != nil {
		return chargePage{}, err
	}
	request := &apiv1.ListStatementLinesRequest{SponsorId: sponsorID, Epochs: getEpochsEndingAt(epoch, 1)}
	listed.TotalCount, err = countRows(client.IteratePages(ctx, s.client.ListStatementColumns, request), (*apiv1.StatementColumns).GetEpochs)
	return listed, err
}

// settledEpoch is the epoch of a page. Older and Newer are 0 when that epoch is not settled.
type settledEpoch struct{ Epoch, Older, Newer uint64 }

func (p *parameters) parseSettledEpoch(network *apiv1.Network) settledEpoch {
	epoch, lastEpoch := p.parseID(), network.Status.GetSettledEpoch()
	if p.err == nil && (epoch == 0 || epoch > lastEpoch) {
		p.err = fmt.Errorf("%w: settlement of epoch %d", client.ErrNotFound, epoch)
	}
	return settledEpoch{Epoch: epoch, Older: epoch - 1, Newer: (epoch + 1) % (lastEpoch + 1)}
}

type chargesData struct {
	settledEpoch
	Sponsor *apiv1.Sponsor
	chargePage
}

func (s *server) loadCharges(ctx context.Context, request *http.Request, network *apiv1.Network) (loaded page, err error) {
	p := parameters{request: request}
	data, sponsorID := &chargesData{settledEpoch: p.parseSettledEpoch(network)}, uint32(p.parseUnsigned("sponsor", request.FormValue("sponsor"), 32))
	if p.err != nil {
		return page{}, p.err
	}
	if data.Sponsor, err = s.client.GetSponsor(ctx, protocol.SponsorID(sponsorID)); err == nil {
		data.chargePage, err = s.queryChargePage(ctx, sponsorID, data.Epoch, p.parsePage())
	}
	return page{Template: "charges", Title: fmt.Sprintf("Epoch %d by stream", data.Epoch), Section: "/settlements", Data: data}, err
}

type streamEpochsData struct {
	Stream *apiv1.Stream
	Epochs *apiv1.EpochRange
	// Charges descend by epoch.
	Charges            []*apiv1.StatementLine
	FirstRetainedEpoch uint64
	NextPageToken      string
}

// listStreamCharges takes at most chartEpochCount epochs. firstRetainedEpoch is that of queryRetained.
func (s *server) listStreamCharges(ctx context.Context, id uint32, epochs *apiv1.EpochRange) (_ []*apiv1.StatementLine, firstRetainedEpoch uint64, _ error) {
	return queryRetained(epochs, func(retained *apiv1.EpochRange) ([]*apiv1.StatementLine, error) {
		statement, err := s.client.ListStatementLines(ctx, &apiv1.ListStatementLinesRequest{StreamId: id, Epochs: retained, Page: &apiv1.Page{Size: chartEpochCount}})
		return statement.GetLines(), err
	})
}

// findLastPayingEpoch returns a settled epoch after which stream has no charge so far. Late evidence is paid after the closure.
func (s *server) findLastPayingEpoch(ctx context.Context, stream *apiv1.Stream, network *apiv1.Network) (uint64, error) {
	settledEpoch, closedAtMs := network.Status.GetSettledEpoch(), stream.LastRoute.GetClosedAtMs()
	if closedAtMs == 0 {
		return settledEpoch, nil
	}
	lastEpoch := min(max(figures.NewCalendar(network).GetEpoch(closedAtMs), 1), settledEpoch)
	request := &apiv1.ListStatementLinesRequest{StreamId: stream.Id, Epochs: &apiv1.EpochRange{FirstEpoch: lastEpoch, LastEpoch: settledEpoch}}
	for statement, err := range client.IteratePages(ctx, s.client.ListStatementLines, request) {
		if err != nil {
			return 0, err
		}
		for _, line := range statement.Lines {
			lastEpoch = line.Epoch
		}
	}
	return lastEpoch, nil
}

func (s *server) loadStreamEpochs(ctx context.Context, request *http.Request, network *apiv1.Network) (page, error) {
	p := parameters{request: request}
	id := p.parseID32()
	if p.err != nil {
		return page{}, p.err
	}
	stream, err := s.client.GetStream(ctx, protocol.StreamID(id))
	if err != nil {
		return page{}, err
	}
	lastEpoch, err := s.findLastPayingEpoch(ctx, stream, network)
	epochs, nextPageToken := p.parseEpochPage(lastEpoch)
	if err = cmp.Or(p.err, err); err != nil {
		return page{}, err
	}
	data := &streamEpochsData{Stream: stream, Epochs: epochs, NextPageToken: nextPageToken}
	data.Charges, data.FirstRetainedEpoch, err = s.listStreamCharges(ctx, id, epochs)
	slices.Reverse(data.Charges)
	return page{Template: "stream_epochs", Title: stream.Settings.GetName() + " by epoch", Section: "/streams", Data: data}, err
}

type streamPayment struct {
	StreamID uint32
	Name     string
	Amount   uint64
	Cause    apiv1.ReductionCause
}

// listStreamPayments ascends by stream ID, and includes the changed streams that paid nothing.
func listStreamPayments(earning *apiv1.Earning) []streamPayment {
	payments := map[uint32]streamPayment{}
	for index := range min(len(earning.StreamIds), len(earning.StreamNames), len(earning.StreamAmounts)) {
		payments[earning.StreamIds[index]] = streamPayment{StreamID: earning.StreamIds[index], Name: earning.StreamNames[index], Amount: earning.StreamAmounts[index]}
	}
	for _, change := range earning.StreamChanges {
		payments[change.StreamId] = streamPayment{change.StreamId, change.StreamName, payments[change.StreamId].Amount, change.Cause}
	}
	return slices.SortedFunc(maps.Values(payments), func(a, b streamPayment) int { return cmp.Compare(a.StreamID, b.StreamID) })
}

type relayPaymentData struct {
	settledEpoch
	RelayID uint32
	// Earnings is empty for an epoch before the relay joined, and otherwise has one element.
	Earnings      []*apiv1.Earning
	Payments      []streamPayment
	PaymentCount  int
	NextPageToken string
}

func (s *server) loadRelayPayment(ctx context.Context, request *http.Request, network *apiv1.Network) (page, error) {
	p := parameters{request: request}
	data := &relayPaymentData{settledEpoch: p.parseSettledEpoch(network), RelayID: uint32(p.parseUnsigned("relay", request.PathValue("relay"), 32))}
	firstIndex := int(p.parseNumber("page"))
	if p.err != nil {
		return page{}, p.err
	}
	response, err := s.client.ListEarnings(ctx, &apiv1.ListEarningsRequest{
		RelayId: data.RelayID, Epochs: getEpochsEndingAt(data.Epoch, 1), IncludeUnpaid: true, IncludeStreams: true, IncludeStreamNames: true, IncludeReductions: true,
	})
	data.Earnings = response.GetEarnings()
	for _, earning := range data.Earnings {
		data.Payments = listStreamPayments(earning)
	}
	data.PaymentCount = len(data.Payments)
	data.Payments, data.NextPageToken = cutPage(data.Payments, firstIndex)
	return page{Template: "relay_payment", Title: fmt.Sprintf("Relay %d in epoch %d", data.RelayID, data.Epoch), Section: "/settlements", Data: data}, err
}
