package cli

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"
	"unicode/utf8"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/client"
	"github.com/streamjury/streamjury/internal/cli/output"
	"github.com/streamjury/streamjury/internal/cli/streamlist"
	"github.com/streamjury/streamjury/internal/ledger/rpc"
	"github.com/streamjury/streamjury/internal/ledger/state"
	"github.com/streamjury/streamjury/internal/platform/inputfile"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/identity"
	"github.com/streamjury/streamjury/internal/protocol/transaction"
)

type streamSettingsFlags struct {
	sponsorKeyFlag
	publisherKeyFlag
	Publisher                  identity.PublicKey `placeholder:"PUBLIC_KEY" help:"Public key of the publisher. The default is that of --publisher-key."`
	RelayCount                 uint32             `default:"5" help:"Number of relays that carry the stream."`
	MinRelayStake              uint64             `placeholder:"AMOUNT" help:"Least stake of those relays."`
	DeadlineMs                 uint32             `default:"5000" help:"A delivery later than this after publication counts against the relay."`
	ExpectedDeliveriesPerEpoch uint64             `placeholder:"COUNT" help:"Stored with the stream, and without effect."`
	DeclaredMessagesPerS       uint32             `name:"declared-messages-per-s" placeholder:"RATE" help:"Rate up to which relays must keep the deadline."`
	MaxOffline                 time.Duration      `placeholder:"DURATION" help:"How long a publisher confirms messages without the ledger. The default is 1h."`
}

// getSettings leaves the publisher key empty when no flag gives one.
func (f streamSettingsFlags) getSettings() (*apiv1.StreamSettings, error) {
	settings := &apiv1.StreamSettings{
		RelayCount: f.RelayCount, MinRelayStake: f.MinRelayStake, DeadlineMs: int64(f.DeadlineMs),
		ExpectedDeliveriesPerEpoch: f.ExpectedDeliveriesPerEpoch, DeclaredMessagesPerS: f.DeclaredMessagesPerS, MaxOfflineMs: f.MaxOffline.Milliseconds(),
	}
	if f.Publisher != (identity.PublicKey{}) {
		settings.PublisherKey = f.Publisher.Bytes()
	} else if f.PublisherKey != "" {
		key, err := f.loadPublisherKey()
		if err != nil {
			return nil, err
		}
		settings.PublisherKey = key.Public().Bytes()
	}
	return settings, nil
}

type streamCreateCommand struct {
	Name        string `arg:"" help:"Name of the stream, unique among the sponsor's open streams."`
	PayPerEpoch uint64 `required:"" placeholder:"AMOUNT" help:"Pay of all of the stream's relays together for one epoch."`
	Funding     uint64 `required:"" placeholder:"AMOUNT" help:"Total funding. An existing stream receives only what it lacks of this."`
	streamSettingsFlags
}

func (c *streamCreateCommand) Run(s *session) error {
	key, err := c.loadSponsorKey()
	if err != nil {
		return err
	}
	settings, err := c.getSettings()
	if err != nil {
		return err
	}
	if settings.PublisherKey == nil {
		return newUsageError("the stream needs a publisher: pass --publisher or --publisher-key")
	}
	settings.Name, settings.PayPerEpoch = streamlist.NormalizeName(c.Name), c.PayPerEpoch
	if err := state.ValidateStreamSettings(settings); err != nil {
		return usageError{err}
	}
	if settings.Name, err = c.resolveName(s, key.Public()); err != nil {
		return err
	}
	orders := []*apiv1.StreamOrder{{Settings: settings, TotalFunding: c.Funding}}
	if err := warnAboutVacancies(s, orders); err != nil {
		return err
	}
	ids, err := s.submit(key, &apiv1.CreateStreams{Streams: orders})
	if err != nil {
		return err
	}
	return s.printChangedStream(uint32(ids[0]))
}

func (c *streamCreateCommand) resolveName(s *session, sponsorKey identity.PublicKey) (string, error) {
	if utf8.RuneCountInString(c.Name) == len(c.Name) { // ASCII has no decomposed form.
		return c.Name, nil
	}
	streams, err := listStreamsByName(s, sponsorKey)
	if err != nil && !errors.Is(err, client.ErrNotFound) { // The order's rejection names an unregistered sponsor.
		return "", err
	}
	return newStreamNameIndex(streams).resolveOrderName(c.Name)
}

type streamImportCommand struct {
	File         string `arg:"" help:"CSV file with the columns name, pay_per_epoch and funding. Each flag below is the default of an optional column."`
	DryRun       bool   `help:"Check the file against the ledger and print what would change."`
	AllowSumRows bool   `help:"Import rows whose amounts equal the sums of other rows as streams."`
	streamSettingsFlags
}

// importPlan is what a stream list adds to the ledger.
type importPlan struct {
	// changeCount was read before every other query of the plan.
	changeCount  uint64
	orders       []*apiv1.StreamOrder
	createdCount int
	// unchangedOrders cost nothing. They are submitted to supersede a delayed closure of their streams.
	unchangedOrders []*apiv1.StreamOrder
	// cost includes registrationFee.
	cost, registrationFee protocol.Amount
}

// Run checks the whole file against the ledger before it submits anything, so a mistake creates no stream.
func (c *streamImportCommand) Run(s *session) error {
	key, err := c.loadSponsorKey()
	if err != nil {
		return err
	}
	orders, err := c.readOrders(s)
	if err != nil {
		return err
	}
	plan, err := planImport(s, key.Public(), orders)
	if err != nil {
		return err
	}
	if err := warnAboutVacancies(s, orders); err != nil {
		return err
	}
	if !c.DryRun {
		if err := submitPlan(s, key, plan); err != nil {
			return err
		}
	}
	return s.printRecord(output.NewRecord("created_count", plan.createdCount).
		Add("topped_up_count", len(plan.orders)-plan.createdCount).
		Add("unchanged_count", len(orders)-len(plan.orders)).
		Add("cost", plan.cost).
		Add("registration_fee", plan.registrationFee).
		Add("dry_run", c.DryRun))
}

// submitPlan fails if a listed stream was closed after the plan's queries. Signing the batch again would recreate it.
func submitPlan(s *session, key identity.PrivateKey, plan *importPlan) error {
	return submitBatches(s, slices.Concat(plan.orders, plan.unchangedOrders), "imported", func(batch []*apiv1.StreamOrder) ([]uint64, error) {
		body := transaction.NewBody(&apiv1.CreateStreams{Streams: batch})
		body.KnownChangeCount = &plan.changeCount
		ids, err := s.submitBody(key, body)
		if client.GetRejectionCode(err) == transaction.Superseded {
			err = fmt.Errorf("%w\na stream of the file was closed during the import; delete its row, or repeat the command to create it again", err)
		}
		return ids, err
	})
}

func (c *streamImportCommand) readOrders(s *session) ([]*apiv1.StreamOrder, error) {
	defaults, err := c.getSettings()
	if err != nil {
		return nil, err
	}
	content, err := inputfile.Read(c.File, streamlist.MaxFileSize)
	if err != nil {
		return nil, usageError{err}
	}
	orders, warnings, err := streamlist.Parse(content, defaults)
	if hasSumRows := errors.As(err, new(*streamlist.SumRowError)); hasSumRows && !c.AllowSumRows {
		return nil, newUsageError("%s: %w; delete each totals row, or pass --allow-sum-rows if all of them are streams", c.File, err)
	} else if err != nil && !hasSumRows {
		return nil, newUsageError("%s: %w", c.File, err)
	}
	for _, warning := range warnings {
		fmt.Fprintf(s.streams.Error, "warning: %s: %s\n", c.File, warning)
	}
	return orders, nil
}

// warnAboutVacancies names the orders for which too few active relays have the minimum stake.
func warnAboutVacancies(s *session, orders []*apiv1.StreamOrder) error {
	var stakes []uint64
	for relay, err := range listItems(s, (*client.Client).ListRelays, &apiv1.ListRelaysRequest{}, (*apiv1.ListRelaysResponse).GetRelays) {
		if err != nil {
			return err
		}
		if relay.Status == apiv1.RelayStatus_RELAY_STATUS_ACTIVE {
			stakes = append(stakes, relay.Stake+relay.Penalties.GetForfeitedDeposits())
		}
	}
	slices.Sort(stakes)
	countQualified := func(order *apiv1.StreamOrder) int {
		unqualifiedCount, _ := slices.BinarySearch(stakes, order.Settings.MinRelayStake)
		return len(stakes) - unqualifiedCount
	}
	vacant := slices.DeleteFunc(slices.Clone(orders), func(order *apiv1.StreamOrder) bool { return countQualified(order) >= int(order.Settings.RelayCount) })
	if len(vacant) > 0 {
		worst := slices.MinFunc(vacant, func(a, b *apiv1.StreamOrder) int { return countQualified(a) - countQualified(b) })
		fmt.Fprintf(s.streams.Error, "warning: too few relays qualify for %d of %d streams: %q needs %d with a stake of %d, and %d are active\n",
			len(vacant), len(orders), worst.Settings.Name, worst.Settings.RelayCount, worst.Settings.MinRelayStake, countQualified(worst))
	}
	return nil
}

func planImport(s *session, sponsorKey identity.PublicKey, orders []*apiv1.StreamOrder) (*importPlan, error) {
	network, err := s.getNetwork()
	if err == nil {
		err = checkRulesVersion(network.Status)
	}
	if err != nil {
		return nil, err
	}
	existing, err := listStreamsByName(s, sponsorKey)
	if err != nil {
		return nil, err
	}
	openNamesByCell, newNamesByCell := map[string]string{}, map[string]string{}
	for name, stream := range existing {
		if isStreamOpen(stream) {
			openNamesByCell[foldSpaces(streamlist.NormalizeName(strings.TrimSpace(name)))] = name
		}
	}
	plan, nameIndex := &importPlan{changeCount: network.Status.ChangeCount}, newStreamNameIndex(existing)
	for _, order := range orders {
		if order.Settings.Name, err = nameIndex.resolveOrderName(order.Settings.Name); err != nil {
			return nil, err
		}
		stream := existing[order.Settings.Name]
		if isRepeat, err := state.CheckOrderAgainstNewest(network.Status.GetRulesVersion(), stream, order); err != nil {
			return nil, fmt.Errorf("nothing was submitted; the ledger's answer would be: %w", err)
		} else if !isRepeat {
			if printed := output.EscapeFormulas(order.Settings.Name); existing[printed].GetStatus() == apiv1.StreamStatus_STREAM_STATUS_OPEN {
				return nil, newUsageError("the row for the new stream %q may mean the open stream %q: write that name as %q, or use `stream create`",
					order.Settings.Name, printed, output.EscapeFormulas(printed))
			}
			cell := foldSpaces(order.Settings.Name)
			if openName, exists := openNamesByCell[cell]; exists {
				return nil, newUsageError("the row for the new stream %+q may mean the open stream %+q: copy that name, or use `stream create` for either", order.Settings.Name, openName)
			}
			if newName, exists := newNamesByCell[cell]; exists {
				return nil, newUsageError("the rows for the new streams %+q and %+q differ only in the kind of space: remove one, or use `stream create`", newName, order.Settings.Name)
			}
			newNamesByCell[cell], stream = order.Settings.Name, nil
			plan.createdCount++
		} else if stream.TotalFunded >= order.TotalFunding {
			order.ExpectedCost, plan.unchangedOrders = new(uint64(0)), append(plan.unchangedOrders, order)
			continue
		}
		order.ExpectedCost = new(order.TotalFunding - stream.GetTotalFunded())
		plan.orders = append(plan.orders, order)
		if plan.cost, err = plan.cost.Add(protocol.Amount(*order.ExpectedCost)); err != nil {
			return nil, newUsageError("sum of funding: %w", err)
		}
	}
	if plan.registrationFee, err = quoteImport(s, sponsorKey, plan); err != nil {
		return nil, err
	}
	if plan.cost, err = plan.cost.Add(plan.registrationFee); err != nil {
		return nil, newUsageError("sum of funding and registration fee: %w", err)
	}
	balance, err := query(s, (*client.Client).GetBalance, sponsorKey)
	if err == nil && balance < plan.cost {
		err = &client.RejectionError{
			Code:   apiv1.RejectionCode_REJECTION_CODE_INSUFFICIENT_FUNDS,
			Reason: fmt.Sprintf("the import costs %d, the sponsor's balance is %d", plan.cost, balance),
		}
	}
	return plan, err
}

// quoteImport returns the plan's registration fee, or the rejection that one of its batches would get.
func quoteImport(s *session, sponsorKey identity.PublicKey, plan *importPlan) (registrationFee protocol.Amount, err error) {
	publisherKeys := make([][]byte, len(plan.orders))
	for index, order := range plan.orders {
		publisherKeys[index] = order.Settings.PublisherKey
	}
	slices.SortFunc(publisherKeys, bytes.Compare)
	for keys := range slices.Chunk(slices.CompactFunc(publisherKeys, bytes.Equal), rpc.MaxQuotedKeys) {
		request := &apiv1.QuoteStreamsRequest{SponsorKey: sponsorKey.Bytes(), AddedCount: uint32(plan.createdCount), PublisherKeys: keys}
		if registrationFee, err = query(s, (*client.Client).QuoteStreams, request); err != nil {
			return 0, err
		}
	}
	return registrationFee, nil
}

// listStreamsByName returns the newest stream of each name.
func listStreamsByName(s *session, sponsorKey identity.PublicKey) (map[string]*apiv1.Stream, error) {
	sponsor, err := query(s, (*client.Client).GetSponsorByKey, sponsorKey)
	if err != nil {
		return nil, err
	}
	streams := make(map[string]*apiv1.Stream)
	request := &apiv1.ListStreamsRequest{SponsorId: sponsor.Id}
	for stream, err := range listItems(s, (*client.Client).ListStreams, request, (*apiv1.ListStreamsResponse).GetStreams) {
		if err != nil {
			return nil, err
		}
		streams[stream.Settings.Name] = stream
	}
	return streams, nil
}
