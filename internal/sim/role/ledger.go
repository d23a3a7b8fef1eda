package role

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/signal"
	"slices"
	"syscall"

	"github.com/streamjury/streamjury/internal/ledger/genesis"
	"github.com/streamjury/streamjury/internal/ledger/node"
	"github.com/streamjury/streamjury/internal/sim/diskfault"
	"github.com/streamjury/streamjury/internal/sim/netfault"
	"github.com/streamjury/streamjury/internal/sim/plan"
	"github.com/streamjury/streamjury/internal/sim/record"
	"github.com/streamjury/streamjury/internal/sim/scenario"
)

// PowerLossSignal makes a ledger process discard its unsynced writes and kill itself.
const PowerLossSignal = syscall.SIGUSR1

func runLedger(ctx context.Context, env *environment) error {
	if err := initializeHistoryOnce(env); err != nil {
		return err
	}
	config := node.Config{
		Genesis: env.plan.Genesis, Key: env.plan.GetProcessKey(plan.RoleLedger, env.process.Index), DataDirectory: env.dataDirectory,
		APIAddress:  env.plan.GetListenAddress(env.process, env.process.Address),
		PeerAddress: env.plan.GetListenAddress(env.process, env.process.SecondAddress),
		Dial:        env.newDialer(netfault.OriginOther), Now: env.now, Logger: env.logger, OnReady: env.signalReady,
	}
	if slices.ContainsFunc(env.plan.Scenario.Events, func(event scenario.Event) bool { return event.LoseUnsynced }) {
		fileSystem := diskfault.New()
		config.FS = fileSystem
		signals := make(chan os.Signal, 1)
		signal.Notify(signals, PowerLossSignal)
		go func() {
			<-signals
			simulatePowerLoss(env, fileSystem)
		}()
	}
	return node.Run(ctx, config)
}

// initializeHistoryOnce acts as the administrator before the first node's first start. Its marker is outside the data
// directory, which faults wipe.
func initializeHistoryOnce(env *environment) error {
	markerPath := fmt.Sprintf("%s.initialized-%s", env.dataDirectory, genesis.GetNetworkID(env.plan.Genesis))
	if _, err := os.Stat(markerPath); env.process.Index != 0 || !errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if _, err := node.InitializeHistory(env.plan.Genesis, env.dataDirectory); err != nil {
		return err
	}
	return os.WriteFile(markerPath, nil, 0o600)
}

func simulatePowerLoss(env *environment, fileSystem *diskfault.FileSystem) {
	byteCount, err := fileSystem.DiscardUnsynced()
	if err != nil {
		env.recorder.AddProblem("run: %s could not discard its unsynced writes: %v", env.process.GetName(), err)
	}
	env.recorder.AddToCounter(record.CounterUnsyncedBytes, byteCount)
	env.writeStatus()
	_ = syscall.Kill(os.Getpid(), syscall.SIGKILL)
}
