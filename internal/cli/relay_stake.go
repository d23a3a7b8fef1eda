package cli

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/client"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/identity"
	"github.com/streamjury/streamjury/internal/protocol/transaction"
)

func (s *session) printChangedRelay(relayID uint32) error {
	changed, err := query(s, (*client.Client).GetRelay, protocol.RelayID(relayID))
	if err != nil {
		return err
	}
	return s.printRecord(describeRelayInFull(changed))
}

// changeRelay submits, as the owner, the action that newAction returns for the selected relay.
func (f relaySelector) changeRelay(s *session, newAction func(*apiv1.Relay) transaction.Action) error {
	key, err := f.loadOwnerKey()
	if err != nil {
		return err
	}
	return f.changeRelayAs(s, key, newAction)
}

func (f relaySelector) changeRelayAs(s *session, signer identity.PrivateKey, newAction func(*apiv1.Relay) transaction.Action) error {
	selected, err := f.findRelay(s)
	if err != nil {
		return err
	}
	if _, err := s.submit(signer, newAction(selected)); err != nil {
		return err
	}
	return s.printChangedRelay(selected.Id)
}

type relayAddStakeCommand struct {
	relaySelector
	requestKeyFlag
	Amount uint64 `arg:"" help:"Amount to bond."`
}

func (c *relayAddStakeCommand) Run(s *session) error {
	return c.changeStake(s, c.requestKeyFlag, func(relayID uint32) transaction.Action { return &apiv1.AddStake{RelayId: relayID, Amount: c.Amount} })
}

type relayReduceStakeCommand struct {
	relaySelector
	requestKeyFlag
	Amount uint64 `arg:"" help:"Amount to unbond. It stays at risk until unbonding_stake_epoch."`
}

func (c *relayReduceStakeCommand) Run(s *session) error {
	return c.changeStake(s, c.requestKeyFlag, func(relayID uint32) transaction.Action { return &apiv1.ReduceStake{RelayId: relayID, Amount: c.Amount} })
}

// changeStake is changeRelay for an action that must not be applied twice.
func (f relaySelector) changeStake(s *session, request requestKeyFlag, newAction func(relayID uint32) transaction.Action) error {
	var selected *apiv1.Relay
	if err := request.submitOnce(s, func() (identity.PrivateKey, transaction.Action, error) {
		key, err := f.loadOwnerKey()
		if err == nil {
			selected, err = f.findRelay(s)
		}
		return key, newAction(selected.GetId()), err
	}); err != nil {
		return err
	}
	return s.printChangedRelay(selected.Id)
}

type relayReplaceKeyCommand struct {
	relaySelector
	nodeProofFlag
}

func (c *relayReplaceKeyCommand) Run(s *session) error {
	proof, err := c.parseProof()
	if err != nil {
		return err
	}
	// The configured node key may be the new one already, which selects the relay only after the replacement.
	if configured, err := c.loadNodeKey(); err == nil && bytes.Equal(configured.Public().Bytes(), proof.nodeKey) {
		if _, err := c.findRelay(s); errors.Is(err, client.ErrNotFound) {
			c.NodeKey = ""
		}
	}
	return c.changeRelay(s, func(current *apiv1.Relay) transaction.Action {
		return &apiv1.ReplaceNodeKey{RelayId: current.Id, NodeKey: proof.nodeKey, NodeSignature: proof.signature}
	})
}

type relayUpdateCommand struct {
	relaySelector
	Address      *string `placeholder:"HOST:PORT" help:"New public address."`
	WebsocketURL *string `placeholder:"URL" help:"New URL for browser subscribers; an empty value removes it."`
	Capacity     *uint32 `placeholder:"COUNT" help:"New number of subscriptions that the relay can serve; 0 selects the default. A lower one applies after the next epoch."`
}

func (c *relayUpdateCommand) Run(s *session) error {
	if c.Address == nil && c.WebsocketURL == nil && c.Capacity == nil {
		return newUsageError("expected at least one of --address, --websocket-url and --capacity")
	}
	if c.Address != nil {
		if err := checkPublicAddress(*c.Address); err != nil {
			return err
		}
	}
	return c.changeRelay(s, func(current *apiv1.Relay) transaction.Action {
		update := &apiv1.UpdateRelay{RelayId: current.Id, Address: current.Address, WebsocketUrl: current.WebsocketUrl, Capacity: cmp.Or(current.NextCapacity, current.Capacity)}
		update.KeepsAddress, update.KeepsWebsocketUrl, update.KeepsCapacity = c.Address == nil, c.WebsocketURL == nil, c.Capacity == nil
		if c.Capacity != nil {
			update.Capacity = *c.Capacity
		}
		if c.Address != nil {
			update.Address = *c.Address
		}
		if c.WebsocketURL != nil {
			update.WebsocketUrl = *c.WebsocketURL
		}
		return update
	})
}

type relayLeaveCommand struct{ relaySelector }

func (c *relayLeaveCommand) Run(s *session) error {
	return c.changeRelay(s, func(current *apiv1.Relay) transaction.Action { return &apiv1.LeaveRelay{RelayId: current.Id} })
}

type relayWithdrawCommand struct{ relaySelector }

// waitForLastEpoch returns at once unless the relay's unbonding ends with the current epoch. An outage of the ledger can add epochs.
func (c *relayWithdrawCommand) waitForLastEpoch(s *session) error {
	for {
		network, err := s.getNetwork()
		if err != nil {
			return err
		}
		selected, err := c.findRelay(s)
		if err != nil || selected.WithdrawableEpoch != network.Status.Epoch+1 {
			return err
		}
		fmt.Fprintf(s.streams.Error, "waiting for withdrawable_epoch %d\n", selected.WithdrawableEpoch)
		if _, err := s.waitForSettlement(network.Status.Epoch); err != nil {
			return err
		}
	}
}

// Run waits if the stake becomes withdrawable in the next epoch.
func (c *relayWithdrawCommand) Run(s *session) error {
	if err := c.waitForLastEpoch(s); err != nil {
		return err
	}
	return c.changeRelay(s, func(current *apiv1.Relay) transaction.Action { return &apiv1.WithdrawStake{RelayId: current.Id} })
}
