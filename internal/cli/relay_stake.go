package cli

import (
	"encoding/hex"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/client"
	"github.com/streamjury/streamjury/internal/identity"
	"github.com/streamjury/streamjury/internal/ledger/genesis"
	"github.com/streamjury/streamjury/internal/ledger/transaction"
	"github.com/streamjury/streamjury/internal/protocol"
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

type relayJoinCommand struct {
	ownerKeyFlag
	Proof        string `required:"" help:"Output of 'relay proof' on the node."`
	Address      string `required:"" placeholder:"HOST:PORT" help:"Public address of the relay."`
	WebsocketURL string `placeholder:"URL" help:"Public wss:// URL for browser subscribers."`
	Stake        uint64 `required:"" placeholder:"AMOUNT" help:"Amount to stake. The account also pays the bond, 42 by default."`
}

func (c *relayJoinCommand) Run(s *session) error {
	const keySize = len(identity.PublicKey{})
	proof, err := hex.DecodeString(c.Proof)
	if err != nil || len(proof) != keySize+identity.SignatureSize {
		return newUsageError("--proof is not the %d hexadecimal digits that `relay proof` prints", 2*(keySize+identity.SignatureSize))
	}
	key, err := c.loadOwnerKey()
	if err != nil {
		return err
	}
	ids, err := s.submit(key, &apiv1.JoinRelay{
		NodeKey: proof[:keySize], NodeSignature: proof[keySize:], Address: c.Address, WebsocketUrl: c.WebsocketURL, Stake: c.Stake,
	})
	if err != nil {
		return err
	}
	return s.printChangedRelay(uint32(ids[0]))
}

func (s *session) printChangedRelay(relayID uint32) error {
	changed, err := query(s, (*client.Client).GetRelay, protocol.RelayID(relayID))
	if err != nil {
		return reportApplied(err)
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
	key, err := c.loadOwnerKey()
	if err != nil {
		return err
	}
	selected, err := c.findRelay(s)
	if err != nil {
		return err
	}
	if err := c.submitOnce(s, key, &apiv1.AddStake{RelayId: selected.Id, Amount: c.Amount}); err != nil {
		return err
	}
	return s.printChangedRelay(selected.Id)
}

type relayUpdateCommand struct {
	relaySelector
	Address      *string `placeholder:"HOST:PORT" help:"New public address."`
	WebsocketURL *string `placeholder:"URL" help:"New URL for browser subscribers; an empty value removes it."`
}

func (c *relayUpdateCommand) Run(s *session) error {
	if c.Address == nil && c.WebsocketURL == nil {
		return newUsageError("expected --address, --websocket-url or both")
	}
	return c.changeRelay(s, func(current *apiv1.Relay) transaction.Action {
		update := &apiv1.UpdateRelay{RelayId: current.Id, Address: current.Address, WebsocketUrl: current.WebsocketUrl}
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

func (c *relayWithdrawCommand) Run(s *session) error {
	return c.changeRelay(s, func(current *apiv1.Relay) transaction.Action { return &apiv1.WithdrawStake{RelayId: current.Id} })
}
