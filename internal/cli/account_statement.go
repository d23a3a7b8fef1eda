package cli

import (
	"bytes"
	"cmp"
	"math/big"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/client"
	"github.com/streamjury/streamjury/internal/cli/output"
	"github.com/streamjury/streamjury/internal/protocol/identity"
)

type accountStatementCommand struct {
	Key identity.PublicKey `arg:"" name:"public-key" help:"The public key of an account, a sponsor or an owner of relays."`
	periodFlags
	listFlags
}

func (c *accountStatementCommand) Run(s *session) error {
	period, _, err := c.resolvePeriod(s)
	if err != nil {
		return err
	}
	statement, err := query(s, (*client.Client).GetAccountStatement, &apiv1.GetAccountStatementRequest{Key: c.Key.Bytes(), Period: period})
	if err != nil {
		return err
	}
	var records []output.Record
	addLine := func(holding, item, amount any) {
		records = append(records, output.NewRecord("holding", holding).Add("item", item).Add("amount", amount).
			Add("from", output.ConvertExactTime(statement.Period.GetStartMs())).Add("to", output.ConvertExactTime(statement.Period.GetEndMs())))
	}
	for _, holding := range statement.Holdings {
		addLine(holding.Kind, "opening", int64(holding.OpeningAmount))
		for _, total := range holding.Totals {
			if credit := joinWords(total.CreditHigh, total.Credit); credit.Sign() > 0 {
				addLine(holding.Kind, total.Kind, credit)
			}
			if debit := joinWords(total.DebitHigh, total.Debit); debit.Sign() > 0 {
				addLine(holding.Kind, total.Kind, debit.Neg(debit))
			}
		}
		addLine(holding.Kind, "closing", int64(holding.ClosingAmount))
		if holding.UnexplainedAmount != 0 {
			addLine(holding.Kind, "unexplained", holding.UnexplainedAmount)
		}
	}
	if statement.WithheldPay > 0 {
		addLine(nil, "withheld_from_relays", int64(statement.WithheldPay))
	}
	return c.printList(s, output.IterateRecords(records))
}

// joinWords returns high * 2^64 + low.
func joinWords(high, low uint64) *big.Int {
	number := new(big.Int).SetUint64(high)
	return number.Lsh(number, 64).Add(number, new(big.Int).SetUint64(low))
}

type accountMovementsCommand struct {
	accountStatementCommand
	Withheld bool `help:"List the pay that this sponsor's claims took from relays, in place of its own movements."`
}

func (c *accountMovementsCommand) Run(s *session) error {
	period, _, err := c.resolvePeriod(s)
	if err != nil {
		return err
	}
	request := &apiv1.ListMovementsRequest{Key: c.Key.Bytes(), Period: period, Withheld: c.Withheld}
	return c.printList(s, expandItems(listItems(s, (*client.Client).ListMovements, request, (*apiv1.ListMovementsResponse).GetMovements), c.describeMovement))
}

// describeMovement returns a line for each side that belongs to the account, so the lines of a holding add up.
func (c *accountMovementsCommand) describeMovement(line *apiv1.DatedMovement) (records []output.Record) {
	movement := line.GetMovement()
	addSide := func(own, other *apiv1.Holding, amount int64) {
		records = append(records, output.NewRecord("time", output.ConvertExactTime(line.TimeMs)).
			Add("epoch", movement.GetEpoch()).
			Add("holding", own.GetKind()).
			Add("item", movement.GetKind()).
			Add("amount", amount).
			Add("relay_id", omitZero(cmp.Or(own.GetRelayId(), other.GetRelayId()))).
			Add("stream_id", omitZero(cmp.Or(own.GetStreamId(), other.GetStreamId()))).
			Add("case_id", omitZero(movement.GetCaseId())).
			Add("sponsor_id", omitZero(movement.GetSponsorId())).
			Add("record_index", line.RecordIndex).
			Add("other_holding", other.GetKind()).
			Add("other_account", other.GetAccountKey()))
	}
	source, destination := movement.GetSource(), movement.GetDestination()
	if c.Withheld || bytes.Equal(source.GetAccountKey(), c.Key[:]) {
		addSide(source, destination, -int64(movement.GetAmount()))
	}
	if bytes.Equal(destination.GetAccountKey(), c.Key[:]) {
		addSide(destination, source, int64(movement.GetAmount()))
	}
	return records
}
