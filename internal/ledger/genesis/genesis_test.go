package genesis_test

import (
	"math"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/genesis"
	"github.com/streamjury/streamjury/internal/ledger/state/statetest"
)

const fixturePath = "../state/testdata/genesis-v1.json"

func TestDefaultParametersAreValid(t *testing.T) {
	for _, epochLength := range []time.Duration{genesis.MinEpochLength, 20 * time.Second, genesis.DefaultEpochLength, genesis.MaxEpochLength} {
		require.NoError(t, genesis.ValidateParameters(genesis.NewParameters(epochLength)))
	}
}

// The snapshot fixture of package state pins this file's network ID.
func TestVersion1FileOpens(t *testing.T) {
	encoded, err := os.ReadFile(fixturePath)
	require.NoError(t, err)
	decoded, err := genesis.Decode(encoded)
	require.NoError(t, err)
	require.Equal(t, int64(600_000), decoded.Parameters.EpochMs)
	_, err = genesis.Decode([]byte(`{"format_version": 1, "epoch": 5}`))
	require.ErrorContains(t, err, `unknown field "epoch"`)
}

func TestValidateNamesTheInvalidField(t *testing.T) {
	for expected, alter := range map[string]func(*apiv1.Genesis){
		"format_version is 6":    func(g *apiv1.Genesis) { g.FormatVersion = genesis.MaxFormatVersion + 1 },
		"admin_key":              func(g *apiv1.Genesis) { g.AdminKey = nil },
		"parameters are missing": func(g *apiv1.Genesis) { g.Parameters = nil },
		"round_ms is 0":          func(g *apiv1.Genesis) { g.Parameters.RoundMs = 0 },
		"unbonding_epochs is 1":  func(g *apiv1.Genesis) { g.Parameters.UnbondingEpochs = 1 },
		"supermajority_seats 11": func(g *apiv1.Genesis) { g.Parameters.Court.SupermajoritySeats = 11 },
		"has 2 ledger nodes":     func(g *apiv1.Genesis) { g.Members = append(g.Members, g.Members[0]) },
		"the same id":            func(g *apiv1.Genesis) { g.Members = append(g.Members, g.Members[0], g.Members[0]) },
		"api_address":            func(g *apiv1.Genesis) { g.Members[0].ApiAddress = "host:70000" },
		"low-order point":        func(g *apiv1.Genesis) { g.Members[0].KeygenKey = make([]byte, 32) },
		"listed twice":           func(g *apiv1.Genesis) { g.Accounts[1].Key = g.Accounts[0].Key },
		"takes the supply above": func(g *apiv1.Genesis) { g.Accounts[1].Balance = math.MaxUint64 },
	} {
		initial := statetest.NewGenesis(time.Minute)
		alter(initial)
		require.ErrorContains(t, genesis.Validate(initial), expected)
	}
}

func FuzzDecode(f *testing.F) {
	encoded, err := os.ReadFile(fixturePath)
	require.NoError(f, err)
	f.Add(encoded)
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if decoded, err := genesis.Decode(encoded); err == nil {
			_, err = genesis.Encode(decoded)
			require.NoError(t, err)
		}
	})
}
