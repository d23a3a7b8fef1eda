package issuer

import (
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
	// loadedBatchID names pendingClaims.Accepted. It is below every issuer's first batch ID.
	loadedBatchID = 1
)

// pendingClaims is the content of Config.ClaimFile: the results of the stages that an issuer has not yet passed on.
// Their inputs are in the receipt logs.
type pendingClaims struct {
	FormatVersion int `json:"format_version"`
	// The next three fields are optional.
	LaunchTimeMs protocol.Timestamp `json:"launch_time_ms,omitempty"`
	WeighedEpoch protocol.Epoch     `json:"weighed_epoch,omitempty"`
	LimitedEpoch protocol.Epoch     `json:"limited_epoch,omitempty"`
	// Weighed claims are due to their accounts' issuers.
	Weighed map[protocol.Epoch][]*apiv1.AccountClaim `json:"weighed,omitempty"`
	// Accepted claims wait for their accounts' limits. loadClaims moves them to the receipt logs.
	Accepted map[protocol.Epoch][]*apiv1.AccountClaim `json:"accepted,omitempty"`
	// Batches wait for the ledger.
	Batches []*apiv1.WithholdPay `json:"batches,omitempty"`
}

// setFiles makes the table refuse receipts and claims until loadClaims has read files.
func (t *receiptTable) setFiles(files *claimFiles) { t.files, t.isLoading = files, true }

// saveClaimsLocked rewrites the claim file if it lacks a change, and then removes the logs that it replaces. Passing on
// a claim or a batch twice has no effect, so a crash between two calls is harmless.
func (t *receiptTable) saveClaimsLocked() {
	if t.files == nil || !t.isUnsaved {
		return
	}
	content, err := json.Marshal(pendingClaims{
		FormatVersion: claimFileVersion, LaunchTimeMs: t.launchTime, WeighedEpoch: t.weighedEpoch, LimitedEpoch: t.limitedEpoch, Weighed: t.weighedClaims, Batches: t.batches,
	})
	if err == nil {
		err = durable.WriteFile(t.files.claimPath, content)
	}
	if t.isUnsaved = err != nil; err != nil {
		t.files.logFailure(err)
	} else if t.limitedEpoch > 0 {
		t.files.removeLogs(t.limitedEpoch - 1) // The ticks of an epoch date the route changes at the start of the next.
	}
}

func (t *receiptTable) saveClaims() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.saveClaimsLocked()
}

// loadClaims restores what it can from the files, and returns the errors of the rest.
func (t *receiptTable) loadClaims() error {
	if t.files == nil {
		return nil
	}
	pending, fileErr := readClaimFile(t.files.claimPath)
	state := newReceiptState(t.parameters)
	state.launchTime, state.batches = pending.LaunchTimeMs, pending.Batches
	state.sealedEpoch, state.weighedEpoch, state.limitedEpoch = pending.WeighedEpoch, pending.WeighedEpoch, pending.LimitedEpoch
	if pending.Weighed != nil {
		state.weighedClaims = pending.Weighed
	}
	errs := []error{fileErr, t.files.readLogs(state.replayEntry)}
	t.mutex.Lock()
	t.receiptState, t.isLoading, t.isUnsaved = state, false, len(pending.Accepted) > 0
	t.mutex.Unlock()
	for epoch, claims := range pending.Accepted {
		errs = append(errs, t.addClaims(epoch, loadedBatchID, claims))
	}
	return errors.Join(errs...)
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

// replayEntry takes the entries of the logs by ascending epoch.
func (s *receiptState) replayEntry(epoch protocol.Epoch, entry logEntry) {
	switch {
	case entry.Tick != nil:
		if epoch > 2 { // This bounds the memory after a long outage of the ledger.
			s.sealedEpoch = max(s.sealedEpoch, epoch-2)
			s.receipts.SealEpochs(epoch - 2)
		}
		tick, loads := entry.Tick.decode()
		s.receipts.RecordTick(tick, slices.Values(loads))
		s.lastLoggedTick = entry.Tick
	case entry.Receipt != nil && entry.Sender != nil && epoch > s.weighedEpoch:
		s.receipts.AddReceipt(withholding.Subscription(*entry.Sender), entry.Receipt)
		s.loadedReceipts[getReceiptID(entry.Receipt)] = true
	case len(entry.Claims) > 0 && epoch >= s.limitedEpoch:
		claims := slices.DeleteFunc(entry.Claims, func(claim *apiv1.AccountClaim) bool { return claim == nil })
		if epoch > s.limitedEpoch {
			s.acceptClaims(epoch, entry.BatchID, claims)
		} else {
			s.acceptedBatches[forwardedBatch{epoch, entry.BatchID}] = true
			s.recordUsedLimits(s.recordReceipts(epoch, claims))
		}
	}
}

// takeLastLoggedTick returns nil after its first call, and if loadClaims has read no tick.
func (t *receiptTable) takeLastLoggedTick() (tick *loggedTick) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	tick, t.lastLoggedTick = t.lastLoggedTick, nil
	return tick
}
