package node

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"connectrpc.com/connect"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/archive"
	"github.com/streamjury/streamjury/internal/ledger/figures"
	"github.com/streamjury/streamjury/internal/ledger/rpc"
	"github.com/streamjury/streamjury/internal/ledger/state"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/identity"
)

// statementColumnsPageSize keeps a page near 1 MB, and under 8 MB with the longest names.
const statementColumnsPageSize = 32_768

// checkPeriod refuses a period that is malformed, or for which the history has no movements at all.
func (s *service) checkPeriod(period *apiv1.Period, rulesVersion uint32) error {
	switch startMs, endMs, booksStartMs := period.GetStartMs(), period.GetEndMs(), s.ledger.archive.GetBooksStartMs(); {
	case startMs < 0 || endMs != 0 && endMs < startMs:
		return newError(connect.CodeInvalidArgument, "period has start_ms %d and end_ms %d, expected 0 <= start_ms <= end_ms", startMs, endMs)
	case rulesVersion < 2:
		return newError(connect.CodeInvalidArgument, "ledger rules 1 record no movements; account statements begin with the activation of rules 2")
	case endMs != 0 && endMs < booksStartMs:
		return newError(connect.CodeInvalidArgument, "period ends before %s, when the ledger began to record movements", time.UnixMilli(booksStartMs).UTC().Format(time.RFC3339))
	}
	return nil
}

func (s *service) GetAccountStatement(ctx context.Context, request *apiv1.GetAccountStatementRequest) (*apiv1.AccountStatement, error) {
	key, err := parseKey("key", request.Key)
	if err != nil {
		return nil, err
	}
	if err := s.waitForPassedEnd(ctx, request.Period.GetEndMs()); err != nil {
		return nil, err
	}
	statement, isClosed, err := s.readStatement(ctx, key, request.Period)
	if err != nil || isClosed {
		return statement, err
	}
	if err := s.waitForLedgerTime(ctx, statement.Period.EndMs); err != nil {
		return nil, err
	}
	statement, _, err = s.readStatement(ctx, key, statement.Period)
	return statement, err
}

// readStatement returns a statement that includes every movement so far, as far as period does. Unless isClosed, the
// statement's period can still gain movements.
func (s *service) readStatement(ctx context.Context, key identity.PublicKey, period *apiv1.Period) (_ *apiv1.AccountStatement, isClosed bool, err error) {
	var sponsorID protocol.SponsorID
	var rulesVersion uint32
	present, err := scanState(ctx, s, func(ledger *state.State) (*archive.Present, error) {
		sponsorID, rulesVersion = figures.GetOwnSponsorID(ledger, key), ledger.GetRulesVersion()
		return &archive.Present{TimeMs: int64(ledger.GetTime()), RecordCount: s.ledger.getRecordCount(), Holdings: figures.GetHoldings(ledger, key), RulesVersion: rulesVersion}, nil
	})
	if err != nil {
		return nil, false, err
	}
	present.GenesisHoldings = figures.GetGenesisHoldings(s.config.Genesis, key)
	statement, err := queryArchive(ctx, s, func(events *archive.Archive) (*apiv1.AccountStatement, error) {
		if err := s.checkPeriod(period, rulesVersion); err != nil {
			return nil, err
		}
		statement, err := events.GetStatement(archive.Book{Key: key}, period, *present)
		if err == nil && sponsorID != 0 {
			var claims *apiv1.AccountStatement
			claims, err = events.GetStatement(archive.Book{SponsorID: sponsorID}, period, *present)
			statement.WithheldPay, statement.Period.EndMs = claims.WithheldPay, max(statement.Period.EndMs, claims.Period.EndMs)
		}
		if err != nil {
			return nil, err
		}
		startMs := max(statement.Period.StartMs, s.config.Genesis.CreatedAtMs)
		// Movements precede created_at_ms if the clock that wrote the genesis was ahead.
		first, _, err := events.ListMovements(archive.Book{Key: key}, statement.Period, archive.Page{Size: 1})
		if len(first) > 0 {
			startMs = min(startMs, first[0].TimeMs)
		} else if errors.Is(err, archive.ErrNotRetained) {
			err = nil
		}
		statement.Period.StartMs = min(startMs, statement.Period.EndMs)
		return statement, err
	})
	return statement, statement.GetPeriod().GetEndMs() <= present.TimeMs, err
}

func (s *service) ListMovements(ctx context.Context, request *apiv1.ListMovementsRequest) (*apiv1.ListMovementsResponse, error) {
	key, err := parseKey("key", request.Key)
	if err != nil {
		return nil, err
	}
	if err := s.waitForPassedEnd(ctx, request.Period.GetEndMs()); err != nil {
		return nil, err
	}
	var rulesVersion uint32
	book, err := queryState(ctx, s, func(ledger *state.State) (*archive.Book, error) {
		if rulesVersion = ledger.GetRulesVersion(); !request.Withheld {
			return &archive.Book{Key: key}, nil
		}
		sponsor, err := requireFound(ledger.GetSponsor(figures.GetOwnSponsorID(ledger, key)), "sponsor with key %s", key)
		return &archive.Book{SponsorID: protocol.SponsorID(sponsor.GetId())}, err
	})
	if err != nil {
		return nil, err
	}
	movements, nextToken, err := listArchive(ctx, s, request.Page, func(events *archive.Archive, page archive.Page) ([]*apiv1.DatedMovement, uint64, error) {
		if err := s.checkPeriod(request.Period, rulesVersion); err != nil {
			return nil, 0, err
		}
		return events.ListMovements(*book, request.Period, page)
	})
	return &apiv1.ListMovementsResponse{Movements: movements, NextPageToken: nextToken}, err
}

func (s *service) getRelayByID(ctx context.Context, id uint32) (*apiv1.Relay, error) {
	return s.GetRelay(ctx, &apiv1.GetRelayRequest{Selector: &apiv1.GetRelayRequest_Id{Id: id}})
}

// getEarningRelays returns the relays that request names.
func (s *service) getEarningRelays(ctx context.Context, request *apiv1.ListEarningsRequest) (relays []*apiv1.Relay, err error) {
	ids := request.RelayIds
	if len(ids) == 0 {
		ids = []uint32{request.RelayId}
	} else if request.RelayId != 0 || len(ids) > rpc.MaxEarningsRelays || len(slices.Compact(slices.Sorted(slices.Values(ids)))) < len(ids) {
		return nil, newError(connect.CodeInvalidArgument, "relay_ids has %d elements and relay_id is %d, expected at most %d distinct IDs and 0", len(ids), request.RelayId, rpc.MaxEarningsRelays)
	}
	relays = make([]*apiv1.Relay, len(ids))
	for index := 0; index < len(ids) && err == nil; index++ {
		relays[index], err = s.getRelayByID(ctx, ids[index])
	}
	return relays, err
}

func markEjection(events *archive.Archive, relay *apiv1.Relay, earnings []*apiv1.Earning, calendar figures.Calendar) error {
	if relay.Status != apiv1.RelayStatus_RELAY_STATUS_EJECTED && relay.Status != apiv1.RelayStatus_RELAY_STATUS_WITHDRAWN {
		return nil
	}
	ejections, _, err := events.ListClosedCases(protocol.RelayID(relay.Id), apiv1.Verdict_VERDICT_EJECTED, archive.Page{Size: 1})
	if len(ejections) > 0 {
		figures.MarkEjection(earnings, ejections[0], calendar)
	}
	return err
}

func (s *service) ListEarnings(ctx context.Context, request *apiv1.ListEarningsRequest) (*apiv1.ListEarningsResponse, error) {
	if err := s.waitForPassedEpochs(ctx, request.Epochs); err != nil {
		return nil, err
	}
	relays, err := s.getEarningRelays(ctx, request)
	if err != nil {
		return nil, err
	}
	calendar := s.getCalendar()
	joinEpochs := getRecords(relays, func(relay *apiv1.Relay) uint64 { return calendar.GetEpoch(relay.JoinedAtMs) })
	epochs := &apiv1.EpochRange{FirstEpoch: max(request.Epochs.GetFirstEpoch(), slices.Min(joinEpochs)), LastEpoch: request.Epochs.GetLastEpoch()}
	var rulesVersion uint32
	s.ledger.read(func(ledger *state.State) { rulesVersion = ledger.GetRulesVersion() })
	earnings, nextToken, err := listArchive(ctx, s, request.Page, func(events *archive.Archive, page archive.Page) (selected []*apiv1.Earning, _ uint64, _ error) {
		page.Size = max(1, page.Size/len(relays))
		listed, nextCursor, err := events.ListEarnings(epochs, page, relays...)
		epochCount := len(listed) / len(relays)
		for index := 0; index < len(relays) && err == nil; index++ {
			own := listed[index*epochCount:][:epochCount]
			err = markEjection(events, relays[index], own, calendar)
			selected = append(selected, slices.DeleteFunc(slices.Clone(own), func(earning *apiv1.Earning) bool { return earning.Epoch < joinEpochs[index] })...)
		}
		if err == nil && request.IncludeReductions {
			err = s.addReductions(events, rulesVersion, relays, listed)
		}
		return selected, nextCursor, err
	})
	if err != nil {
		return nil, err
	}
	s.ledger.read(func(ledger *state.State) {
		for _, relay := range relays {
			if current := ledger.GetRelay(protocol.RelayID(relay.Id)); current != nil && current.ForfeitedPay != relay.ForfeitedPay {
				err = newError(connect.CodeUnavailable, "relay %d forfeited pay during the query", relay.Id)
			}
		}
	})
	if !request.IncludeUnpaid {
		earnings = slices.DeleteFunc(earnings, func(earning *apiv1.Earning) bool {
			return earning.Payment.Amount+earning.SeatFees+earning.FlagRewards == 0 && earning.Payment.UnpaidMs+earning.Payment.UndecidedMs == 0 && earning.Payment.CarriedUnpaidMs == 0
		})
	}
	for _, earning := range earnings {
		if !request.IncludeStreams {
			earning.StreamIds, earning.StreamAmounts, earning.StreamChanges = nil, nil, nil
		} else if request.IncludeStreamNames && err == nil {
			err = s.addStreamNames(ctx, earning)
		}
	}
	return &apiv1.ListEarningsResponse{Earnings: earnings, NextPageToken: nextToken}, err
}

func (s *service) addStreamNames(ctx context.Context, earning *apiv1.Earning) error {
	names, err := s.getStreamNames(ctx, slices.Concat(earning.StreamIds, getRecords(earning.StreamChanges, (*apiv1.PayReduction).GetStreamId)))
	earning.StreamNames, names = names[:len(earning.StreamIds)], names[len(earning.StreamIds):]
	for index, change := range earning.StreamChanges {
		change.StreamName = names[index]
	}
	return err
}

func (s *service) ListRelayQuality(ctx context.Context, request *apiv1.ListRelayQualityRequest) (*apiv1.ListRelayQualityResponse, error) {
	if count, limit := len(request.Assessments), len(apiv1.QualityAssessment_name); count > limit {
		return nil, newError(connect.CodeInvalidArgument, "assessments has %d elements, limit is %d", count, limit)
	}
	relayCount, err := queryState(ctx, s, func(ledger *state.State) (*int, error) { return new(ledger.GetRelayCount()), nil })
	if err != nil {
		return nil, err
	}
	if int64(request.RelayId) > int64(*relayCount) {
		return nil, newError(connect.CodeNotFound, "relay %d", request.RelayId)
	}
	qualities, nextToken, err := listArchive(ctx, s, request.Page, func(events *archive.Archive, page archive.Page) ([]*apiv1.RelayQuality, uint64, error) {
		return events.ListRelayQuality(request, page)
	})
	return &apiv1.ListRelayQualityResponse{Qualities: qualities, NextPageToken: nextToken}, err
}

func (s *service) GetCaseLoss(ctx context.Context, request *apiv1.GetCaseRequest) (*apiv1.CaseLoss, error) {
	record, err := s.GetCase(ctx, request)
	if err != nil {
		return nil, err
	}
	accused, err := s.getRelayByID(ctx, record.AccusedId)
	if err != nil {
		return nil, err
	}
	return queryArchive(ctx, s, func(events *archive.Archive) (*apiv1.CaseLoss, error) {
		downtimePay, err := events.SumCaseDeductions(protocol.CaseID(record.Id))
		return figures.GetCaseLoss(record, accused, downtimePay), err
	})
}

// visitCharges visits the requested page of a statement. A pageSize other than 0 replaces the request's.
func (s *service) visitCharges(
	ctx context.Context, request *apiv1.ListStatementLinesRequest, pageSize int, visit func(epoch uint64, charge *apiv1.StreamCharge),
) (nextToken string, err error) {
	sponsorID := request.SponsorId
	if request.StreamId != 0 {
		stream, err := s.GetStream(ctx, &apiv1.GetStreamRequest{Id: request.StreamId})
		if err != nil {
			return "", err
		}
		if sponsorID = stream.SponsorId; cmp.Or(request.SponsorId, sponsorID) != sponsorID {
			return "", newError(connect.CodeNotFound, "stream %d with sponsor_id filter %d", request.StreamId, request.SponsorId)
		}
	} else if sponsorID == 0 {
		return "", newError(connect.CodeInvalidArgument, "sponsor_id and stream_id are both 0, expected at least one")
	}
	sponsor, err := s.GetSponsor(ctx, &apiv1.GetSponsorRequest{Selector: &apiv1.GetSponsorRequest_Id{Id: sponsorID}})
	if err != nil {
		return "", err
	}
	if err := s.waitForPassedEpochs(ctx, request.Epochs); err != nil {
		return "", err
	}
	_, nextToken, err = listArchive(ctx, s, request.Page, func(events *archive.Archive, page archive.Page) ([]struct{}, uint64, error) {
		page.Size = cmp.Or(pageSize, page.Size)
		nextCursor, err := events.VisitCharges(protocol.SponsorID(sponsor.Id), protocol.StreamID(request.StreamId), request.Epochs, page, visit)
		if errors.Is(err, archive.ErrChargesOmitted) {
			err = connect.NewError(connect.CodeFailedPrecondition, err)
		}
		return nil, nextCursor, err
	})
	return nextToken, err
}

func (s *service) ListStatementLines(ctx context.Context, request *apiv1.ListStatementLinesRequest) (*apiv1.ListStatementLinesResponse, error) {
	var lines []*apiv1.StatementLine
	nextToken, err := s.visitCharges(ctx, request, 0, func(epoch uint64, charge *apiv1.StreamCharge) {
		lines = append(lines, &apiv1.StatementLine{Epoch: epoch, Charge: charge.CloneVT()})
	})
	if err != nil {
		return nil, err
	}
	names, err := s.getStreamNames(ctx, getRecords(lines, func(line *apiv1.StatementLine) uint32 { return line.Charge.StreamId }))
	for index, line := range lines {
		line.StreamName = names[index]
	}
	return &apiv1.ListStatementLinesResponse{Lines: lines, NextPageToken: nextToken}, err
}

func (s *service) ListStatementColumns(ctx context.Context, request *apiv1.ListStatementLinesRequest) (_ *apiv1.StatementColumns, err error) {
	columns := &apiv1.StatementColumns{}
	columns.NextPageToken, err = s.visitCharges(ctx, request, statementColumnsPageSize, func(epoch uint64, charge *apiv1.StreamCharge) {
		columns.Epochs = append(columns.Epochs, epoch)
		columns.StreamIds = append(columns.StreamIds, charge.StreamId)
		columns.Amounts = append(columns.Amounts, charge.Amount)
		columns.Shortfalls = append(columns.Shortfalls, charge.Shortfall)
		columns.DepositsAfter = append(columns.DepositsAfter, charge.DepositAfter)
		columns.PaidRelayCounts = append(columns.PaidRelayCounts, uint32(len(charge.RelayIds)))
	})
	if err == nil {
		columns.StreamNames, err = s.getStreamNames(ctx, columns.StreamIds)
	}
	return columns, err
}
