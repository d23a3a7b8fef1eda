package client

import (
	"context"
	"fmt"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/api/v1/apiv1connect"
	"github.com/streamjury/streamjury/internal/ledger/rpc"
	"github.com/streamjury/streamjury/internal/protocol/transaction"
)

type service = apiv1connect.LedgerServiceClient

// GetNodeStatus asks the node with the given id about itself. It makes one attempt and works without a majority.
func (c *Client) GetNodeStatus(ctx context.Context, id ReplicaID) (*apiv1.NodeStatus, error) {
	return c.GetNodeStatusAt(ctx, id, 0)
}

// GetNodeStatusAt is GetNodeStatus with a head of at most maxRecordCount records, unless that is 0. Two nodes hold the
// same history if their heads of equal length are equal.
func (c *Client) GetNodeStatusAt(ctx context.Context, id ReplicaID, maxRecordCount uint64) (*apiv1.NodeStatus, error) {
	node := c.nodes.findNode(id)
	if node == nil {
		return nil, fmt.Errorf("%w: ledger member %d", ErrNotFound, id)
	}
	ctx, cancel := context.WithTimeout(ctx, c.config.AttemptTimeout)
	defer cancel()
	status, err := node.getService().GetNodeStatus(ctx, &apiv1.GetNodeStatusRequest{MaxRecordCount: maxRecordCount})
	if c.lifetime.Err() != nil {
		return nil, ErrClosed
	}
	if err != nil {
		return nil, fmt.Errorf("%w: node %d at %s: %w", ErrUnavailable, id, node.member.ApiAddress, err)
	}
	return status, nil
}

// GetNetwork returns the network's status, parameters and current ledger members, and adopts those members and the leaving
// ones.
func (c *Client) GetNetwork(ctx context.Context) (*apiv1.Network, error) {
	network, second, err := callTwoMembers(ctx, c, service.GetNetwork, &apiv1.GetNetworkRequest{}, func(a, b *apiv1.Network) bool {
		withOtherStatus := a.CloneVT()
		withOtherStatus.Status = b.Status
		return withOtherStatus.EqualVT(b) && rpc.HaveSameTerms(a.Status, b.Status) && c.areTimesClose(a.Status.GetTimeMs(), b.Status.GetTimeMs())
	})
	if err != nil {
		return nil, err
	}
	if second.Status.GetTimeMs() < network.Status.GetTimeMs() { // A time that the ledger has not reached would make a view look stale.
		network = second
	}
	return network, c.SetMembers(rpc.ListContacts(network.Members, network.LeavingMembers))
}

// GetNetworkStanding returns the current traffic and health of one sponsor's streams, or of all for sponsorID 0. These
// sums change with every report, so they are one member's word.
func (c *Client) GetNetworkStanding(ctx context.Context, sponsorID SponsorID) (*apiv1.NetworkStanding, error) {
	return call(ctx, c, service.GetNetworkStanding, &apiv1.GetNetworkStandingRequest{SponsorId: uint32(sponsorID)})
}

// GetAuditAllowance returns the audit messages that a sponsor's sentinels may send.
func (c *Client) GetAuditAllowance(ctx context.Context, id SponsorID) (*apiv1.AuditAllowance, error) {
	return call(ctx, c, service.GetAuditAllowance, &apiv1.GetAuditAllowanceRequest{SponsorId: uint32(id)})
}

// GetBalance returns the spendable money of key, which is 0 for a key that the ledger does not know.
func (c *Client) GetBalance(ctx context.Context, key PublicKey) (Amount, error) {
	account, err := callAgreed(ctx, c, service.GetAccount, &apiv1.GetAccountRequest{Key: key.Bytes()})
	return Amount(account.GetBalance()), err
}

// GetSponsor returns the sponsor with the given id.
func (c *Client) GetSponsor(ctx context.Context, id SponsorID) (*apiv1.Sponsor, error) {
	return callAgreed(ctx, c, service.GetSponsor, &apiv1.GetSponsorRequest{Selector: &apiv1.GetSponsorRequest_Id{Id: uint32(id)}})
}

// GetSponsorByKey returns the sponsor whose own key or service key is key.
func (c *Client) GetSponsorByKey(ctx context.Context, key PublicKey) (*apiv1.Sponsor, error) {
	return callAgreed(ctx, c, service.GetSponsor, &apiv1.GetSponsorRequest{Selector: &apiv1.GetSponsorRequest_Key{Key: key.Bytes()}})
}

// GetSponsorByName returns the sponsor with the given name.
func (c *Client) GetSponsorByName(ctx context.Context, name string) (*apiv1.Sponsor, error) {
	return callAgreed(ctx, c, service.GetSponsor, &apiv1.GetSponsorRequest{Selector: &apiv1.GetSponsorRequest_Name{Name: name}})
}

// ListQuotas returns the quotas of the sponsor with the given id at the relays that it shares with another sponsor.
func (c *Client) ListQuotas(ctx context.Context, id SponsorID) (quotas []*apiv1.Quota, err error) {
	for request := (&apiv1.ListQuotasRequest{SponsorId: uint32(id)}); ; {
		page, err := callAgreed(ctx, c, service.ListQuotas, request)
		if quotas = append(quotas, page.GetQuotas()...); page.GetNextRelayId() <= request.FirstRelayId {
			return quotas, err
		}
		request.FirstRelayId = page.NextRelayId
	}
}

// GetKeyEscrow returns the ciphertexts that the sponsor with the given id and its issuers have stored.
func (c *Client) GetKeyEscrow(ctx context.Context, id SponsorID) (*apiv1.KeyEscrow, error) {
	return callAgreed(ctx, c, service.GetKeyEscrow, &apiv1.GetKeyEscrowRequest{SponsorId: uint32(id)})
}

// ListSponsors returns one page of sponsors.
func (c *Client) ListSponsors(ctx context.Context, request *apiv1.ListSponsorsRequest) (*apiv1.ListSponsorsResponse, error) {
	return callAgreed(ctx, c, service.ListSponsors, request)
}

// GetRelay returns the relay with the given id.
func (c *Client) GetRelay(ctx context.Context, id RelayID) (*apiv1.Relay, error) {
	return callAgreed(ctx, c, service.GetRelay, &apiv1.GetRelayRequest{Selector: &apiv1.GetRelayRequest_Id{Id: uint32(id)}})
}

// GetRelayByNodeKey returns the relay that nodeKey runs.
func (c *Client) GetRelayByNodeKey(ctx context.Context, nodeKey PublicKey) (*apiv1.Relay, error) {
	return callAgreed(ctx, c, service.GetRelay, &apiv1.GetRelayRequest{Selector: &apiv1.GetRelayRequest_NodeKey{NodeKey: nodeKey.Bytes()}})
}

// ListRelays returns one page of relays.
func (c *Client) ListRelays(ctx context.Context, request *apiv1.ListRelaysRequest) (*apiv1.ListRelaysResponse, error) {
	return callAgreed(ctx, c, service.ListRelays, request)
}

// GetStream returns the stream with the given id.
func (c *Client) GetStream(ctx context.Context, id StreamID) (*apiv1.Stream, error) {
	return callAgreed(ctx, c, service.GetStream, &apiv1.GetStreamRequest{Id: uint32(id)})
}

// GetStreamByName returns the stream with the given name. sponsorID may be 0 when only one sponsor uses the name.
func (c *Client) GetStreamByName(ctx context.Context, sponsorID SponsorID, name string) (*apiv1.Stream, error) {
	return callAgreed(ctx, c, service.GetStream, &apiv1.GetStreamRequest{SponsorId: uint32(sponsorID), Name: name})
}

// GetStreamRoute returns the keys and addresses that serve the stream with the given id.
func (c *Client) GetStreamRoute(ctx context.Context, id StreamID) (*apiv1.StreamRoute, error) {
	return callAgreed(ctx, c, service.GetStreamRoute, &apiv1.GetStreamRequest{Id: uint32(id)})
}

// ListStreams returns one page of streams.
func (c *Client) ListStreams(ctx context.Context, request *apiv1.ListStreamsRequest) (*apiv1.ListStreamsResponse, error) {
	return callAgreed(ctx, c, service.ListStreams, request)
}

// QuoteStreams returns the registration fee of planned streams, or the *RejectionError that their publisher keys or their
// number would cause.
func (c *Client) QuoteStreams(ctx context.Context, request *apiv1.QuoteStreamsRequest) (registrationFee Amount, err error) {
	quote, err := callAgreed(ctx, c, service.QuoteStreams, request)
	if err != nil {
		return 0, err
	}
	return Amount(quote.RegistrationFee), transaction.GetResultError(quote.Rejection)
}

// GetCase returns an open or a closed case.
func (c *Client) GetCase(ctx context.Context, id CaseID) (*apiv1.Case, error) {
	return callAgreed(ctx, c, service.GetCase, &apiv1.GetCaseRequest{Id: uint64(id)})
}

// GetCaseLoss returns everything that a case has cost its accused.
func (c *Client) GetCaseLoss(ctx context.Context, id CaseID) (*apiv1.CaseLoss, error) {
	return callAgreed(ctx, c, service.GetCaseLoss, &apiv1.GetCaseRequest{Id: uint64(id)})
}

// ListCases returns one page of open or of closed cases, newest first.
func (c *Client) ListCases(ctx context.Context, request *apiv1.ListCasesRequest) (*apiv1.ListCasesResponse, error) {
	return callAgreed(ctx, c, service.ListCases, request)
}

// Search finds relays, streams, sponsors and cases by ID, key prefix, name or address.
func (c *Client) Search(ctx context.Context, request *apiv1.SearchRequest) (*apiv1.SearchResponse, error) {
	return callAgreed(ctx, c, service.Search, request)
}

// GetMembership returns the frozen pool that the panels of epoch are drawn from.
func (c *Client) GetMembership(ctx context.Context, epoch Epoch) (*apiv1.Membership, error) {
	return callAgreed(ctx, c, service.GetMembership, &apiv1.GetMembershipRequest{Epoch: uint64(epoch)})
}

// GetSettlement returns the outcome of a settled epoch.
func (c *Client) GetSettlement(ctx context.Context, request *apiv1.GetSettlementRequest) (*apiv1.Settlement, error) {
	return callAgreed(ctx, c, service.GetSettlement, request)
}

// ListEpochSummaries returns one page of the per-epoch series.
func (c *Client) ListEpochSummaries(ctx context.Context, request *apiv1.ListEpochSummariesRequest) (*apiv1.ListEpochSummariesResponse, error) {
	return callAgreed(ctx, c, service.ListEpochSummaries, request)
}

// ListEarnings returns one page of a relay's pay by epoch.
func (c *Client) ListEarnings(ctx context.Context, request *apiv1.ListEarningsRequest) (*apiv1.ListEarningsResponse, error) {
	return callAgreed(ctx, c, service.ListEarnings, request)
}

// ListStatementLines returns one page of a sponsor's or a stream's charges by epoch.
func (c *Client) ListStatementLines(ctx context.Context, request *apiv1.ListStatementLinesRequest) (*apiv1.ListStatementLinesResponse, error) {
	return callAgreed(ctx, c, service.ListStatementLines, request)
}

// ListStatementColumns returns one large page of the lines of ListStatementLines, without their lists of relays.
func (c *Client) ListStatementColumns(ctx context.Context, request *apiv1.ListStatementLinesRequest) (*apiv1.StatementColumns, error) {
	return callAgreed(ctx, c, service.ListStatementColumns, request)
}

// GetAccountStatement returns a key's opening and closing holdings for a period, and its movements summed by kind.
func (c *Client) GetAccountStatement(ctx context.Context, request *apiv1.GetAccountStatementRequest) (*apiv1.AccountStatement, error) {
	return callAgreed(ctx, c, service.GetAccountStatement, request)
}

// ListMovements returns one page of the lines that GetAccountStatement sums.
func (c *Client) ListMovements(ctx context.Context, request *apiv1.ListMovementsRequest) (*apiv1.ListMovementsResponse, error) {
	return callAgreed(ctx, c, service.ListMovements, request)
}

// ListRelayQuality returns one page of the delivery quality that sponsors reported.
func (c *Client) ListRelayQuality(ctx context.Context, request *apiv1.ListRelayQualityRequest) (*apiv1.ListRelayQualityResponse, error) {
	return callAgreed(ctx, c, service.ListRelayQuality, request)
}

// GetCheckpoint returns the newest threshold-signed checkpoint of the history.
func (c *Client) GetCheckpoint(ctx context.Context) (*apiv1.LedgerCheckpoint, error) {
	return call(ctx, c, service.GetCheckpoint, &apiv1.GetCheckpointRequest{})
}

// GetInclusionProof returns the proof that a signed checkpoint covers the history record at recordIndex, such as an
// Acknowledgement's. Package verifier checks it.
func (c *Client) GetInclusionProof(ctx context.Context, recordIndex uint64) (*apiv1.InclusionProof, error) {
	return call(ctx, c, service.GetInclusionProof, &apiv1.GetInclusionProofRequest{RecordIndex: recordIndex})
}
