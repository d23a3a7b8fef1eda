// Package role is the child side of a run: each role runs the production packages in a process of its own, and adds
// the plan's load, faults and misbehavior around them.
//
// The runner writes an Assignment and then a Launch to the child's standard input, one JSON value each. The child
// writes Status lines to its standard output and logs to its standard error. It stops on SIGTERM and at the end of
// its input.
package role

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"log/slog"
	"os"
	"time"

	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/sim/plan"
	"github.com/streamjury/streamjury/internal/sim/record"
)

// orphanTimeout bounds the shutdown of a child whose runner has died.
const orphanTimeout = 2 * time.Second

// Assignment tells a child which process of which run it is.
type Assignment struct {
	Input         plan.Input `json:"input"`
	Role          plan.Role  `json:"role"`
	Index         int        `json:"index"`
	DataDirectory string     `json:"data_directory"`
	LogLevel      slog.Level `json:"log_level"`
	// ProfilePrefix, unless empty, is the start of the paths of a CPU profile and a heap profile.
	ProfilePrefix string `json:"profile_prefix,omitempty"`
	// Launch is set for a child that starts after the launch.
	Launch *Launch `json:"launch,omitempty"`
}

// Launch holds what the ledger decided during set-up.
type Launch struct {
	Time          protocol.Timestamp  `json:"time_ms"`
	TrackedRelays []plan.TrackedRelay `json:"tracked_relays"`
	// RelayIndexes maps the relays with a planned downtime to their indexes. It is empty on a machine that does
	// not measure stalls.
	RelayIndexes map[protocol.RelayID]int `json:"relay_indexes"`
}

// Status is one line of a child's output.
type Status struct {
	IsReady bool `json:"is_ready"`
	// Measurements holds what was recorded since the previous line.
	Measurements      *record.Measurements `json:"measurements"`
	PeakResidentBytes int64                `json:"peak_resident_bytes"`
}

// Run runs the process that input assigns, until it is complete or ctx ends.
func Run(ctx context.Context, input io.Reader, output io.Writer) error {
	decoder := json.NewDecoder(input)
	var assignment Assignment
	if err := decoder.Decode(&assignment); err != nil {
		return fmt.Errorf("read the assignment from standard input: %w", err)
	}
	env, err := newEnvironment(assignment, output)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		for launch := new(Launch); decoder.Decode(launch) == nil; launch = new(Launch) {
			env.setLaunch(launch)
		}
		cancel()
		time.Sleep(orphanTimeout)
		os.Exit(1)
	}()
	go env.writeStatusPeriodically(ctx)
	defer env.writeStatus()
	if assignment.ProfilePrefix != "" {
		go env.writeProfiles(ctx, assignment.ProfilePrefix)
	}

	runRole := map[plan.Role]func(context.Context, *environment) error{
		plan.RoleLedger: runLedger, plan.RoleSponsor: runSponsor, plan.RoleRelay: runRelay,
		plan.RolePublisher: runPublisher, plan.RoleSubscriber: runSubscribers,
	}[assignment.Role]
	if err := runRole(ctx, env); err != nil && ctx.Err() == nil {
		return err
	}
	return nil
}
