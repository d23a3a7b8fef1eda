// Package takeover makes one relay of a running devnet drop messages. It acts as that relay's operator would: it runs
// a modified daemon with the node key, and moves the relay's address to it. The devnet needs no hook.
package takeover

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"time"

	"golang.org/x/sync/errgroup"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/client"
	"github.com/streamjury/streamjury/internal/cli/devnet"
	"github.com/streamjury/streamjury/internal/ledger/state"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/identity"
)

// requestTimeout outlasts a leader election.
const requestTimeout = 15 * time.Second

var discardLogger = slog.New(slog.DiscardHandler)

// Config configures Run. Every field is required.
type Config struct {
	// Directory is that of a running devnet.
	Directory   string
	RelayID     protocol.RelayID
	DropPercent float64
	// Output receives a line for each step of the case.
	Output io.Writer
}

type takeover struct {
	Config
	devnet *devnet.Access
	ledger *client.Client
	// tasks holds the daemon, the publisher and the subscribers. Each undoes its transactions before it returns.
	tasks  *errgroup.Group
	counts deliveryCounts
}

// Run returns nil once the relay is ejected. However it ends, it closes the stream that it created, and returns the
// address of a relay that is not ejected to the devnet's daemon.
func Run(ctx context.Context, config Config) error {
	if !(config.DropPercent > 0 && config.DropPercent <= 100) {
		return fmt.Errorf("the percentage to drop is %v, expected more than 0 and at most 100", config.DropPercent)
	}
	access, err := devnet.LoadAccess(config.Directory)
	if err != nil {
		return err
	}
	if config.RelayID < 1 || int(config.RelayID) > len(access.Relays) {
		return fmt.Errorf("the relay ID is %d, expected 1 to %d", config.RelayID, len(access.Relays))
	}
	if len(access.Relays) > state.MaxRelayCount {
		return fmt.Errorf("the devnet has %d relays, expected at most %d, so that one stream can use all of them", len(access.Relays), state.MaxRelayCount)
	}
	ledger, err := client.New(client.Config{Genesis: access.Genesis})
	if err != nil {
		return err
	}
	defer ledger.Close()
	t := &takeover{Config: config, devnet: access, ledger: ledger}
	if err := t.checkRelay(ctx); err != nil {
		return err
	}
	ctx, stopTasks := context.WithCancel(ctx)
	defer stopTasks()
	t.tasks, ctx = errgroup.WithContext(ctx)
	err = t.dropUntilEjected(ctx)
	stopTasks()
	return errors.Join(t.tasks.Wait(), err)
}

func (t *takeover) checkRelay(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	record, err := t.ledger.GetRelay(ctx, t.RelayID)
	if err != nil {
		return fmt.Errorf("the devnet in %s does not answer; start it with `streamjury devnet`: %w", t.Directory, err)
	}
	if record.Status != apiv1.RelayStatus_RELAY_STATUS_ACTIVE {
		return fmt.Errorf("relay %d has the status %s, expected an active relay", t.RelayID, record.Status)
	}
	return nil
}

func (t *takeover) dropUntilEjected(ctx context.Context) error {
	if err := t.startDropper(ctx); err != nil {
		return fmt.Errorf("start the dropper: %w", err)
	}
	t.printLine("Relay %d now drops %v%% of its messages: %s/relays/%d", t.RelayID, t.DropPercent, t.devnet.DashboardURL, t.RelayID)
	if err := t.startTraffic(ctx); err != nil {
		return fmt.Errorf("start the traffic: %w", err)
	}
	return t.followCases(ctx)
}

// submit outlives ctx, so that an interruption leaves no transaction in doubt and can still undo the earlier ones.
func (t *takeover) submit(ctx context.Context, signer identity.PrivateKey, action client.Action) (*apiv1.Acknowledgement, error) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), requestTimeout)
	defer cancel()
	return t.ledger.Submit(ctx, signer, client.NewBody(action))
}

func (t *takeover) printLine(format string, arguments ...any) {
	fmt.Fprintln(t.Output, time.Now().Format(time.TimeOnly), fmt.Sprintf(format, arguments...))
}
