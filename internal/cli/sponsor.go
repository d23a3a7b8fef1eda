package cli

import (
	"context"
	"log/slog"
	"strings"
	"time"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/client"
	"github.com/streamjury/streamjury/internal/identity"
	"github.com/streamjury/streamjury/internal/issuer"
	"github.com/streamjury/streamjury/internal/keyfile"
	"github.com/streamjury/streamjury/internal/monitor"
	"github.com/streamjury/streamjury/internal/output"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/sponsornode"
	"github.com/streamjury/streamjury/internal/streamlist"
)

type sponsorCommands struct {
	Register       sponsorRegisterCommand  `cmd:"" help:"Announce the service key and the addresses of the ticket issuers and sentinels."`
	Run            sponsorRunCommand       `cmd:"" help:"Run a ticket issuer, a sentinel, or both."`
	GenerateSecret sponsorSecretCommand    `cmd:"" help:"Write a new secret for subscriber tokens."`
	Token          sponsorTokenCommand     `cmd:"" help:"Print a subscriber token, as the sponsor's login system would issue it."`
	Statement      sponsorStatementCommand `cmd:"" help:"List what each stream paid in each epoch."`
	List           sponsorListCommand      `cmd:"" help:"List the admitted sponsors."`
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
	if _, err := s.submit(key, &apiv1.SponsorServices{ServiceKey: c.Service.Bytes(), IssuerAddresses: c.Issuer, SentinelAddresses: c.Sentinel}); err != nil {
		return err
	}
	registered, err := query(s, (*client.Client).GetSponsorByKey, key.Public())
	if err != nil {
		return reportApplied(err)
	}
	return s.printRecord(describeSponsor(registered).Add("service_key", c.Service))
}

func describeSponsor(sponsor *apiv1.Sponsor) output.Record {
	return output.NewRecord("id", sponsor.Id).
		Add("name", sponsor.Name).
		Add("key", sponsor.Key).
		Add("issuers", strings.Join(sponsor.Services.GetIssuerAddresses(), " ")).
		Add("sentinels", strings.Join(sponsor.Services.GetSentinelAddresses(), " "))
}

type sponsorRunCommand struct {
	ServiceKey string `type:"path" env:"STREAMJURY_SERVICE_KEY" placeholder:"FILE" help:"Key file that signs tickets, audience reports and sentinel records."`
	dataDirectoryFlag
	monitorFlag
	tokenSecretFlag
	Public                bool          `env:"STREAMJURY_PUBLIC" help:"Give a ticket to anyone. By default a subscriber needs a token."`
	IssuerListenAddress   string        `env:"STREAMJURY_ISSUER_LISTEN_ADDRESS" placeholder:"HOST:PORT" help:"Address to bind for the ticket issuer."`
	IssuerIndex           uint32        `env:"STREAMJURY_ISSUER_INDEX" placeholder:"INDEX" help:"Index of this issuer in the registered list, from 0."`
	SentinelListenAddress string        `env:"STREAMJURY_SENTINEL_LISTEN_ADDRESS" placeholder:"HOST:PORT" help:"Address to bind for the sentinel."`
	SentinelIndex         uint32        `env:"STREAMJURY_SENTINEL_INDEX" placeholder:"INDEX" help:"Index of this sentinel in the registered list, from 0."`
	BrowserListenAddress  string        `env:"STREAMJURY_BROWSER_LISTEN_ADDRESS" placeholder:"HOST:PORT" help:"Address to bind for browsers: the issuer's API, or a relay's WebSocket endpoint."`
	TicketLifetime        time.Duration `env:"STREAMJURY_TICKET_LIFETIME" placeholder:"DURATION" help:"Validity of a ticket, and so the longest access after a token expires. The default is 2h; the minimum is three epochs."`
	MaxTicketsPerSubject  uint32        `env:"STREAMJURY_MAX_TICKETS_PER_SUBJECT" placeholder:"COUNT" help:"Limit of live tickets for one token subject on one stream. The default is 64."`
	browserTLSFlags
	auditEgressFlags
}

func (c *sponsorRunCommand) Run(s *session) (err error) {
	config := sponsornode.Config{
		DataDirectory: c.DataDirectory, IssuerIndex: int(c.IssuerIndex), SentinelIndex: int(c.SentinelIndex),
		TicketLifetime: c.TicketLifetime, MaxTicketsPerSubject: int(c.MaxTicketsPerSubject),
	}
	if c.IssuerListenAddress == "" && c.SentinelListenAddress == "" {
		return newUsageError("neither issuer_listen_address nor sentinel_listen_address is set")
	}
	if err := c.checkDataDirectory(); err != nil {
		return err
	}
	if config.Genesis, config.LedgerMembers, err = s.loadNetwork(); err != nil {
		return err
	}
	if config.ServiceKey, err = loadKey("service-key", c.ServiceKey); err != nil {
		return err
	}
	if config.Access, err = c.loadAccess(); err != nil {
		return err
	}
	if config.BrowserTLS, err = c.loadBrowserTLS(c.BrowserListenAddress); err != nil {
		return err
	}
	if config.AuditDial, err = c.newAuditDial(); err != nil {
		return err
	}
	return c.runDaemon(s, sponsorMonitorAddress, func(ctx context.Context, logger *slog.Logger, health *monitor.Monitor) (err error) {
		if config.IssuerListener, err = listenOn("issuer-listen-address", c.IssuerListenAddress); err != nil {
			return err
		}
		if config.SentinelListener, err = listenOn("sentinel-listen-address", c.SentinelListenAddress); err != nil {
			return err
		}
		if config.BrowserListener, err = listenOn("browser-listen-address", c.BrowserListenAddress); err != nil {
			return err
		}
		config.Logger, config.Metrics, config.OnReady = logger, health.Registry, func() { health.SetReady(true) }
		return sponsornode.Run(ctx, config)
	})
}

func (c *sponsorRunCommand) loadAccess() (issuer.Access, error) {
	switch {
	case c.Public && c.TokenSecret != "":
		return issuer.Access{}, newUsageError("public and token_secret exclude each other: a public issuer checks no token")
	case c.Public || c.IssuerListenAddress == "":
		return issuer.Access{IsPublic: c.Public}, nil
	}
	secret, err := c.loadTokenSecret()
	return issuer.Access{TokenSecret: secret}, err
}

type sponsorSecretCommand struct {
	File string `arg:"" help:"File to create, with mode 0600. Its text, without the newline, is the HS256 key."`
}

func (c *sponsorSecretCommand) Run(*session) error { return keyfile.GenerateSecret(c.File) }

type sponsorTokenCommand struct {
	tokenSecretFlag
	Subject  string        `arg:"" help:"The subscriber's name in the sponsor's login system."`
	Streams  []string      `arg:"" help:"Stream names. A name that ends in * matches every stream with that prefix."`
	Lifetime time.Duration `default:"24h" help:"Validity of the token."`
}

func (c *sponsorTokenCommand) Run(s *session) error {
	secret, err := c.loadTokenSecret()
	if err != nil {
		return err
	}
	for index, name := range c.Streams {
		c.Streams[index] = streamlist.NormalizeName(name)
	}
	token, err := issuer.NewToken(secret, c.Subject, c.Streams, time.Now().Add(c.Lifetime))
	if err != nil {
		return err
	}
	return s.printValue("token", token)
}

type sponsorStatementCommand struct {
	sponsorSelector
	epochRangeFlags
	listFlags
	Stream string `placeholder:"NAME" help:"List only this stream."`
}

func (c *sponsorStatementCommand) Run(s *session) error {
	request := &apiv1.ListStatementLinesRequest{Epochs: c.getRange()}
	if c.Stream != "" {
		stream, err := c.findStream(s, c.Stream)
		if err != nil {
			return err
		}
		request.StreamId = stream.Id
	} else {
		sponsorID, err := c.findSponsorID(s)
		if err != nil {
			return err
		}
		if request.SponsorId = uint32(sponsorID); sponsorID == 0 {
			return newUsageError("a statement needs --sponsor, --sponsor-key or --stream")
		}
	}
	reportProgress := s.newProgressReporter()
	return c.printList(s, listRecords(s, (*client.Client).ListStatementLines, request,
		(*apiv1.ListStatementLinesResponse).GetLines, func(line *apiv1.StatementLine) output.Record {
			reportProgress("listing epoch %d", line.Epoch)
			return output.NewRecord("epoch", line.Epoch).
				Add("stream_id", line.Charge.GetStreamId()).
				Add("stream_name", line.StreamName).
				Add("amount", line.Charge.GetAmount()).
				Add("shortfall", line.Charge.GetShortfall()).
				Add("deposit_after", line.Charge.GetDepositAfter()).
				Add("paid_relay_count", len(line.Charge.GetRelayIds()))
		}))
}

type sponsorListCommand struct{ listFlags }

func (c *sponsorListCommand) Run(s *session) error {
	return c.printList(s, listRecords(s, (*client.Client).ListSponsors, &apiv1.ListSponsorsRequest{},
		(*apiv1.ListSponsorsResponse).GetSponsors, describeSponsor))
}
