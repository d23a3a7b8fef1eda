package cli

import (
	"errors"
	"fmt"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/client"
	"github.com/streamjury/streamjury/internal/cli/output"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/identity"
	"github.com/streamjury/streamjury/internal/protocol/transaction"
)

// fleetSelector selects one relay, or every relay of an owner.
type fleetSelector struct {
	relaySelector
	Owner identity.PublicKey `placeholder:"PUBLIC_KEY" help:"Select every relay of this owner."`
}

func (f fleetSelector) hasOwner() bool { return f.Owner != identity.PublicKey{} }

// listRelays includes withdrawn relays.
func (f fleetSelector) listRelays(s *session) ([]*apiv1.Relay, error) {
	return f.listRelaysAmong(s, listRelaysEverOwned)
}

func (f fleetSelector) listRelaysAmong(s *session, listOwned ownedRelayLister) ([]*apiv1.Relay, error) {
	if !f.hasOwner() {
		selected, err := f.findRelayAmong(s, listOwned)
		return []*apiv1.Relay{selected}, err
	}
	if f.RelayID != 0 {
		return nil, newUsageError("--owner selects every relay of an owner, and --relay-id only one: pass only one of them")
	}
	return listOwned(s, f.Owner)
}

type relayMaintenanceCommand struct {
	fleetSelector
	Action string `arg:"" enum:"start,end" help:"start or end."`
}

func (c *relayMaintenanceCommand) Run(s *session) error {
	load := c.loadNodeKey
	if c.OwnerKey != "" || c.hasOwner() {
		load = c.loadOwnerKey
	}
	key, err := load()
	if err != nil {
		return err
	}
	if c.hasOwner() {
		return c.changeFleet(s, key)
	}
	return c.changeRelayAs(s, key, c.newAction)
}

func (c *relayMaintenanceCommand) newAction(current *apiv1.Relay) transaction.Action {
	return &apiv1.SetMaintenance{RelayId: current.Id, Enabled: c.Action == "start"}
}

// changeFleet skips the relays that have left, and continues after a rejection, such as for a relay with an open case.
func (c *relayMaintenanceCommand) changeFleet(s *session, key identity.PrivateKey) error {
	if key.Public() != c.Owner {
		return newUsageError("--owner is %s, but owner_key has the public key %s", c.Owner, key.Public())
	}
	relays, err := c.listRelaysAmong(s, listCurrentRelays)
	if err != nil {
		return err
	}
	var changed []*apiv1.Relay
	var failures []error
	for _, current := range relays {
		switch current.Status {
		case apiv1.RelayStatus_RELAY_STATUS_UNBONDING, apiv1.RelayStatus_RELAY_STATUS_EJECTED, apiv1.RelayStatus_RELAY_STATUS_WITHDRAWN:
			continue
		}
		relayID := protocol.RelayID(current.Id)
		if _, err = s.submit(key, c.newAction(current)); err == nil {
			current, err = query(s, (*client.Client).GetRelay, relayID)
		}
		if err == nil {
			changed = append(changed, current)
			continue
		}
		failures = append(failures, fmt.Errorf("relay %d: %w", relayID, err))
		if !errors.As(err, new(*client.RejectionError)) {
			break
		}
	}
	s.isApplied = false // The command is safe to repeat.
	err = errors.Join(append(failures, output.WriteList(s.streams.Output, s.getFormat(), output.IterateRecords(describeAll(changed, describeRelay))))...)
	if err != nil && len(changed) > 0 {
		return incompleteError{fmt.Errorf("%w\nonly the listed relays were changed; remove the cause, and repeat the command", err)}
	}
	return err
}
