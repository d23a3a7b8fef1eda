package cli

import (
	"bytes"
	"cmp"
	"encoding/hex"
	"errors"
	"fmt"
	"net/netip"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/client"
	"github.com/streamjury/streamjury/internal/ledger/genesis"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/identity"
	"github.com/streamjury/streamjury/internal/protocol/transaction"
)

type relayProofCommand struct {
	nodeKeyFlag
	Owner identity.PublicKey `required:"" placeholder:"PUBLIC_KEY" help:"Public key that will own the stake."`
}

// Run prints the node's public key followed by its signature. The proof is no secret and serves only that owner.
func (c *relayProofCommand) Run(s *session) error {
	initial, err := s.loadGenesis()
	if err != nil {
		return err
	}
	key, err := c.loadNodeKey()
	if err != nil {
		return err
	}
	signature := transaction.SignJoinProof(key, genesis.GetNetworkID(initial), c.Owner)
	return s.printValue("proof", key.Public().String()+hex.EncodeToString(signature))
}

type nodeProofFlag struct {
	Proof string `required:"" help:"Output of 'relay proof' on the node."`
}

func (f nodeProofFlag) parseProof() (nodeKey, signature []byte, err error) {
	const keySize = len(identity.PublicKey{})
	decoded, err := hex.DecodeString(f.Proof)
	if err != nil || len(decoded) != keySize+identity.SignatureSize {
		return nil, nil, newUsageError("--proof is not the %d hexadecimal digits that `relay proof` prints", 2*(keySize+identity.SignatureSize))
	}
	return decoded[:keySize], decoded[keySize:], nil
}

type relayJoinCommand struct {
	ownerKeyFlag
	nodeProofFlag
	Address      string `required:"" placeholder:"HOST:PORT" help:"Public address of the relay."`
	WebsocketURL string `placeholder:"URL" help:"Public wss:// URL for browser subscribers."`
	Stake        uint64 `required:"" placeholder:"AMOUNT" help:"Amount to stake. The account also pays the bond, 42 by default."`
	Capacity     uint32 `placeholder:"COUNT" help:"Subscriptions that the relay can serve. The default is 16,000; less earns less in proportion."`
}

// checkPublicAddress refuses a wildcard listen address, at which no other host can reach the relay.
func checkPublicAddress(address string) error {
	if parsed, err := netip.ParseAddrPort(address); err == nil && parsed.Addr().IsUnspecified() {
		return newUsageError("--address is %s, expected the address at which other hosts reach the relay", address)
	}
	return nil
}

func (c *relayJoinCommand) Run(s *session) error {
	nodeKey, signature, err := c.parseProof()
	if err != nil {
		return err
	}
	if err := checkPublicAddress(c.Address); err != nil {
		return err
	}
	key, err := c.loadOwnerKey()
	if err != nil {
		return err
	}
	ids, err := s.submit(key, &apiv1.JoinRelay{
		NodeKey: nodeKey, NodeSignature: signature, Address: c.Address, WebsocketUrl: c.WebsocketURL, Stake: c.Stake, Capacity: c.Capacity,
	})
	if err != nil {
		return err
	}
	return s.printChangedRelay(uint32(ids[0]))
}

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
	nodeKey, signature, err := c.parseProof()
	if err != nil {
		return err
	}
	// The configured node key may be the new one already, which selects the relay only after the replacement.
	if configured, err := c.loadNodeKey(); err == nil && bytes.Equal(configured.Public().Bytes(), nodeKey) {
		if _, err := c.findRelay(s); errors.Is(err, client.ErrNotFound) {
			c.NodeKey = ""
		}
	}
	return c.changeRelay(s, func(current *apiv1.Relay) transaction.Action {
		return &apiv1.ReplaceNodeKey{RelayId: current.Id, NodeKey: nodeKey, NodeSignature: signature}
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

type relayMaintenanceCommand struct {
	relaySelector
	Action string `arg:"" enum:"start,end" help:"start or end."`
}

func (c *relayMaintenanceCommand) Run(s *session) error {
	load := c.loadNodeKey
	if c.OwnerKey != "" {
		load = c.loadOwnerKey
	}
	key, err := load()
	if err != nil {
		return err
	}
	return c.changeRelayAs(s, key, func(current *apiv1.Relay) transaction.Action {
		return &apiv1.SetMaintenance{RelayId: current.Id, Enabled: c.Action == "start"}
	})
}

type relayLeaveCommand struct{ relaySelector }

func (c *relayLeaveCommand) Run(s *session) error {
	return c.changeRelay(s, func(current *apiv1.Relay) transaction.Action { return &apiv1.LeaveRelay{RelayId: current.Id} })
}

type relayWithdrawCommand struct{ relaySelector }

// Run waits if the stake becomes withdrawable in the next epoch.
func (c *relayWithdrawCommand) Run(s *session) error {
	selected, err := c.findRelay(s)
	if err != nil {
		return err
	}
	network, err := s.getNetwork()
	if err != nil {
		return err
	}
	if status := network.Status; selected.WithdrawableEpoch == status.Epoch+1 {
		fmt.Fprintf(s.streams.Error, "waiting for withdrawable_epoch %d\n", selected.WithdrawableEpoch)
		if _, err := s.waitForSettlement(status.Epoch); err != nil {
			return err
		}
	}
	return c.changeRelay(s, func(current *apiv1.Relay) transaction.Action { return &apiv1.WithdrawStake{RelayId: current.Id} })
}
