package cli_test

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/streamjury/streamjury/internal/ledger/ledgertest"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/identity"
)

func TestStatementTotalsAreExactBeyond64Bits(t *testing.T) {
	t.Parallel()
	const amount = 5e18
	payer, payee := identity.GenerateKey(), identity.GenerateKey()
	f := newFixture(t, ledgertest.Config{Accounts: map[identity.PublicKey]protocol.Amount{payer.Public(): amount + 1000, payee.Public(): 1000}})
	for _, expected := range []string{"5000000000000000000", "10000000000000000000", "15000000000000000000", "20000000000000000000"} {
		f.Submit(payer, ledgertest.NewTransfer(payee.Public(), amount))
		f.Submit(payee, ledgertest.NewTransfer(payer.Public(), amount))
		statement := f.mustRun("account", "statement", payee.Public().String(), "--csv")
		assert.Contains(t, statement, "balance,transfer,"+expected+",")
		assert.Contains(t, statement, "balance,transfer,-"+expected+",")
		assert.NotContains(t, statement, "unexplained")
		assert.Regexp(t, `"amount": ?-`+expected+",", f.mustRun("account", "statement", payee.Public().String(), "--json"))
	}
}
