// Package cli implements the streamjury command. Each command is a kong struct with a Run method; a flag with an
// env tag is a setting that the configuration file may also supply.
package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"runtime/debug"

	"github.com/alecthomas/kong"

	"github.com/streamjury/streamjury/client"
	"github.com/streamjury/streamjury/internal/cli/config"
	"github.com/streamjury/streamjury/internal/cli/devnet"
	"github.com/streamjury/streamjury/internal/sponsor/issuer"
	"github.com/streamjury/streamjury/publisher"
	"github.com/streamjury/streamjury/subscriber"
)

// The exit codes, which docs/errors.md explains.
const (
	exitSuccess     = 0
	exitFailure     = 1
	exitUsage       = 2
	exitRejected    = 3
	exitNotFound    = 4
	exitUnavailable = 5
	exitInterrupted = 130
)

// releaseVersion is set by the linker in `make dist`.
var releaseVersion string

// Streams are the process's standard streams.
type Streams struct {
	Input         io.Reader
	Output, Error io.Writer
}

type rootCommand struct {
	globalFlags
	Config  config.Path      `short:"c" env:"STREAMJURY_CONFIG" default:"" placeholder:"FILE" help:"TOML file with settings."`
	Version kong.VersionFlag `help:"Print the version."`

	Devnet    devnetCommand    `cmd:"" help:"Run a small persistent network on this machine."`
	Publish   publishCommand   `cmd:"" help:"Publish each line of standard input to a stream."`
	Subscribe subscribeCommand `cmd:"" help:"Print a stream's messages, one on each line."`
	Gateway   gatewayCommand   `cmd:"" help:"Publish and subscribe for other programs, over NATS, MQTT and HTTP."`
	Status    statusCommand    `cmd:"" help:"Show the network's status."`
	Events    eventsCommand    `cmd:"" help:"Print verdicts and settlements as they happen, one JSON object on each line."`
	Dashboard dashboardCommand `cmd:"" help:"Serve a read-only web view of the network."`

	Stream  streamCommands  `cmd:"" help:"Create, fund and inspect streams."`
	Sponsor sponsorCommands `cmd:"" help:"Run a sponsor's services, issue tokens and export statements."`
	Relay   relayCommands   `cmd:"" help:"Run, stake and inspect relays."`
	Case    caseCommands    `cmd:"" help:"Inspect cases against relays."`
	Epoch   epochCommands   `cmd:"" help:"Inspect settlements."`
	Payment paymentCommands `cmd:"" help:"Prove a relay's pay."`
	Account accountCommands `cmd:"" help:"Show balances and transfer money."`
	Key     keyCommands     `cmd:"" help:"Generate and inspect key files."`
	Genesis genesisCommands `cmd:"" help:"Define a new network."`
	Ledger  ledgerCommands  `cmd:"" help:"Run, inspect, back up and restore ledger nodes."`
	Admin   adminCommands   `cmd:"" help:"Launch the network, admit sponsors and change ledger members."`

	Export exportCommand `cmd:"" help:"Download the ledger's history for verification."`
	Verify verifyCommand `cmd:"" help:"Recheck every signature, draw, verdict and payment of an export."`
}

// usageError marks invalid flags, settings or input files.
type usageError struct{ error }

func (e usageError) Unwrap() error { return e.error }

func newUsageError(format string, arguments ...any) error {
	return usageError{fmt.Errorf(format, arguments...)}
}

// incompleteError marks a command that lost messages, applied only a part of its changes, or found a fault before an interrupt.
// It decides the exit code, whatever error or signal ended the command.
type incompleteError struct{ error }

func (e incompleteError) Unwrap() error { return e.error }

// parserExit carries the exit that kong requests after --help or --version.
type parserExit struct{ code int }

func newParser(root *rootCommand, streams Streams) *kong.Kong {
	version := releaseVersion
	if build, ok := debug.ReadBuildInfo(); ok && version == "" {
		version = build.Main.Version
	}
	return kong.Must(root, append(config.ListMappers(),
		kong.Name("streamjury"),
		kong.Description("Sponsored message streams, carried by staked relays that juries eject for dropping traffic."),
		kong.Vars{"version": "streamjury " + version},
		kong.ConfigureHelp(kong.HelpOptions{Compact: true, NoExpandSubcommands: true}),
		kong.PostBuild(config.KeepEmptyPaths),
		kong.Writers(streams.Output, streams.Error),
		kong.Exit(func(code int) { panic(parserExit{code}) }))...)
}

// Run executes one command line and returns the exit code.
func Run(ctx context.Context, arguments []string, streams Streams) (exitCode int) {
	defer func() {
		switch recovered := recover().(type) {
		case nil:
		case parserExit:
			exitCode = recovered.code
		default:
			panic(recovered)
		}
	}()
	if len(arguments) == 0 {
		arguments = []string{"--help"}
	}
	var root rootCommand
	parsed, err := newParser(&root, streams).Parse(arguments)
	if err == nil {
		err = config.CheckAddresses(parsed)
	}
	if err != nil {
		fmt.Fprintf(streams.Error, "streamjury: %v (see --help)\n", err)
		return exitUsage
	}
	current := &session{ctx: ctx, globalFlags: &root.globalFlags, streams: streams}
	defer current.close()
	if err = parsed.Run(current); err == nil {
		return exitSuccess
	}
	if current.isApplied { // Any other exit code would make a script pay again.
		fmt.Fprintf(streams.Error, "streamjury: the transaction was applied, but its result could not be shown: %v\n", err)
		return exitSuccess
	}
	fmt.Fprintf(streams.Error, "streamjury: %v\n", err)
	if errors.As(err, new(incompleteError)) {
		return exitFailure
	} else if ctx.Err() != nil {
		return exitInterrupted
	}
	return getExitCode(err)
}

func getExitCode(err error) int {
	switch {
	case errors.As(err, new(usageError)), errors.Is(err, client.ErrInvalidRequest), errors.Is(err, devnet.ErrInvalidLayout), errors.Is(err, issuer.ErrInvalidSetting):
		return exitUsage
	case errors.As(err, new(*client.RejectionError)), errors.Is(err, subscriber.ErrDenied):
		return exitRejected
	case errors.Is(err, client.ErrNotFound), errors.Is(err, subscriber.ErrUnknownStream), errors.Is(err, publisher.ErrUnknownStream):
		return exitNotFound
	case errors.Is(err, client.ErrUnavailable), errors.Is(err, client.ErrOutcomeUnknown), errors.Is(err, context.DeadlineExceeded):
		return exitUnavailable
	}
	return exitFailure
}
