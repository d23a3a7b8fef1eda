package cli_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/ledgertest"
	"github.com/streamjury/streamjury/internal/protocol/transaction"
)

func (f *fixture) generateKey(name string) string {
	return strings.TrimSpace(f.mustRun("key", "generate", f.getPath(name)))
}

func TestNewAccountNeedsItsChecksum(t *testing.T) {
	t.Parallel()
	f := newFixture(t, ledgertest.Config{})
	const account = "3b6A27BCCeb6A42d62A3A8d02A6f0d73653215771De243A63Ac048a18b59da29"
	transferTo := func(recipient string) result {
		return f.run("account", "transfer", "--from", f.getPath("sponsor.key"), "--to", recipient, "--amount", "5")
	}
	require.Contains(t, transferTo("4"+account[1:]).error, "fails its checksum")
	require.Contains(t, transferTo(strings.ToLower(account)).error, "may be mistyped")
	require.Zero(t, transferTo(account).exitCode)
	require.Zero(t, transferTo(strings.ToLower(account)).exitCode)
	require.Zero(t, transferTo(f.generateKey("new.key")).exitCode)
	require.Equal(t, "10\n", f.mustRun("account", "balance", account))
}

func TestStreamsChangeAndCloseInBulk(t *testing.T) {
	t.Parallel()
	f := newFixture(t, ledgertest.Config{})
	path := f.writeFile("streams.csv", "name,pay_per_epoch,funding,declared_messages_per_s\na,10,100,7\nb,10,100,7\nc,10,100,7\n")
	f.mustRun("stream", "import", path)
	require.EqualValues(t, 20, f.queryObject("stream", "update", "a", "--pay-per-epoch", "020")["pay_per_epoch"])
	publisher := f.generateKey("publisher.key")
	require.EqualValues(t, 2, f.queryObject("stream", "update", "a", "b", "--publisher", publisher, "--deadline-ms", "700")["updated_count"])
	shown := f.queryObject("stream", "show", "b")
	require.Equal(t, []any{700.0, 7.0}, []any{shown["deadline_ms"], shown["declared_messages_per_s"]})

	require.Equal(t, 2, f.run("stream", "update", "a").exitCode)
	require.Equal(t, 2, f.run("stream", "close").exitCode)
	require.Equal(t, 4, f.run("stream", "close", "a", "unknown").exitCode)
	require.EqualValues(t, 2, f.queryObject("stream", "close", "--published-by", publisher)["closed_count"])
	require.EqualValues(t, 2, f.queryObject("stream", "import", path)["created_count"])
	require.EqualValues(t, 3, f.queryObject("stream", "close", "--all")["closed_count"])
}

func TestRelayChangesItsKeyStakeAndCapacity(t *testing.T) {
	t.Parallel()
	f := newFixture(t, ledgertest.Config{})
	runAsOwner := func(arguments ...string) map[string]any {
		return f.queryObject(append([]string{"relay"}, append(arguments, "--owner-key", f.getPath("sponsor.key"))...)...)
	}
	createProof := func(name string) string {
		f.generateKey(name)
		return strings.TrimSpace(f.mustRun("relay", "proof", "--node-key", f.getPath(name), "--owner", f.sponsor.Public().String()))
	}
	runAsOwner("join", "--proof", createProof("first.key"), "--address", "127.0.0.1:1", "--stake", "5000", "--capacity", "900")
	require.EqualValues(t, 900, runAsOwner("update", "--address", "127.0.0.1:2")["capacity"])
	require.EqualValues(t, 16_000, runAsOwner("update", "--capacity", "0")["capacity"])
	require.EqualValues(t, 2000, runAsOwner("reduce-stake", "3000")["stake"])
	proof := createProof("second.key")
	require.Equal(t, proof[:64], runAsOwner("replace-key", "--proof", proof)["node_key"])
	proof = createProof("third.key")
	require.Equal(t, proof[:64], runAsOwner("replace-key", "--proof", proof, "--node-key", f.getPath("third.key"))["node_key"])
}

func TestAdminKeyIsReplaced(t *testing.T) {
	t.Parallel()
	f := newFixture(t, ledgertest.Config{})
	f.submit(f.AdminKey, &apiv1.ReplaceAdminKey{
		AdminKey: f.sponsor.Public().Bytes(), AdminSignature: transaction.SignAdminProof(f.sponsor, f.Client.NetworkID(), f.AdminKey.Public()),
	})
	nextKey := f.generateKey("next.key")
	f.mustRun("admin", "replace-key", f.getPath("next.key"), "--admin-key", f.getPath("sponsor.key"))
	require.Equal(t, strings.ToLower(nextKey), f.queryObject("status")["admin_key"])
	require.Equal(t, 3, f.run("admin", "activate-rules", "3", "--admin-key", f.getPath("sponsor.key")).exitCode)
	require.EqualValues(t, 5, f.queryObject("admin", "activate-rules", "5", "--admin-key", f.getPath("next.key"))["rules_version"])
}
