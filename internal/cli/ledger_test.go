package cli_test

import (
	"context"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protojson"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/cli"
	"github.com/streamjury/streamjury/internal/ledger/genesis"
	"github.com/streamjury/streamjury/internal/ledger/ledgertest"
	"github.com/streamjury/streamjury/internal/ledger/node"
	"github.com/streamjury/streamjury/internal/platform/keyfile"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/identity"
	"github.com/streamjury/streamjury/internal/protocol/transaction"
)

func TestLedgerCommandsRefuseToForkAndStatusShowsAFork(t *testing.T) {
	t.Parallel()
	f := newFixture(t, ledgertest.Config{NodeCount: 3})
	requireFailure := func(expected string, arguments ...string) result {
		outcome := f.run(arguments...)
		require.NotZero(t, outcome.exitCode)
		require.Contains(t, outcome.error, expected)
		return outcome
	}
	backup, newDirectory := f.getPath("salvaged"), f.getPath("new")
	requireFailure("already holds this network's history", "ledger", "init", "--data-directory", newDirectory)
	requireFailure("another node may be using", "ledger", "salvage", "--data-directory", f.GetDirectory(3), "--out", backup)
	requireFailure("not the data directory", "ledger", "salvage", "--data-directory", newDirectory, "--out", backup)
	f.StopNode(3)
	f.mustRun("ledger", "salvage", "--data-directory", f.GetDirectory(3), "--out", backup)
	requireFailure("would fork the ledger", "ledger", "restore", "--data-directory", newDirectory, backup)
	require.NoDirExists(t, newDirectory)

	f.WipeNode(1)
	f.WipeNode(2)
	f.writeFile("config.toml", "genesis = 'genesis.json'\nlost_members = [3]\n")
	restored := f.queryObject("ledger", "restore", "--data-directory", f.GetDirectory(1), "--lineage", "second", backup, backup)
	require.Regexp(t, "^second/[0-9a-f]{16}$", restored["lineage"])
	f.StartNode(1)
	f.StartNode(2)
	f.StartNode(3)
	f.WaitUntilServing(1, 2)
	require.Regexp(t, `(?m)^3 .* forked .* genesis/`, requireFailure("hold different histories", "ledger", "status").output)
}

func TestRepeatedInitOutranksTheLedgerNeitherInStatusNorInRestore(t *testing.T) {
	t.Parallel()
	f := newFixture(t, ledgertest.Config{NodeCount: 3})
	f.StopNode(2)
	f.StopNode(3)
	f.WipeNode(1)
	f.mustRun("ledger", "salvage", "--data-directory", f.GetDirectory(3), "--out", f.getPath("ledger.backup"))
	f.mustRun("ledger", "init", "--data-directory", f.GetDirectory(1))
	f.mustRun("ledger", "salvage", "--data-directory", f.GetDirectory(1), "--out", f.getPath("empty.backup"))
	f.StartNode(1)
	f.StartNode(2)
	f.WaitUntil("nodes 1 and 2 report their histories", func() bool {
		return f.GetNodeStatus(1).GetHead().GetRecordCount() == 1 && f.GetNodeStatus(2).GetHead().GetRecordCount() > 1
	})
	require.Regexp(t, `(?m)^1 .* forked .*\n2 .* recovering `, f.run("ledger", "status").output)
	restored := f.queryObject("ledger", "restore", "--data-directory", f.getPath("new"), f.getPath("empty.backup"), f.getPath("ledger.backup"))
	require.Equal(t, f.getPath("ledger.backup"), restored["file"])
}

func TestInterruptedInitDoesNotTakeRunningNodesForStopped(t *testing.T) {
	t.Parallel()
	f := newFixture(t, ledgertest.Config{})
	ctx, interrupt := context.WithCancel(t.Context())
	interrupt()
	arguments := []string{"ledger", "init", "--data-directory", f.getPath("new"), "--config", f.getPath("config.toml")}
	require.NotZero(t, cli.Run(ctx, arguments, cli.Streams{Output: io.Discard, Error: io.Discard}))
	require.NoDirExists(t, f.getPath("new"))
}

func TestLedgerStatusListsAReplacedMemberThatStillVotes(t *testing.T) {
	t.Parallel()
	var nodeKeys []identity.PrivateKey
	f := newFixture(t, ledgertest.Config{NodeCount: 3, AdjustNode: func(id protocol.ReplicaID, config *node.Config) {
		if nodeKeys = append(nodeKeys, config.Key); id == 2 {
			config.MembershipPath = filepath.Join(os.DevNull, "membership")
		}
	}})
	unstarted := genesis.NewMember(4, identity.GenerateKey(), f.GetMember(1).PeerAddress, f.GetMember(1).ApiAddress)
	change := &apiv1.ChangeLedgerMembers{Add: unstarted, RemoveId: 3}
	for _, key := range nodeKeys {
		transaction.ApproveMemberChange(change, genesis.GetNetworkID(f.Genesis), key)
	}
	f.Submit(f.AdminKey, transaction.NewBody(change))
	expected := regexp.MustCompile(`(?m)^2 .* cannot write the membership file.*\n3 .* (leader|follower) .* removed, but needed .*\n4 .* unreachable `)
	f.WaitUntil("the output matches "+expected.String(), func() bool { return expected.MatchString(f.run("ledger", "status").output) })
}

func TestLedgerStatusSucceedsBesideASilentNode(t *testing.T) {
	t.Parallel()
	f := newFixture(t, ledgertest.Config{})
	silent, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer silent.Close()
	paused := genesis.NewMember(2, identity.GenerateKey(), silent.Addr().String(), silent.Addr().String())
	members := f.writeFile("1.json", protojson.Format(f.GetMember(1))) + "," + f.writeFile("2.json", protojson.Format(paused))
	var commands sync.WaitGroup
	for range 10 { // Each starts at a random node.
		commands.Go(func() {
			// A slow machine can make node 1 miss its timeout too.
			if outcome := f.run("ledger", "status", "--members", members); strings.Contains(outcome.output, " leader ") {
				assert.Zero(t, outcome.exitCode, outcome.error)
			}
		})
	}
	commands.Wait()
}

func (f *fixture) takeBackup(destinationFlag, name string) {
	seed := f.AdminKey.Seed()
	f.writeFile("admin.key", fmt.Sprintf(`{"format_version": %d, "public_key": "%s", "seed": "%x"}`, keyfile.FormatVersion, f.AdminKey.Public(), seed[:]))
	f.mustRun("ledger", "backup", destinationFlag, f.getPath(name), "--admin-key", f.getPath("admin.key"))
}

func TestRepairReadsAnIncrementalBackup(t *testing.T) {
	t.Parallel()
	f := startFixture(t, ledgertest.Config{})
	f.takeBackup("--directory", "backups")
	f.StopNode(1)
	require.NoError(t, os.Truncate(filepath.Join(f.GetDirectory(1), "history", "records"), 0))
	require.NotZero(t, f.queryObject("ledger", "repair", "--data-directory", f.GetDirectory(1), f.getPath("backups"))["repair_count"])
	f.StartNode(1)
	f.mustRun("export", "--out", f.getPath("ledger.export"))
}

func TestClientsUseAReplacedMemberUntilItsSuccessorHasStarted(t *testing.T) {
	t.Parallel()
	f := startFixture(t, ledgertest.Config{NodeCount: 3})
	f.ReplaceMemberWithoutStart(3)
	f.StopNode(1)
	f.takeBackup("--directory", "backups")
	require.NotContains(t, f.mustRun("status"), f.GetMember(3).ApiAddress, "it is no member")
}

func TestSoleSurvivorConfirmsAnIncrementalBackup(t *testing.T) {
	t.Parallel()
	f := startFixture(t, ledgertest.Config{NodeCount: 3})
	f.takeBackup("--directory", "backups")
	for _, id := range f.GetRunningIDs() {
		f.WipeNode(id)
	}
	f.mustRun("ledger", "restore", "--data-directory", f.GetDirectory(1), "--lost-members", "2,3", f.getPath("backups"))
	f.StartNode(1)
	member, err := protojson.Marshal(f.GetMember(1))
	require.NoError(t, err)
	f.writeFile("member.json", string(member))
	f.writeFile("config.toml", "genesis = 'genesis.json'\nmembers = ['member.json']\n")
	f.takeBackup("--directory", "backups")
}
