// Package claims keeps a counter's receipts and loads on disk until package withholding has turned them into claims, and
// those until the ledger has them. It reads no clock.
package claims

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"sync"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/identity"
	"github.com/streamjury/streamjury/internal/protocol/rules"
	"github.com/streamjury/streamjury/internal/sponsor/audience"
	"github.com/streamjury/streamjury/internal/sponsor/withholding"
)

// maxClaimEpochs bounds the epochs whose claims wait for the ledger: by default a day, the longest life of a ticket.
const maxClaimEpochs = 144

// ErrLoading answers the receipts that arrive before Load has ended.
var ErrLoading = errors.New("the issuer is loading its receipts")

// Config configures a Store.
type Config struct {
	Parameters  *apiv1.Parameters
	MaxReceipts int
	// Path names the claim file, beside which the logs are. If it is empty, nothing outlasts the process.
	Path        string
	IssuerIndex int
	Logger      *slog.Logger
}

// Store is safe for concurrent use.
type Store struct {
	config Config
	// files is nil without Config.Path.
	files *claimFiles

	mutex     sync.Mutex
	isLoading bool
	// isUnsaved is true while the claim file lacks a change.
	isUnsaved bool
	// startedAt is the time of the first tick or receipt.
	startedAt protocol.Timestamp
	state
}

// state is what a Store knows of the epochs after one launch.
type state struct {
	launchTime protocol.Timestamp
	receipts   *withholding.Table
	// routes holds each version of a stream's route that a tick of the epoch showed.
	routes map[streamEpoch][]*apiv1.StreamRoute
	// loadedReceipts were accepted before a restart, which the counter's new record of their senders does not show.
	loadedReceipts map[receiptID]bool
	// batches wait for the ledger, oldest first.
	batches []*apiv1.WithholdPay
	// The epochs up to sealedEpoch take no receipt, and those up to weighedEpoch have become batches.
	sealedEpoch, weighedEpoch protocol.Epoch
}

type streamEpoch struct {
	stream protocol.StreamID
	epoch  protocol.Epoch
}

type receiptID struct {
	subscriber identity.PublicKey
	relay      protocol.RelayID
	streamEpoch
}

func getReceiptID(receipt *apiv1.WithholdingReceipt) receiptID {
	subscriber, _ := identity.NewPublicKey(receipt.GetTicket().GetSubscriberKey()) // The receipt is verified.
	return receiptID{subscriber, protocol.RelayID(receipt.GetRelayId()), streamEpoch{protocol.StreamID(receipt.GetTicket().GetStreamId()), protocol.Epoch(receipt.GetEpoch())}}
}

// hashReceipt omits what differs when a subscriber repeats a receipt whose answer was lost: the ticket, the signature,
// and the duration, which the counter may reduce.
func hashReceipt(receipt *apiv1.WithholdingReceipt) uint64 {
	digest := sha256.Sum256(fmt.Appendln(nil, receipt.GetTicket().GetSubscriberKey(), receipt.GetTicket().GetStreamId(), receipt.GetRelayId(), receipt.GetEpoch(),
		receipt.GetLossMillionths(), receipt.GetOutageMillionths(), receipt.GetOutageMs(), receipt.GetLostMessageCount()))
	return binary.BigEndian.Uint64(digest[:])
}

// NewStore returns a Store that refuses receipts until Load has read its files.
func NewStore(config Config) *Store {
	store := &Store{config: config, state: newState(config.Parameters)}
	if config.Path != "" {
		store.files, store.isLoading = newClaimFiles(config.Path, config.Logger), true
	}
	return store
}

func newState(parameters *apiv1.Parameters) state {
	return state{receipts: withholding.NewTable(parameters), routes: map[streamEpoch][]*apiv1.StreamRoute{}, loadedReceipts: map[receiptID]bool{}}
}

func (s *Store) getSchedule(launchTime protocol.Timestamp) protocol.EpochSchedule {
	return protocol.EpochSchedule{LaunchTime: launchTime, Length: protocol.GetEpochLength(s.config.Parameters)}
}

// getFirstOpenEpoch returns the oldest epoch whose receipts are due at now. Subscribers send them within a quarter of an
// epoch of its end, and retry once an issuer answers. An epoch therefore closes only after half an epoch of this Store's
// own time, but at the latest when half an epoch remains in which the ledger takes its claims.
func (s *Store) getFirstOpenEpoch(schedule protocol.EpochSchedule, now protocol.Timestamp) protocol.Epoch {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.startedAt = cmp.Or(s.startedAt, now)
	delay := schedule.Length / 2
	if now.Sub(s.startedAt) < delay {
		delay = rules.ReportEpochs*schedule.Length - delay
	}
	return max(1, schedule.GetEpoch(now.Add(-delay)))
}

// RunTick follows each tick of counter. It records the loads, and weighs the epochs that are complete. A standby records
// them too, in memory, so that it can weigh the receipts of an epoch that another counter began.
func (s *Store) RunTick(counter *audience.Counter, routes audience.Routes, status *apiv1.NetworkStatus, now protocol.Timestamp) {
	schedule := s.getSchedule(protocol.Timestamp(status.GetLaunchTimeMs()))
	epoch, firstOpenEpoch := schedule.GetEpoch(now), s.getFirstOpenEpoch(schedule, now)
	tick, loads, isKnown := counter.MeasureLoads(routes, status, epoch, now)
	if !isKnown {
		return
	}
	s.recordTick(epoch, tick, routes, loads)
	if epoch > 0 && counter.IsCounting() && (len(tick.Changes) > 0 || slices.ContainsFunc(loads, hasBilledSubscriber)) {
		s.files.appendEntry(epoch, logEntry{Tick: newLoggedTick(tick, loads)})
	}
	s.weighEpochs(firstOpenEpoch-1, max(1, schedule.GetEpoch(protocol.Timestamp(status.GetTimeMs())))-1)
}

func (s *Store) recordTick(epoch protocol.Epoch, tick withholding.Tick, routes audience.Routes, loads []withholding.StreamLoad) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if launchTime := protocol.Timestamp(tick.Status.GetLaunchTimeMs()); launchTime != 0 && launchTime != s.launchTime {
		if s.launchTime != 0 { // Another network, or a restore to before the launch, numbers its epochs anew.
			s.state = newState(s.config.Parameters)
			s.files.removeLogs(maxEpoch)
		}
		s.launchTime, s.isUnsaved = launchTime, true
	}
	s.receipts.RecordTick(tick, slices.Values(loads))
	for stream, route := range routes {
		if key := (streamEpoch{stream, epoch}); !slices.Contains(s.routes[key], route) {
			s.routes[key] = append(s.routes[key], route)
		}
	}
}

func hasBilledSubscriber(load withholding.StreamLoad) bool {
	return slices.ContainsFunc(load.Positions, func(position withholding.PositionLoad) bool { return position.BilledCount > 0 })
}

// CheckLoaded returns ErrLoading or nil.
func (s *Store) CheckLoaded() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isLoading {
		return ErrLoading
	}
	return nil
}

// AcceptReceipt takes a verified receipt of subscriber, and the current route of its stream. It returns once the receipt is stored.
func (s *Store) AcceptReceipt(counter *audience.Counter, receipt *apiv1.WithholdingReceipt, subscriber identity.PublicKey, current *apiv1.StreamRoute, launchTime, now protocol.Timestamp) error {
	schedule, epoch := s.getSchedule(launchTime), protocol.Epoch(receipt.GetEpoch())
	if epoch > schedule.GetEpoch(now) || epoch < s.getFirstOpenEpoch(schedule, now) {
		return fmt.Errorf("epoch %d is not open to receipts in epoch %d", epoch, schedule.GetEpoch(now))
	}
	if err := s.CheckLoaded(); err != nil {
		return err
	}
	sender, err := counter.ClaimTime(receipt, subscriber, schedule, now)
	if err != nil {
		return err
	}
	return s.AddReceipt(receipt, sender, current)
}

// AddReceipt takes a verified receipt, and the current route of its stream. It returns once the receipt is stored.
func (s *Store) AddReceipt(receipt *apiv1.WithholdingReceipt, sender audience.Sender, current *apiv1.StreamRoute) error {
	id := getReceiptID(receipt)
	sender.ReceiptHash = hashReceipt(receipt)
	s.mutex.Lock()
	err := s.checkReceiptLocked(id, sender, current)
	if err == nil {
		s.receipts.AddReceipt(sender.Subscription, receipt)
	}
	s.mutex.Unlock()
	if err == nil {
		s.files.appendEntry(id.epoch, logEntry{Receipt: receipt, Sender: new(loggedSender(sender.Subscription))})
	}
	return err
}

func (s *Store) checkReceiptLocked(id receiptID, sender audience.Sender, current *apiv1.StreamRoute) error {
	// A new route can give the slot another holder, which no grant has named yet.
	namesRelay := func(route *apiv1.StreamRoute) bool {
		return id.relay != 0 && audience.FindLiableRelay(route, sender.Slot, sender.UsesWebSocket) == id.relay
	}
	switch {
	case id.epoch <= s.sealedEpoch:
		return fmt.Errorf("epoch %d is closed to receipts", id.epoch)
	case s.loadedReceipts[id]:
		return fmt.Errorf("the counter has the subscription's receipt for relay %d in epoch %d", id.relay, id.epoch)
	case !sender.IsGranted && !namesRelay(current) && !slices.ContainsFunc(s.routes[id.streamEpoch], namesRelay):
		return fmt.Errorf("relay %d did not hold the subscription's position in epoch %d", id.relay, id.epoch)
	case s.receipts.CountReceipts() >= s.config.MaxReceipts:
		return fmt.Errorf("the counter holds its limit of %d receipts", s.config.MaxReceipts)
	}
	return nil
}

// weighEpochs takes the last epoch whose receipts have arrived, and the last after which a tick has shown the routes.
func (s *Store) weighEpochs(dueEpoch, observedEpoch protocol.Epoch) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.sealedEpoch = max(s.sealedEpoch, dueEpoch)
	s.receipts.SealEpochs(dueEpoch)
	maps.DeleteFunc(s.routes, func(key streamEpoch, _ []*apiv1.StreamRoute) bool { return key.epoch <= dueEpoch })
	maps.DeleteFunc(s.loadedReceipts, func(id receiptID, _ bool) bool { return id.epoch <= dueEpoch })
	if dueEpoch > observedEpoch+maxClaimEpochs {
		observedEpoch = dueEpoch - maxClaimEpochs
		s.receipts.CloseEpochs(observedEpoch) // These epochs have waited too long, and claim nothing.
	}
	last := min(dueEpoch, observedEpoch)
	s.queueBatches(0, s.receipts.CloseEpochs(last))
	if last > s.weighedEpoch {
		s.weighedEpoch, s.isUnsaved = last, true
		s.batches = slices.DeleteFunc(s.batches, func(batch *apiv1.WithholdPay) bool { return batch.GetEpoch()+maxClaimEpochs <= uint64(last) })
	}
	s.saveLocked()
}

func (s *state) queueBatches(baseID uint64, claims map[protocol.Epoch][]*apiv1.AccountClaim) {
	for _, epoch := range slices.Sorted(maps.Keys(claims)) {
		s.batches = append(s.batches, withholding.NewBatches(epoch, baseID, claims[epoch])...)
	}
}

// ListBatches returns the transactions that wait for the ledger, oldest first.
func (s *Store) ListBatches() []*apiv1.WithholdPay {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.Clone(s.batches)
}

// ListDueBatches is the part of ListBatches to submit now. The ledger applies only the first claims of an epoch, so a former
// counter, which may have had a few receipts on one side of a partition, leaves the present one a quarter of an epoch.
// The present one may have started just before the epoch was due to close, and then closes it a whole epoch after its end.
func (s *Store) ListDueBatches(isCounting bool, now protocol.Timestamp) []*apiv1.WithholdPay {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	schedule := s.getSchedule(s.launchTime)
	firstWaitingEpoch := schedule.GetEpoch(now.Add(-schedule.Length - schedule.Length/4))
	return slices.DeleteFunc(slices.Clone(s.batches), func(batch *apiv1.WithholdPay) bool {
		return !isCounting && protocol.Epoch(batch.GetEpoch()) >= firstWaitingEpoch
	})
}

// RemoveBatch takes a result of ListBatches that the ledger has answered.
func (s *Store) RemoveBatch(removed *apiv1.WithholdPay) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.batches, s.isUnsaved = slices.DeleteFunc(s.batches, func(batch *apiv1.WithholdPay) bool { return batch == removed }), true
}
