package cli_test

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/ledgertest"
	"github.com/streamjury/streamjury/internal/protocol/identity"
)

// queryColumn returns one field of each record of a list.
func (f *fixture) queryColumn(field string, arguments ...string) (values []any) {
	var records []map[string]any
	require.NoError(f.t, json.Unmarshal([]byte(f.mustRun(append(arguments, "--json")...)), &records))
	for _, record := range records {
		values = append(values, record[field])
	}
	return values
}

// addOwnedRelays joins relays that the sponsor's key owns, and returns their node keys.
func (f *fixture) addOwnedRelays(count int) (nodeKeys []identity.PrivateKey) {
	for range count {
		nodeKeys = append(nodeKeys, identity.GenerateKey())
		f.Submit(f.sponsor, f.Client.NewJoinRelay(f.sponsor.Public(), nodeKeys[len(nodeKeys)-1], "127.0.0.1:1", 10_000))
	}
	return nodeKeys
}

func TestMaintenanceOfAnOwnerChangesOnlyItsRemainingRelays(t *testing.T) {
	t.Parallel()
	f := newFixture(t, ledgertest.Config{})
	f.addOwnedRelays(3)
	other := f.AddRelay("127.0.0.1:1", 10_000)
	f.submit(f.sponsor, &apiv1.LeaveRelay{RelayId: 2})
	flags := " --owner-key " + f.getPath("sponsor.key") + " --owner " + f.sponsor.Public().String()
	require.Equal(t, []any{1.0, 3.0}, f.queryColumn("id", strings.Fields("relay maintenance start"+flags)...))
	require.Equal(t, []any{1.0, 3.0}, f.queryColumn("id", "relay", "list", "--status", "maintenance"))
	require.Equal(t, []any{"active", "active"}, f.queryColumn("status", strings.Fields("relay maintenance end"+flags)...))
	require.Equal(t, 2, f.run(strings.Fields("relay maintenance start"+flags+" --relay-id 1")...).exitCode)
	require.Equal(t, 2, f.run("relay", "maintenance", "start", "--owner-key", f.getPath("sponsor.key"), "--owner", other.OwnerKey.Public().String()).exitCode)
}

func TestOwnerSelectsCasesAndQualityAndEventsReportTheVerdicts(t *testing.T) {
	t.Parallel()
	f := newFixture(t, ledgertest.Config{})
	nodeKeys := append(f.addOwnedRelays(3), f.AddRelay("127.0.0.1:1", 10_000).NodeKey, f.AddRelay("127.0.0.1:1", 10_000).NodeKey)
	f.mustRun("stream", "create", "quotes", "--pay-per-epoch", "500", "--funding", "500000")
	f.Launch()
	owner := f.sponsor.Public().String()
	f.mustRun("epoch", "wait", "--count", "2")
	require.Subset(t, []any{1.0, 2.0, 3.0}, f.queryColumn("relay_id", "relay", "quality", "--owner", owner))
	require.Subset(t, f.queryColumn("relay_id", "relay", "quality", "--owner", owner), []any{1.0, 2.0, 3.0})
	for _, accusedID := range []uint32{2, 4, 1} {
		f.convictRelay(accusedID, nodeKeys)
	}
	require.Equal(t, []any{1.0, 2.0}, f.queryColumn("accused_id", "case", "list", "--closed", "--owner", owner))
	require.Equal(t, []any{1.0}, f.queryColumn("accused_id", "case", "list", "--closed", "--owner", owner, "--limit", "1"))
	require.Equal(t, 4, f.run("case", "list", "--owner", f.service.Public().String()).exitCode)

	type event struct {
		Sequence, Epoch uint64
		Kind            string
		AccusedID       int `json:"accused_id"`
	}
	followEvents := func(flags string) (events []event) {
		for line := range strings.Lines(f.mustRun(strings.Fields("events --follow " + flags)...)) {
			events = append(events, event{})
			require.NoError(t, json.Unmarshal([]byte(line), &events[len(events)-1]))
		}
		return events
	}
	verdicts := followEvents("--after 0 --kind verdict --count 3")
	require.Equal(t, []int{2, 4, 1}, []int{verdicts[0].AccusedID, verdicts[1].AccusedID, verdicts[2].AccusedID})
	require.Equal(t, verdicts[1:], followEvents(fmt.Sprint("--kind verdict --count 2 --after ", verdicts[0].Sequence)))
	next := followEvents("--count 1")[0]
	require.Equal(t, "settlement", next.Kind)
	require.Greater(t, next.Sequence, verdicts[2].Sequence)
}

func TestForecastWarnsOfAStakeThatEarnsNothing(t *testing.T) {
	t.Parallel()
	f := newFixture(t, ledgertest.Config{})
	f.launchStreamWithRelay("1")
	small := f.run("relay", "forecast", "--stake", fmt.Sprint(f.Genesis.Parameters.MinStake))
	require.Contains(t, small.error, "may earn nothing")
	f.mustRun("stream", "create", "vacant", "--pay-per-epoch", "700", "--funding", "70000", "--relay-count", "2", "--min-relay-stake", "20000")
	require.Subset(t, []any{700.0, 800.0, 900.0}, f.queryColumn("min_pay_per_epoch", "relay", "forecast", "--stake", "20000", "--relays", "2"))
	require.Equal(t, 2, f.run("relay", "forecast", "--stake", "1").exitCode)
}
