package claims

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/platform/durable"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/sponsor/withholding"
)

const (
	claimFileVersion = 1
	// storedClaimBaseID separates the batches of the claims that an earlier release stored from all others.
	storedClaimBaseID = 1 << 14
)

// pendingClaims is the content of the claim file: the results that the counter has not yet passed on. Their inputs are in the logs.
type pendingClaims struct {
	FormatVersion int `json:"format_version"`
	// The remaining fields are optional.
	LaunchTimeMs protocol.Timestamp `json:"launch_time_ms,omitempty"`
	WeighedEpoch protocol.Epoch     `json:"weighed_epoch,omitempty"`
	// LimitedEpoch is the last epoch whose logged claims are in Batches.
	LimitedEpoch protocol.Epoch       `json:"limited_epoch,omitempty"`
	Batches      []*apiv1.WithholdPay `json:"batches,omitempty"`
	// Earlier releases stored claims before their accounts' limits applied, here and in the logs.
	Weighed  map[protocol.Epoch][]*apiv1.AccountClaim `json:"weighed,omitempty"`
	Accepted map[protocol.Epoch][]*apiv1.AccountClaim `json:"accepted,omitempty"`
}

// saveLocked rewrites the claim file if it lacks a change, and then removes the logs that it replaces. Submitting a batch
// twice has no effect, so a crash between two calls is harmless.
func (s *Store) saveLocked() {
	if s.files == nil || !s.isUnsaved {
		return
	}
	content, err := json.Marshal(pendingClaims{
		FormatVersion: claimFileVersion, LaunchTimeMs: s.launchTime, WeighedEpoch: s.weighedEpoch, LimitedEpoch: s.weighedEpoch, Batches: s.batches,
	})
	if err == nil {
		err = durable.WriteFile(s.files.claimPath, content)
	}
	if s.isUnsaved = err != nil; err != nil {
		s.files.logFailure(err)
	} else if s.weighedEpoch > 0 {
		s.files.removeLogs(s.weighedEpoch - 1) // The ticks of an epoch date the route changes at the start of the next.
	}
}

// Save writes the changes since the last tick.
func (s *Store) Save() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.saveLocked()
}

// Load restores what it can from the files, and returns the errors of the rest. It also returns the last logged tick, if any.
func (s *Store) Load() (tickTime protocol.Timestamp, loads []withholding.StreamLoad, err error) {
	if s.files == nil {
		return 0, nil, nil
	}
	pending, fileErr := readClaimFile(s.files.claimPath)
	loaded, stored := newState(s.config.Parameters), storedClaims{}
	loaded.launchTime, loaded.batches, loaded.sealedEpoch, loaded.weighedEpoch = pending.LaunchTimeMs, pending.Batches, pending.WeighedEpoch, pending.WeighedEpoch
	for _, claimsByEpoch := range []map[protocol.Epoch][]*apiv1.AccountClaim{pending.Weighed, pending.Accepted} {
		for epoch, claims := range claimsByEpoch {
			stored.addClaims(epoch, claims)
		}
	}
	logErr := s.files.readLogs(func(epoch protocol.Epoch, entry logEntry) {
		if entry.Tick != nil {
			tickTime, loads = entry.Tick.TimeMs, loaded.replayTick(epoch, entry.Tick)
		} else if entry.Receipt != nil && entry.Sender != nil && epoch > loaded.weighedEpoch {
			loaded.receipts.AddReceipt(withholding.Subscription(*entry.Sender), entry.Receipt)
			loaded.loadedReceipts[getReceiptID(entry.Receipt)] = true
		} else if epoch > pending.LimitedEpoch {
			stored.addClaims(epoch, entry.Claims)
		}
	})
	loaded.queueBatches(uint64(s.config.IssuerIndex)<<16|storedClaimBaseID, stored)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.state, s.isLoading, s.isUnsaved = loaded, false, len(stored) > 0
	return tickTime, loads, errors.Join(fileErr, logErr)
}

// storedClaims holds an earlier release's claims by the epoch of their receipts.
type storedClaims map[protocol.Epoch][]*apiv1.AccountClaim

func (c storedClaims) addClaims(storedEpoch protocol.Epoch, claims []*apiv1.AccountClaim) {
	for _, claim := range claims {
		if epoch := cmp.Or(protocol.Epoch(claim.GetOriginalEpoch()), storedEpoch); claim != nil {
			c[epoch] = append(c[epoch], claim)
		}
	}
}

func readClaimFile(path string) (pending pendingClaims, err error) {
	content, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return pending, nil
	}
	if err == nil {
		err = json.Unmarshal(content, &pending)
	}
	if err == nil && pending.FormatVersion != claimFileVersion {
		err = fmt.Errorf("format_version is %d, expected %d", pending.FormatVersion, claimFileVersion)
	}
	if err != nil {
		return pendingClaims{}, fmt.Errorf("load %s: %w", path, err)
	}
	return pending, nil
}

// replayTick takes the ticks of the logs in order, and returns the loads of logged.
func (s *state) replayTick(epoch protocol.Epoch, logged *loggedTick) []withholding.StreamLoad {
	if epoch > 2 { // This bounds the memory after a long outage of the ledger.
		s.sealedEpoch = max(s.sealedEpoch, epoch-2)
		s.receipts.SealEpochs(epoch - 2)
	}
	tick, loads := logged.decode()
	s.receipts.RecordTick(tick, slices.Values(loads))
	return loads
}
