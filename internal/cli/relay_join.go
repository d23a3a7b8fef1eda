package cli

import (
	"context"
	"encoding/hex"
	"fmt"
	"net"
	"net/netip"
	"strings"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/genesis"
	"github.com/streamjury/streamjury/internal/protocol/identity"
	"github.com/streamjury/streamjury/internal/protocol/transaction"
)

// proofPortSeparator precedes the listen port in the proof of a configured relay.
const proofPortSeparator = "@"

type relayProofCommand struct {
	nodeKeyFlag
	relayListenFlag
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
	proof := key.Public().String() + hex.EncodeToString(transaction.SignJoinProof(key, genesis.GetNetworkID(initial), c.Owner))
	if _, port, err := net.SplitHostPort(c.ListenAddress); err == nil {
		proof += proofPortSeparator + port
	}
	return s.printValue("proof", proof)
}

type nodeProofFlag struct {
	Proof string `required:"" help:"Output of 'relay proof' on the node."`
}

type nodeProof struct {
	nodeKey, signature []byte
	// listenPort is empty in the proof of a key that has no configured relay yet.
	listenPort string
}

func (f nodeProofFlag) parseProof() (nodeProof, error) {
	const keySize = len(identity.PublicKey{})
	digits, listenPort, _ := strings.Cut(strings.TrimSpace(f.Proof), proofPortSeparator)
	decoded, err := hex.DecodeString(digits)
	if err != nil || len(decoded) != keySize+identity.SignatureSize {
		return nodeProof{}, newUsageError("--proof is not the %d hexadecimal digits that `relay proof` prints", 2*(keySize+identity.SignatureSize))
	}
	return nodeProof{nodeKey: decoded[:keySize], signature: decoded[keySize:], listenPort: listenPort}, nil
}

type relayJoinCommand struct {
	ownerKeyFlag
	nodeProofFlag
	Address      string `required:"" placeholder:"HOST:PORT" help:"Public address of the relay."`
	WebsocketURL string `placeholder:"URL" help:"Public wss:// URL for browser subscribers."`
	Stake        uint64 `required:"" placeholder:"AMOUNT" help:"Amount to stake. The account also pays the bond, 42 by default."`
	Capacity     uint32 `placeholder:"COUNT" help:"Subscriptions that the relay can serve. The default is 16,000; less earns less in proportion."`
	SkipCheck    bool   `help:"Join although this host cannot reach the relay."`
}

// checkPublicAddress refuses a wildcard listen address, at which no other host can reach the relay.
func checkPublicAddress(address string) error {
	if parsed, err := netip.ParseAddrPort(address); err == nil && parsed.Addr().IsUnspecified() {
		return newUsageError("--address is %s, expected the address at which other hosts reach the relay", address)
	}
	return nil
}

func (c *relayJoinCommand) Run(s *session) error {
	proof, err := c.parseProof()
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
	if err := c.checkReachability(s, proof); err != nil {
		return err
	}
	ids, err := s.submit(key, &apiv1.JoinRelay{
		NodeKey: proof.nodeKey, NodeSignature: proof.signature, Address: c.Address, WebsocketUrl: c.WebsocketURL, Stake: c.Stake, Capacity: c.Capacity,
	})
	if err != nil {
		return err
	}
	return s.printChangedRelay(uint32(ids[0]))
}

// checkReachability only warns for the proof of a bare key, whose relay a provisioning script starts after the join.
func (c *relayJoinCommand) checkReachability(s *session, proof nodeProof) error {
	if c.SkipCheck {
		return nil
	}
	checkEndpoint := func(ctx context.Context, endpoint *apiv1.RelayEndpoint) error {
		if err := checkRelayAddress(ctx, endpoint); err != nil || c.WebsocketURL == "" {
			return err
		}
		return checkWebSocketURL(ctx, endpoint)
	}
	endpoint := &apiv1.RelayEndpoint{NodeKey: proof.nodeKey, Address: c.Address, WebsocketUrl: c.WebsocketURL}
	if proof.listenPort == "" {
		ctx, cancel := context.WithTimeout(s.ctx, reachabilityTimeout)
		defer cancel()
		if err := checkEndpoint(ctx, endpoint); err != nil {
			fmt.Fprintf(s.streams.Error, "warning: %v; it is unpaid until it does\n", err)
		}
	} else if err := waitForRelay(s.ctx, endpoint, checkEndpoint); err != nil {
		return newUsageError("%v\nNo stake was bonded. The relay listens on port %s: start it, correct the address, or pass --skip-check", err, proof.listenPort)
	}
	return nil
}
