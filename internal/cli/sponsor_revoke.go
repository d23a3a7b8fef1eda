package cli

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/client"
	"github.com/streamjury/streamjury/internal/cli/output"
	"github.com/streamjury/streamjury/internal/platform/keyfile"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/identity"
	"github.com/streamjury/streamjury/internal/protocol/revocation"
)

// maxRevokedAtOnce is the ledger's limit for one transaction.
const maxRevokedAtOnce = 1000

type sponsorRevokeCommand struct {
	sponsorKeyFlag
	Accounts []string      `arg:"" name:"account" sep:"none" help:"The sub claim of the account's tokens, in its exact spelling."`
	Duration time.Duration `default:"720h" help:"How long the issuers deny the account. It must outlast the account's tokens, and at least 24h."`
	Undo     bool          `help:"Lift the revocation."`
}

func (c *sponsorRevokeCommand) Run(s *session) error {
	switch {
	case c.Duration < revocation.KeyPeriod:
		return newUsageError("--duration is %s, expected at least %s, which is the longest life of a ticket", c.Duration, revocation.KeyPeriod)
	case len(c.Accounts) > maxRevokedAtOnce || slices.Contains(c.Accounts, ""):
		return newUsageError("%d accounts are named, expected at most %d and no empty name", len(c.Accounts), maxRevokedAtOnce)
	}
	key, err := c.loadSponsorKey()
	if err != nil {
		return err
	}
	sponsor, status, err := s.getRegisteredSponsor(key)
	if err != nil {
		return err
	}
	if version := status.GetRulesVersion(); version < revocation.MinRulesVersion {
		return fmt.Errorf("the ledger has rules %d, and revocations need rules %d", version, revocation.MinRulesVersion)
	}
	request, err := c.newRequest(key, sponsor, protocol.Timestamp(status.GetTimeMs()))
	if err != nil {
		return err
	}
	if _, err := s.submit(key, request); err != nil {
		return err
	}
	record := output.NewRecord("accounts", strings.Join(c.Accounts, " "))
	if !c.Undo {
		record = record.Add("denied_until", protocol.Timestamp(request.Revocations[0].DeniedUntilMs).Time())
	}
	return s.printRecord(record)
}

func (c *sponsorRevokeCommand) newRequest(key identity.PrivateKey, sponsor *apiv1.Sponsor, now protocol.Timestamp) (*apiv1.RevokeAccounts, error) {
	serviceKeys := [][]byte{sponsor.GetServices().GetServiceKey()}
	if now.Sub(protocol.Timestamp(sponsor.GetServiceKeyChange().GetTimeMs())) < revocation.KeyPeriod { // Its connections may still be open.
		serviceKeys = append(serviceKeys, sponsor.GetPreviousServiceKey())
	}
	secrets := make([]revocation.Secret, len(serviceKeys))
	for index, encoded := range serviceKeys {
		serviceKey, err := identity.NewPublicKey(encoded)
		if err == nil {
			secrets[index], err = revocation.NewSponsorSecret(key, serviceKey)
		}
		if err != nil {
			return nil, err
		}
	}
	accountSecret := revocation.NewAccountSecret(key)
	request := &apiv1.RevokeAccounts{ServiceKey: serviceKeys[0], AccountSecret: secrets[0].EncryptAccountSecret(accountSecret)}
	inForce := new(revocation.List).Update(sponsor.GetRevocations())
	for _, account := range c.Accounts {
		revoked := revocation.NewRevocation(account, accountSecret, secrets, now, now.Add(c.Duration))
		if c.Undo {
			revoked = &apiv1.Revocation{AccountHash: revoked.AccountHash}
			if !inForce.IsDenied(accountSecret.HashAccount(account), now) {
				return nil, fmt.Errorf("account %q is not revoked", account)
			}
		}
		request.Revocations = append(request.Revocations, revoked)
	}
	return request, nil
}

// getRegisteredSponsor returns the sponsor of key, which has services, and the network's status.
func (s *session) getRegisteredSponsor(key identity.PrivateKey) (*apiv1.Sponsor, *apiv1.NetworkStatus, error) {
	sponsor, err := query(s, (*client.Client).GetSponsorByKey, key.Public())
	if err != nil {
		return nil, nil, err
	}
	if sponsor.GetServices() == nil {
		return nil, nil, fmt.Errorf("sponsor %q has no service key; it must run `streamjury sponsor register`", sponsor.GetName())
	}
	network, err := s.getNetwork()
	return sponsor, network.GetStatus(), err
}

type sponsorReplaceSecretsCommand struct {
	sponsorKeyFlag
	NewServiceKey  string `arg:"" help:"File to create for the new service key."`
	NewTokenSecret string `arg:"" help:"File to create for the new token secret."`
}

// Run replaces both, because a relay checks only the service key, and a grant holds payload keys that only a new one ends.
func (c *sponsorReplaceSecretsCommand) Run(s *session) error {
	key, err := c.loadSponsorKey()
	if err != nil {
		return err
	}
	sponsor, _, err := s.getRegisteredSponsor(key)
	if err != nil {
		return err
	}
	for _, path := range []string{c.NewServiceKey, c.NewTokenSecret} {
		if _, err := os.Lstat(path); err == nil {
			return newUsageError("%s exists, expected the name of a new file", path)
		}
	}
	if err := keyfile.GenerateSecret(c.NewTokenSecret); err != nil {
		return err
	}
	serviceKey, err := keyfile.Generate(c.NewServiceKey)
	if err != nil {
		return err
	}
	services := sponsor.GetServices()
	register := sponsorRegisterCommand{sponsorKeyFlag: c.sponsorKeyFlag, Service: serviceKey.Public(), Issuer: services.GetIssuerAddresses(), Sentinel: services.GetSentinelAddresses()}
	if err := register.Run(s); err != nil {
		return fmt.Errorf("%w\nboth files are written; to finish, run `streamjury sponsor register` with --service %s", err, serviceKey.Public())
	}
	s.newLogger().Warn("no subscriber can join until the daemons restart with both files, and the login system signs with the new secret")
	return nil
}
