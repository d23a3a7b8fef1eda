package cli_test

import (
	"bytes"
	"context"
	"os"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/streamjury/streamjury/internal/cli"
	"github.com/streamjury/streamjury/internal/ledger/ledgertest"
	"github.com/streamjury/streamjury/internal/protocol"
)

// sharedBuffer is safe for concurrent use.
type sharedBuffer struct {
	mutex  sync.Mutex
	buffer bytes.Buffer
}

func (b *sharedBuffer) Write(data []byte) (int, error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.buffer.Write(data)
}

func (b *sharedBuffer) String() string {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.buffer.String()
}

// startWitness returns both of the command's outputs, and the channel of its exit code.
func (f *fixture) startWitness(ctx context.Context, exportPaths ...string) (*sharedBuffer, <-chan int) {
	printed, exitCodes := new(sharedBuffer), make(chan int, 1)
	arguments := []string{"verify", "--follow", "--proof", f.getPath("fork.proof"), "--config", f.getPath("config.toml")}
	go func() {
		exitCodes <- cli.Run(ctx, append(arguments, exportPaths...), cli.Streams{Input: strings.NewReader(""), Output: printed, Error: printed})
	}()
	return printed, exitCodes
}

func TestWitnessFollowsAnHonestLedgerThroughAChangeOfMembers(t *testing.T) {
	t.Parallel()
	f := startFixture(t, ledgertest.Config{NodeCount: 3})
	ctx, interrupt := context.WithCancel(f.NewContext())
	defer interrupt()
	f.mustRun("export", "--out", f.getPath("first.export"))
	printed, exitCodes := f.startWitness(ctx, f.getPath("first.export"))
	f.WaitUntil("the witness has verified a part", func() bool { return strings.Contains(printed.String(), "0 settled epochs") })
	f.WaitUntilServing(f.ReplaceMember(3))
	f.StopNode(3)
	f.Launch()
	f.WaitUntil("the witness has verified later parts", func() bool { return strings.Count(printed.String(), "settled epochs") >= 3 })
	interrupt()
	require.Zero(t, <-exitCodes, printed.String())
	require.NoFileExists(t, f.getPath("fork.proof"))
}

// Members that all return to old disks sign the same rounds again, as the two majorities of a lying leader would.
func TestWitnessProvesAFork(t *testing.T) {
	t.Parallel()
	f := startFixture(t, ledgertest.Config{NodeCount: 3})
	ids, copies := f.GetRunningIDs(), map[protocol.ReplicaID]string{}
	for _, id := range ids {
		f.StopNode(id)
		copies[id] = t.TempDir()
		require.NoError(t, os.CopyFS(copies[id], os.DirFS(f.GetDirectory(id))))
	}
	for _, id := range ids {
		f.StartNode(id)
	}
	printed, exitCodes := f.startWitness(f.NewContext())
	f.Launch()
	f.WaitUntil("the witness has verified an epoch", func() bool { return strings.Count(printed.String(), "settled epochs") >= 2 })
	for _, id := range ids {
		f.WipeNode(id)
		require.NoError(t, os.CopyFS(f.GetDirectory(id), os.DirFS(copies[id])))
	}
	for _, id := range ids {
		f.StartNode(id)
	}
	require.Equal(t, 1, <-exitCodes)
	require.Contains(t, printed.String(), "members have signed different histories")
	require.NotEmpty(t, f.queryObject("verify", f.getPath("fork.proof"))["double_signer_ids"])
}

func TestInterruptedWitnessStillReportsARollback(t *testing.T) {
	t.Parallel()
	f := startFixture(t, ledgertest.Config{})
	f.takeBackup("--out", "ledger.backup")
	ctx, interrupt := context.WithCancel(f.NewContext())
	defer interrupt()
	f.Launch()
	printed, exitCodes := f.startWitness(ctx)
	f.WaitUntil("the witness has verified a part", func() bool { return strings.Contains(printed.String(), "settled epochs") })
	f.WipeNode(1)
	f.mustRun("ledger", "restore", "--data-directory", f.GetDirectory(1), f.getPath("ledger.backup"))
	f.StartNode(1)
	f.WaitUntil("the witness has found the rollback", func() bool { return strings.Contains(printed.String(), "comparing the members") })
	interrupt()
	require.Equal(t, 1, <-exitCodes, printed.String())
	require.Contains(t, printed.String(), "forked or rolled back")
}
