package ledgertest

import (
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/court"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/identity"
)

// SponsorBalance is the money that AddSponsor gives a sponsor.
const SponsorBalance protocol.Amount = 1 << 40

// Sponsor is an admitted and funded sponsor.
type Sponsor struct {
	ID              protocol.SponsorID
	Key, ServiceKey identity.PrivateKey
}

// Relay is a bonded relay.
type Relay struct {
	ID                protocol.RelayID
	OwnerKey, NodeKey identity.PrivateKey
}

// Submit applies a transaction and returns the IDs in its result. It fails the test on any error.
func (c *Cluster) Submit(signer identity.PrivateKey, body *apiv1.TransactionBody) []uint64 {
	c.t.Helper()
	acknowledgement, err := c.Client.Submit(c.NewContext(), signer, body)
	require.NoError(c.t, err)
	return acknowledgement.GetResult().GetIds()
}

// NewTransfer returns the body of a transfer.
func NewTransfer(recipient identity.PublicKey, amount protocol.Amount) *apiv1.TransactionBody {
	return &apiv1.TransactionBody{Action: &apiv1.TransactionBody_Transfer{
		Transfer: &apiv1.Transfer{RecipientKey: recipient.Bytes(), RecipientChecked: true, Amount: uint64(amount)},
	}}
}

// Fund transfers amount from the admin to recipient.
func (c *Cluster) Fund(recipient identity.PublicKey, amount protocol.Amount) {
	c.t.Helper()
	c.Submit(c.AdminKey, NewTransfer(recipient, amount))
}

// AddSponsor admits and funds a sponsor with the given issuer addresses and no sentinel.
func (c *Cluster) AddSponsor(name string, issuerAddresses ...string) Sponsor {
	c.t.Helper()
	sponsor := Sponsor{Key: identity.GenerateKey(), ServiceKey: identity.GenerateKey()}
	sponsor.ID = protocol.SponsorID(c.Submit(c.AdminKey, &apiv1.TransactionBody{Action: &apiv1.TransactionBody_AdmitSponsor{
		AdmitSponsor: &apiv1.AdmitSponsor{SponsorKey: sponsor.Key.Public().Bytes(), Name: name},
	}})[0])
	c.Fund(sponsor.Key.Public(), SponsorBalance)
	c.SetServices(sponsor, issuerAddresses, nil)
	return sponsor
}

// SetServices publishes the sponsor's service key and the addresses of its daemons.
func (c *Cluster) SetServices(sponsor Sponsor, issuerAddresses, sentinelAddresses []string) {
	c.t.Helper()
	c.Submit(sponsor.Key, &apiv1.TransactionBody{Action: &apiv1.TransactionBody_SetSponsorServices{SetSponsorServices: &apiv1.SponsorServices{
		ServiceKey: sponsor.ServiceKey.Public().Bytes(), IssuerAddresses: issuerAddresses, SentinelAddresses: sentinelAddresses,
	}}})
}

// AddRelay bonds stake for a relay with new keys. Nothing needs to listen on address.
func (c *Cluster) AddRelay(address string, stake protocol.Amount) Relay {
	c.t.Helper()
	relay := Relay{OwnerKey: identity.GenerateKey(), NodeKey: identity.GenerateKey()}
	c.Fund(relay.OwnerKey.Public(), stake+court.GetBond(c.Genesis.Parameters.Court))
	relay.ID = protocol.RelayID(c.Submit(relay.OwnerKey, c.Client.NewJoinRelay(relay.OwnerKey.Public(), relay.NodeKey, address, stake))[0])
	return relay
}

// AddStream creates a stream that is funded for 1,000 epochs. Its relays are drawn in the next round.
func (c *Cluster) AddStream(sponsor Sponsor, settings *apiv1.StreamSettings) protocol.StreamID {
	c.t.Helper()
	return protocol.StreamID(c.Submit(sponsor.Key, &apiv1.TransactionBody{Action: &apiv1.TransactionBody_CreateStreams{
		CreateStreams: &apiv1.CreateStreams{Streams: []*apiv1.StreamOrder{{Settings: settings, TotalFunding: 1000 * settings.PayPerEpoch}}},
	}})[0])
}

// Launch starts epoch 1 as soon as possible, and returns once it has begun.
func (c *Cluster) Launch() {
	c.t.Helper()
	// The launch time must be after the ledger's time when the transaction is applied, however slow the machine.
	for lead := 200 * time.Millisecond; ; lead *= 2 {
		_, err := c.Client.Submit(c.NewContext(), c.AdminKey, &apiv1.TransactionBody{Action: &apiv1.TransactionBody_LaunchNetwork{
			LaunchNetwork: &apiv1.LaunchNetwork{LaunchTimeMs: time.Now().Add(lead).UnixMilli()},
		}})
		if err == nil {
			break
		}
		require.Less(c.t, lead, Timeout, "launch: %v", err)
	}
	c.WaitForEpoch(1)
}

// GetStatus returns the network's current status.
func (c *Cluster) GetStatus() *apiv1.NetworkStatus {
	c.t.Helper()
	network, err := c.Client.GetNetwork(c.NewContext())
	require.NoError(c.t, err)
	return network.Status
}

// WaitForEpoch returns once epoch has begun, which means that every earlier one is settled.
func (c *Cluster) WaitForEpoch(epoch protocol.Epoch) {
	c.t.Helper()
	c.WaitUntil("the epoch begins", func() bool { return protocol.Epoch(c.GetStatus().Epoch) >= epoch })
}
