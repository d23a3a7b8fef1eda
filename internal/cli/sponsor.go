package cli

import (
	"context"
	"errors"
	"fmt"
	"strings"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/client"
	"github.com/streamjury/streamjury/internal/cli/output"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/identity"
	"github.com/streamjury/streamjury/internal/protocol/revocation"
	"github.com/streamjury/streamjury/internal/protocol/ticket"
)

type sponsorCommands struct {
	Register       sponsorRegisterCommand       `cmd:"" help:"Announce the service key and the addresses of the ticket issuers and sentinels."`
	Run            sponsorRunCommand            `cmd:"" help:"Run a ticket issuer, a sentinel, or both."`
	GenerateSecret sponsorSecretCommand         `cmd:"" help:"Write a new secret for subscriber tokens."`
	Token          sponsorTokenCommand          `cmd:"" help:"Print a subscriber token, as the sponsor's login system would issue it."`
	Revoke         sponsorRevokeCommand         `cmd:"" help:"End the subscriptions of subscriber accounts, and deny their tokens."`
	ReplaceSecrets sponsorReplaceSecretsCommand `cmd:"" help:"Replace a leaked token secret together with the service key, which ends every ticket that it has admitted."`
	Budget         sponsorBudgetCommands        `cmd:"" help:"Keep the streams funded while the sponsor's key is offline."`
	Statement      sponsorStatementCommand      `cmd:"" help:"List what each stream paid in each epoch."`
	SLA            sponsorSLACommand            `cmd:"" name:"sla" help:"List the availability, loss and delay that the sentinels have measured for each stream."`
	List           sponsorListCommand           `cmd:"" help:"List the admitted sponsors."`
}

// sponsorSelector names a sponsor in a query, which needs no private key.
type sponsorSelector struct {
	sponsorKeyFlag
	Sponsor string `placeholder:"NAME" help:"Name of the sponsor. The default is the sponsor of --sponsor-key, if that is set."`
}

// findSponsorID returns 0 when no sponsor is selected.
func (f sponsorSelector) findSponsorID(s *session) (protocol.SponsorID, error) {
	var found *apiv1.Sponsor
	var err error
	if f.Sponsor != "" {
		found, err = query(s, (*client.Client).GetSponsorByName, f.Sponsor)
	} else if f.SponsorKey != "" {
		var key identity.PrivateKey
		if key, err = f.loadSponsorKey(); err == nil {
			found, err = query(s, (*client.Client).GetSponsorByKey, key.Public())
		}
	}
	return protocol.SponsorID(found.GetId()), err
}

type sponsorRegisterCommand struct {
	sponsorKeyFlag
	Service  identity.PublicKey `required:"" placeholder:"PUBLIC_KEY" help:"Public key of the service key, which signs tickets and cannot move money."`
	Issuer   []string           `required:"" placeholder:"HOST:PORT" help:"Public address of each ticket issuer."`
	Sentinel []string           `placeholder:"HOST:PORT" help:"Public address of each sentinel. Without one, ejections take several times longer."`
}

func (c *sponsorRegisterCommand) Run(s *session) error {
	key, err := c.loadSponsorKey()
	if err != nil {
		return err
	}
	services, err := query(s, c.describeServices, key)
	if err != nil {
		return err
	}
	if _, err := s.submit(key, services); err != nil {
		return err
	}
	registered, err := query(s, (*client.Client).GetSponsorByKey, key.Public())
	if err == nil {
		err = s.storeReplacedSecrets(key, protocol.SponsorID(registered.GetId()), c.Service)
	}
	if err != nil {
		s.isApplied = false
		return incompleteError{fmt.Errorf("%w\nthe service key is registered, but may lack the payload secrets of a replaced one; repeat the command", err)}
	}
	return s.printRecord(describeSponsor(registered).Add("service_key", c.Service))
}

// describeServices endorses the service key, with the ledger's time as the serial. An unchanged
// key keeps its serial, because a URL with a higher one refuses each issuer that has not seen it.
func (c *sponsorRegisterCommand) describeServices(ledger *client.Client, ctx context.Context, sponsorKey identity.PrivateKey) (*apiv1.SponsorServices, error) {
	services := &apiv1.SponsorServices{ServiceKey: c.Service.Bytes(), IssuerAddresses: c.Issuer, SentinelAddresses: c.Sentinel}
	network, err := ledger.GetNetwork(ctx)
	if err != nil {
		return nil, err
	}
	registered, err := ledger.GetSponsorByKey(ctx, sponsorKey.Public())
	if err != nil && !errors.Is(err, client.ErrNotFound) { // The transaction's rejection explains an unknown key.
		return nil, err
	}
	if network.GetStatus().GetRulesVersion() >= revocation.MinRulesVersion {
		if services.AccountSecret, err = revocation.NewEncryptedAccountSecret(sponsorKey, c.Service); err != nil {
			return nil, err
		}
	}
	services.Endorsement = registered.GetServices().GetEndorsement()
	if _, err := ticket.VerifyEndorsement(services.Endorsement, sponsorKey.Public(), c.Service); err != nil {
		// The ledger's time advances only with a seal. A missing key or endorsement has the serial 0.
		previousKey, _ := identity.NewPublicKey(registered.GetServices().GetServiceKey())
		previousSerial, _ := ticket.VerifyEndorsement(services.Endorsement, sponsorKey.Public(), previousKey)
		serial := max(uint64(network.GetStatus().GetTimeMs()), previousSerial+1)
		services.Endorsement = ticket.EndorseServiceKey(sponsorKey, ledger.NetworkID(), c.Service, serial)
	}
	return services, nil
}

func describeSponsor(sponsor *apiv1.Sponsor) output.Record {
	return output.NewRecord("id", sponsor.Id).
		Add("name", sponsor.Name).
		Add("key", sponsor.Key).
		Add("issuers", strings.Join(sponsor.Services.GetIssuerAddresses(), " ")).
		Add("sentinels", strings.Join(sponsor.Services.GetSentinelAddresses(), " "))
}

type sponsorListCommand struct{ listFlags }

func (c *sponsorListCommand) Run(s *session) error {
	return c.printList(s, listRecords(s, (*client.Client).ListSponsors, &apiv1.ListSponsorsRequest{},
		(*apiv1.ListSponsorsResponse).GetSponsors, describeSponsor))
}
