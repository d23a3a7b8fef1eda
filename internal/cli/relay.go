package cli

import (
	"strings"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/client"
	"github.com/streamjury/streamjury/internal/cli/output"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/identity"
)

// recentCaseCount is how many closed cases `relay show` lists.
const recentCaseCount = 10

type relayCommands struct {
	Run         relayRunCommand         `cmd:"" help:"Run a relay. It needs only the node key."`
	Check       relayCheckCommand       `cmd:"" help:"Test the running relay's address, handshake rate, limit of open files and clock. Run it on the relay's host; it loads the relay for a second."`
	Forecast    relayForecastCommand    `cmd:"" help:"Estimate the pay of new relays, by running the ledger's assignment on the present streams and stakes."`
	Proof       relayProofCommand       `cmd:"" help:"Print the node key's consent to be bonded by an owner."`
	Join        relayJoinCommand        `cmd:"" help:"Bond a stake for a running relay, with the owner key."`
	AddStake    relayAddStakeCommand    `cmd:"" help:"Bond more stake."`
	ReduceStake relayReduceStakeCommand `cmd:"" help:"Unbond a part of the stake. It returns to the owner's account by itself."`
	ReplaceKey  relayReplaceKeyCommand  `cmd:"" help:"Replace the node key, with the owner key. The relay keeps its ID, stake and streams."`
	Update      relayUpdateCommand      `cmd:"" help:"Change the relay's public addresses or its capacity."`
	Maintenance relayMaintenanceCommand `cmd:"" help:"Take the relay off its streams, or bring it back, with the owner key or the node key."`
	Leave       relayLeaveCommand       `cmd:"" help:"Start unbonding. Keep the relay running until notice_ends_at."`
	Withdraw    relayWithdrawCommand    `cmd:"" help:"Move the unbonded stake, the bond and held pay to the owner's account."`
	Show        relayShowCommand        `cmd:"" help:"Show a relay's standing, and its open and recent cases with the loss that auditors measured."`
	Statistics  relayStatisticsCommand  `cmd:"" help:"Show the running relay's own counts of deliveries, gaps and stalls."`
	Earnings    relayEarningsCommand    `cmd:"" help:"List a relay's net income by epoch, and why an epoch paid less."`
	Quality     relayQualityCommand     `cmd:"" help:"List a relay's delivery quality by epoch, from sentinels' samples and subscribers' receipts."`
	List        relayListCommand        `cmd:"" help:"List relays."`
}

type relaySelector struct {
	RelayID uint32 `placeholder:"ID" help:"ID of the relay. The default is the relay of --node-key, or else the only relay of --owner-key."`
	nodeKeyFlag
	ownerKeyFlag
}

func (f relaySelector) findRelay(s *session) (*apiv1.Relay, error) {
	return f.findRelayAmong(s, listCurrentRelays)
}

func (f relaySelector) findRelayAmong(s *session, listOwned ownedRelayLister) (*apiv1.Relay, error) {
	switch {
	case f.RelayID != 0:
		return query(s, (*client.Client).GetRelay, protocol.RelayID(f.RelayID))
	case f.NodeKey != "":
		key, err := f.loadNodeKey()
		if err != nil {
			return nil, err
		}
		return query(s, (*client.Client).GetRelayByNodeKey, key.Public())
	case f.OwnerKey == "":
		return nil, newUsageError("no relay is selected: pass --relay-id, --node-key or --owner-key")
	}
	key, err := f.loadOwnerKey()
	if err != nil {
		return nil, err
	}
	owned, err := listOwned(s, key.Public())
	switch {
	case err != nil:
		return nil, err
	case len(owned) > 1:
		return nil, newUsageError("owner %s has %d relays; select one with --relay-id", key.Public(), len(owned))
	}
	return owned[0], nil
}

// checkRelayFilter refuses an unknown relay, whose empty list would read as an answer. relayID 0 is no filter.
func (s *session) checkRelayFilter(relayID uint32) (err error) {
	if relayID != 0 {
		_, err = query(s, (*client.Client).GetRelay, protocol.RelayID(relayID))
	}
	return err
}

func describeRelay(relay *apiv1.Relay) output.Record {
	return output.NewRecord("id", relay.Id).
		Add("status", relay.Status).
		Add("absent", relay.Absent).
		Add("address", relay.Address).
		Add("stake", relay.Stake).
		Add("stream_count", relay.StreamCount).
		Add("total_paid", relay.TotalPaid).
		Add("held_pay", relay.HeldPay).
		Add("open_case_id", omitZero(relay.OpenCaseId))
}

func describeRelayInFull(relay *apiv1.Relay) output.Record {
	return describeRelay(relay).
		Add("forfeited_pay", relay.ForfeitedPay).
		Add("unbonding_stake", relay.UnbondingStake).
		Add("unbonding_stake_epoch", omitZero(relay.UnbondingStakeEpoch)).
		Add("capacity", protocol.GetRelayCapacity(relay.Capacity)).
		Add("next_capacity", omitZero(relay.NextCapacity)).
		Add("former_capacity", omitZero(relay.FormerCapacity)).
		Add("deducted_pay", relay.Penalties.GetDeductedPay()).
		Add("forfeited_deposits", relay.Penalties.GetForfeitedDeposits()).
		Add("bond", relay.Bond).
		Add("locked_deposits", relay.LockedDeposits).
		Add("joined_at", output.ConvertTime(relay.JoinedAtMs)).
		Add("notice_ends_at", output.ConvertTime(relay.NoticeEndsAtMs)).
		Add("withdrawable_epoch", omitZero(relay.WithdrawableEpoch)).
		Add("websocket_url", relay.WebsocketUrl).
		Add("owner_key", relay.OwnerKey).
		Add("node_key", relay.NodeKey)
}

type relayShowCommand struct{ relaySelector }

func (c *relayShowCommand) Run(s *session) error {
	selected, err := c.findRelay(s)
	if err != nil {
		return err
	}
	var cases []*apiv1.Case
	for _, isClosed := range []bool{false, true} {
		request := &apiv1.ListCasesRequest{AccusedId: selected.Id, Closed: isClosed, Page: &apiv1.Page{Size: recentCaseCount}}
		page, err := query(s, (*client.Client).ListCases, request)
		if err != nil {
			return err
		}
		cases = append(cases, page.Cases...)
	}
	return s.printRecord(describeRelayInFull(selected).Add("cases", describeAll(cases, describeCase)).
		Add("deductions", describeAll(selected.Penalties.GetDeductions(), describeDeduction)).
		Add("pay_releases", describeAll(selected.PayReleases, describeRelease)))
}

func describeRelease(release *apiv1.PayRelease) output.Record {
	return output.NewRecord("at_end_of_epoch", release.Epoch).Add("amount", release.Amount)
}

func describeDeduction(deduction *apiv1.PayDeduction) output.Record {
	var cause any = deduction.Cause
	if deduction.SponsorId == 0 {
		cause = "downtime"
	}
	return output.NewRecord("epoch", deduction.Epoch).
		Add("amount", deduction.Amount).
		Add("cause", cause).
		Add("sponsor_id", omitZero(uint64(deduction.SponsorId))).
		Add("receipt_count", omitZero(uint64(deduction.Claim.GetReceiptCount()))).
		Add("case_id", omitZero(deduction.CaseId)).
		Add("down_ms", omitZero(uint64(deduction.DownMs)))
}

type relayListCommand struct {
	listFlags
	Owner  identity.PublicKey `placeholder:"PUBLIC_KEY" help:"List only the relays of this owner."`
	Status string             `enum:",active,maintenance,suspended,unbonding,ejected,withdrawn" default:"" placeholder:"STATUS" help:"List only relays that are active, maintenance, suspended, unbonding, ejected or withdrawn."`
}

func (c *relayListCommand) Run(s *session) error {
	request := &apiv1.ListRelaysRequest{Status: apiv1.RelayStatus(apiv1.RelayStatus_value["RELAY_STATUS_"+strings.ToUpper(c.Status)])}
	if c.Owner != (identity.PublicKey{}) {
		request.OwnerKey = c.Owner.Bytes()
	}
	return c.printList(s, listRecords(s, (*client.Client).ListRelays, request, (*apiv1.ListRelaysResponse).GetRelays, describeRelay))
}
