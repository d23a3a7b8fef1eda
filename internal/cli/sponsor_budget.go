package cli

import (
	"cmp"
	"fmt"
	"math/big"
	"time"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/client"
	"github.com/streamjury/streamjury/internal/cli/output"
	"github.com/streamjury/streamjury/internal/ledger/state"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/identity"
)

const defaultBudgetRunway = 24 * time.Hour

type sponsorBudgetCommands struct {
	Set  sponsorBudgetSetCommand  `cmd:"" help:"Let each settlement refill the deposits from the sponsor's balance, up to a monthly limit."`
	Show sponsorBudgetShowCommand `cmd:"" help:"Show the budget, what is left of it, and what the streams cost."`
}

type sponsorBudgetSetCommand struct {
	sponsorKeyFlag
	MonthlyLimit uint64         `required:"" placeholder:"AMOUNT" help:"Most money that is moved into deposits in a UTC calendar month, less refunds. 0 ends the budget."`
	Runway       *time.Duration `placeholder:"DURATION" help:"How long each deposit lasts after a settlement. The default is the present value, and at first 24h."`
}

func (c *sponsorBudgetSetCommand) Run(s *session) error {
	key, err := c.loadSponsorKey()
	if err != nil {
		return err
	}
	sponsor, err := query(s, (*client.Client).GetSponsorByKey, key.Public())
	if err != nil {
		return err
	}
	network, err := s.getNetwork()
	if err != nil {
		return err
	}
	if version := network.Status.GetRulesVersion(); version < state.BudgetRulesVersion {
		return fmt.Errorf("the ledger has rules %d, and budgets need rules %d", version, state.BudgetRulesVersion)
	}
	minRunway := state.MinBudgetRunwayEpochs * time.Duration(network.Parameters.GetEpochMs()) * time.Millisecond
	runway := *cmp.Or(c.Runway, new(cmp.Or(time.Duration(sponsor.Budget.GetRunwayMs())*time.Millisecond, max(defaultBudgetRunway, minRunway))))
	if runway < minRunway || runway > state.MaxBudgetRunway {
		return newUsageError("--runway is %s, expected %s, which is %d epochs, to %s", runway, minRunway, state.MinBudgetRunwayEpochs, state.MaxBudgetRunway)
	}
	if _, err := s.submit(key, &apiv1.SetBudget{MonthlyLimit: c.MonthlyLimit, RunwayMs: runway.Milliseconds()}); err != nil {
		return err
	}
	return s.printBudget(protocol.SponsorID(sponsor.Id))
}

type sponsorBudgetShowCommand struct{ sponsorSelector }

func (c *sponsorBudgetShowCommand) Run(s *session) error {
	id, err := c.findSponsorID(s)
	if err != nil {
		return err
	} else if id == 0 {
		return newUsageError("a budget needs --sponsor or --sponsor-key")
	}
	return s.printBudget(id)
}

func (s *session) printBudget(id protocol.SponsorID) error {
	sponsor, err := query(s, (*client.Client).GetSponsor, id)
	if err != nil {
		return err
	}
	balance, err := query(s, (*client.Client).GetBalance, identity.PublicKey(sponsor.Key))
	if err != nil {
		return err
	}
	standing, err := query(s, (*client.Client).GetNetworkStanding, id)
	if err != nil {
		return err
	}
	network, err := s.getNetwork()
	if err != nil {
		return err
	}
	budget, now := sponsor.Budget, time.UnixMilli(network.Status.GetTimeMs()).UTC()
	var spent uint64
	if budget.GetMonth() == state.GetMonth(now.UnixMilli()) {
		spent = budget.Spent
	}
	monthMs := time.Date(now.Year(), now.Month()+1, 0, 0, 0, 0, 0, time.UTC).Day() * int(24*time.Hour/time.Millisecond)
	monthPay := new(big.Int).Mul(new(big.Int).SetUint64(standing.PayPerEpoch), big.NewInt(int64(monthMs)))
	monthPay.Div(monthPay, big.NewInt(network.Parameters.GetEpochMs()))
	if limit := budget.GetMonthlyLimit(); limit > 0 && monthPay.Cmp(new(big.Int).SetUint64(limit)) > 0 {
		fmt.Fprintf(s.streams.Error, "warning: monthly_limit %d is below pay_per_month %d, so the deposits can run out before the month ends\n", limit, monthPay)
	}
	return s.printRecord(output.NewRecord("monthly_limit", budget.GetMonthlyLimit()).
		Add("runway_ms", budget.GetRunwayMs()).
		Add("month", now.Format("2006-01")).
		Add("spent", spent).
		Add("remaining", budget.GetMonthlyLimit()-min(spent, budget.GetMonthlyLimit())).
		Add("balance", balance).
		Add("pay_per_month", monthPay))
}
