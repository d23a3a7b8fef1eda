package issuer

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"os"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/durable"
	"github.com/streamjury/streamjury/internal/protocol"
)

const claimFileVersion = 1

// pendingClaims is what an issuer has not yet passed on, and keeps in Config.ClaimFile while it is stopped.
type pendingClaims struct {
	FormatVersion int `json:"format_version"`
	// Weighed claims are due to their accounts' issuers, and Accepted ones wait for their accounts' limits.
	Weighed  map[protocol.Epoch][]*apiv1.AccountClaim `json:"weighed,omitempty"`
	Accepted map[protocol.Epoch][]*apiv1.AccountClaim `json:"accepted,omitempty"`
	// Batches wait for the ledger.
	Batches []*apiv1.WithholdPay `json:"batches,omitempty"`
}

// saveClaims weighs all receipts, those of the current epoch too, and closes the table to further ones.
func (t *receiptTable) saveClaims(path string) error {
	weighed := t.weighReceipts(math.MaxInt64)
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if len(weighed)+len(t.claims)+len(t.batches) == 0 {
		return nil
	}
	content, err := json.Marshal(pendingClaims{FormatVersion: claimFileVersion, Weighed: weighed, Accepted: t.claims, Batches: t.batches})
	if err != nil {
		return err
	}
	return durable.WriteFile(path, content)
}

// loadClaims takes over the file of saveClaims, if there is one.
func (t *receiptTable) loadClaims(path string) error {
	content, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	var pending pendingClaims
	if err == nil {
		err = errors.Join(json.Unmarshal(content, &pending), os.Remove(path))
	}
	if err == nil && pending.FormatVersion != claimFileVersion {
		err = fmt.Errorf("format_version is %d, expected %d", pending.FormatVersion, claimFileVersion)
	}
	if err != nil {
		return fmt.Errorf("load %s: %w", path, err)
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.loadedClaims, t.batches = pending.Weighed, pending.Batches
	for epoch, claims := range pending.Accepted {
		t.claims[epoch] = append(t.claims[epoch], claims...)
	}
	return nil
}
