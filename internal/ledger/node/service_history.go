package node

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"connectrpc.com/connect"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/archive"
	"github.com/streamjury/streamjury/internal/ledger/state"
	"github.com/streamjury/streamjury/internal/protocol"
)

// maxCasesPerPage keeps a page near 2 MB: a case with two juries' votes takes several kilobytes.
const maxCasesPerPage = 500

// waitForArchive returns once the archive includes everything that any node acknowledged before the call. Without the barrier,
// the archive would take a history that is still being replayed for another one.
func (s *service) waitForArchive(ctx context.Context) error {
	if err := s.passBarrier(ctx); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, queryTimeout)
	defer cancel()
	s.ledger.read(func(*state.State) {}) // An Apply in progress enqueues its events before it unlocks.
	if err := s.ledger.archive.WaitUntilCurrent(ctx); err != nil {
		return newError(connect.CodeUnavailable, "node %d: %w", s.id, err)
	}
	return nil
}

// queryArchive answers a linearizable query of the history.
func queryArchive[Response any](ctx context.Context, s *service, query func(*archive.Archive) (*Response, error)) (*Response, error) {
	if err := s.waitForArchive(ctx); err != nil {
		return nil, err
	}
	release, err := s.archiveQueries.acquire(ctx, s.identifyCaller(ctx))
	if err != nil {
		return nil, err
	}
	defer release()
	firstEpoch := s.ledger.archive.GetFirstRetainedEpoch()
	response, err := query(s.ledger.archive)
	if s.ledger.archive.GetFirstRetainedEpoch() != firstEpoch {
		return nil, newError(connect.CodeUnavailable, "node %d deleted old parts of its index during the query", s.id)
	}
	return response, convertArchiveError(err)
}

func convertArchiveError(err error) error {
	if errors.Is(err, archive.ErrNotRetained) {
		return connect.NewError(connect.CodeOutOfRange, err)
	}
	return err
}

// listArchive is queryArchive for one page of a list.
func listArchive[Element any](
	ctx context.Context, s *service, requested *apiv1.Page, list func(*archive.Archive, archive.Page) ([]Element, uint64, error),
) (elements []Element, nextToken string, err error) {
	page, err := parsePage(requested)
	if err != nil {
		return nil, "", err
	}
	_, err = queryArchive(ctx, s, func(events *archive.Archive) (_ *struct{}, err error) {
		var nextCursor uint64
		elements, nextCursor, err = list(events, page)
		nextToken = formatPageToken(nextCursor)
		return nil, err
	})
	return elements, nextToken, err
}

func (s *service) GetCase(ctx context.Context, request *apiv1.GetCaseRequest) (*apiv1.Case, error) {
	id := protocol.CaseID(request.Id)
	record, err := queryState(ctx, s, func(ledger *state.State) (*apiv1.Case, error) { return ledger.GetCase(id), nil })
	if record == nil && err == nil {
		record, err = queryArchive(ctx, s, func(events *archive.Archive) (*apiv1.Case, error) { return events.GetClosedCase(id) })
	}
	if err != nil {
		return nil, err
	}
	return requireFound(record, "case %d", id)
}

func (s *service) ListCases(ctx context.Context, request *apiv1.ListCasesRequest) (*apiv1.ListCasesResponse, error) {
	if !request.Closed {
		return s.listOpenCases(ctx, request)
	}
	cases, nextToken, err := listArchive(ctx, s, request.Page, func(events *archive.Archive, page archive.Page) ([]*apiv1.Case, uint64, error) {
		page.Size = min(page.Size, maxCasesPerPage)
		return events.ListClosedCases(protocol.RelayID(request.AccusedId), request.Verdict, page)
	})
	return &apiv1.ListCasesResponse{Cases: cases, NextPageToken: nextToken}, err
}

func (s *service) listOpenCases(ctx context.Context, request *apiv1.ListCasesRequest) (*apiv1.ListCasesResponse, error) {
	page, err := parsePage(request.Page)
	if err != nil {
		return nil, err
	}
	if request.Verdict != apiv1.Verdict_VERDICT_UNSPECIFIED {
		return nil, newError(connect.CodeInvalidArgument, "verdict is %s, but open cases have none; set closed", request.Verdict)
	}
	return scanState(ctx, s, func(ledger *state.State) (*apiv1.ListCasesResponse, error) {
		response := &apiv1.ListCasesResponse{}
		var ids []protocol.CaseID
		for _, open := range ledger.GetCourt().ListCases() {
			if cmp.Or(request.AccusedId, open.AccusedId) != open.AccusedId || cmp.Or(request.Status, open.Status) != open.Status {
				continue
			}
			if response.TotalCount++; page.Cursor == 0 || open.Id <= page.Cursor {
				ids = append(ids, protocol.CaseID(open.Id))
			}
		}
		slices.SortFunc(ids, func(a, b protocol.CaseID) int { return cmp.Compare(b, a) })
		if size := min(page.Size, maxCasesPerPage); len(ids) > size {
			ids, response.NextPageToken = ids[:size], formatPageToken(uint64(ids[size]))
		}
		response.Cases = getRecords(ids, ledger.GetCase)
		return response, nil
	})
}

func (s *service) GetMembership(ctx context.Context, request *apiv1.GetMembershipRequest) (*apiv1.Membership, error) {
	membership, err := queryArchive(ctx, s, func(events *archive.Archive) (*apiv1.Membership, error) {
		return events.GetMembership(protocol.Epoch(request.Epoch))
	})
	if err != nil {
		return nil, err
	}
	return requireFound(membership, "membership of epoch %d", request.Epoch)
}

func (s *service) GetSettlement(ctx context.Context, request *apiv1.GetSettlementRequest) (*apiv1.Settlement, error) {
	settlement, err := queryArchive(ctx, s, func(events *archive.Archive) (*apiv1.Settlement, error) {
		return events.GetSettlement(protocol.Epoch(request.Epoch), request.IncludeCharges)
	})
	if err != nil {
		return nil, err
	}
	return requireFound(settlement, "settlement of epoch %d", request.Epoch)
}

func (s *service) ListEpochSummaries(ctx context.Context, request *apiv1.ListEpochSummariesRequest) (*apiv1.ListEpochSummariesResponse, error) {
	if err := s.waitForPassedEpochs(ctx, request.Epochs); err != nil {
		return nil, err
	}
	summaries, nextToken, err := listArchive(ctx, s, request.Page, func(events *archive.Archive, page archive.Page) ([]*apiv1.EpochSummary, uint64, error) {
		return events.ListEpochSummaries(request.Epochs, page)
	})
	return &apiv1.ListEpochSummariesResponse{Summaries: summaries, NextPageToken: nextToken}, err
}
