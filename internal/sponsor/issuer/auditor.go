package issuer

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/time/rate"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/client"
	"github.com/streamjury/streamjury/internal/ledger/rpc"
	"github.com/streamjury/streamjury/internal/platform/retry"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/identity"
	"github.com/streamjury/streamjury/internal/sponsor/granting"
)

const (
	// maxAuditorCount exceeds the relay pool at ten times the full scale.
	maxAuditorCount = 100_000
	// seatRequestsPerEpoch bounds one relay's requests at one issuer, each of which is a ledger query. It covers a holder
	// of a tenth of the stake, which sits on nearly every jury, while 300 cases are heard in one epoch.
	seatRequestsPerEpoch = 10_000
	// maxLedgerQueryRate bounds, per second, the ledger queries that callers without stake can cause.
	maxLedgerQueryRate = 500
)

type auditor struct {
	relay    protocol.RelayID
	requests *rate.Limiter
	// checkedAt ages the entry, because a relay can replace its node key.
	checkedAt time.Time
}

// auditorTable admits the audit ticket requests of jurors.
type auditorTable struct {
	ledger        *client.Client
	epochLength   time.Duration
	ledgerQueries *rate.Limiter
	auditors      *lru.Cache[identity.PublicKey, auditor]

	listMutex sync.Mutex
	listedAt  time.Time
	// relaysByKey is replaced with listMutex held.
	relaysByKey atomic.Pointer[map[identity.PublicKey]protocol.RelayID]
}

func newAuditorTable(ledger *client.Client, epochLength time.Duration) *auditorTable {
	auditors, _ := lru.New[identity.PublicKey, auditor](maxAuditorCount) // It fails only for a size below 1.
	return &auditorTable{ledger: ledger, epochLength: epochLength, auditors: auditors, ledgerQueries: rate.NewLimiter(maxLedgerQueryRate, 4*maxLedgerQueryRate)}
}

// findSeatBudget returns the budget of the seats of nodeKey on the current panel of an open case against accused.
func (t *auditorTable) findSeatBudget(ctx context.Context, nodeKey identity.PublicKey, id protocol.CaseID, accused protocol.RelayID) (granting.AuditBudget, error) {
	// The list of relays is shared, so a caller must not be able to abort it by disconnecting.
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), ledgerTimeout)
	defer cancel()
	juror, err := t.identifyAuditor(ctx, nodeKey)
	if err != nil {
		return granting.AuditBudget{}, err
	}
	if !juror.requests.Allow() {
		return granting.AuditBudget{}, connect.NewError(connect.CodeResourceExhausted, fmt.Errorf("relay %d is past its %d requests an epoch", juror.relay, seatRequestsPerEpoch))
	}
	record, err := t.ledger.GetCase(ctx, id)
	if err != nil && !errors.Is(err, client.ErrNotFound) {
		return granting.AuditBudget{}, connect.NewError(connect.CodeUnavailable, err)
	}
	budget, isSeated := granting.GetSeatBudget(record, juror.relay, accused)
	if !isSeated {
		return granting.AuditBudget{}, connect.NewError(connect.CodePermissionDenied, fmt.Errorf("relay %d has no seat in an open case %d against relay %d", juror.relay, id, accused))
	}
	return budget, nil
}

func (t *auditorTable) identifyAuditor(ctx context.Context, nodeKey identity.PublicKey) (auditor, error) {
	if known, exists := t.auditors.Get(nodeKey); exists && time.Since(known.checkedAt) < t.epochLength {
		return known, nil
	}
	relay, err := t.findRelay(ctx, nodeKey)
	if err != nil {
		return auditor{}, connect.NewError(connect.CodeUnavailable, err)
	}
	if relay == 0 {
		return auditor{}, connect.NewError(connect.CodePermissionDenied, fmt.Errorf("key %s is not the node key of a relay", nodeKey))
	}
	found := auditor{relay: relay, checkedAt: time.Now(), requests: rate.NewLimiter(0, seatRequestsPerEpoch)}
	t.auditors.Add(nodeKey, found)
	return found, nil
}

// findRelay returns 0 for an unknown key. It uses the list of all relays once callers exceed maxLedgerQueryRate. Anyone
// can exceed that with fresh keys, so a refusal would let a dropper keep its jurors from getting tickets.
func (t *auditorTable) findRelay(ctx context.Context, nodeKey identity.PublicKey) (protocol.RelayID, error) {
	if !t.ledgerQueries.Allow() {
		relaysByKey, err := t.listRelays(ctx)
		return relaysByKey[nodeKey], err
	}
	relay, err := t.ledger.GetRelayByNodeKey(ctx, nodeKey)
	if errors.Is(err, client.ErrNotFound) {
		return 0, nil
	}
	return protocol.RelayID(relay.GetId()), err
}

// listRelays queries the ledger at most ten times an epoch. The caller must not modify the result.
func (t *auditorTable) listRelays(ctx context.Context) (map[identity.PublicKey]protocol.RelayID, error) {
	t.listMutex.Lock()
	defer t.listMutex.Unlock()
	if time.Since(t.listedAt) < t.epochLength/10 {
		return *t.relaysByKey.Load(), nil
	}
	relaysByKey := map[identity.PublicKey]protocol.RelayID{}
	for page, err := range client.IteratePages(ctx, t.ledger.ListRelays, &apiv1.ListRelaysRequest{Page: &apiv1.Page{Size: rpc.MaxPageSize}}) {
		if err != nil {
			return nil, fmt.Errorf("list relays: %w", err)
		}
		for _, relay := range page.GetRelays() {
			if key, err := identity.NewPublicKey(relay.GetNodeKey()); err == nil {
				relaysByKey[key] = protocol.RelayID(relay.GetId())
			}
		}
	}
	t.relaysByKey.Store(&relaysByKey)
	t.listedAt = time.Now()
	return relaysByKey, nil
}

// followRelays lists the relays once an epoch, which is how often the membership of juries changes, until ctx ends.
func (t *auditorTable) followRelays(ctx context.Context) {
	for delay := time.Duration(0); retry.Sleep(ctx, delay) == nil; delay = t.epochLength {
		listContext, cancel := context.WithTimeout(ctx, ledgerTimeout)
		_, _ = t.listRelays(listContext) // The previous list stays.
		cancel()
	}
}

// isListed reports, without a query, whether nodeKey was a relay's at the last listRelays.
func (t *auditorTable) isListed(nodeKey identity.PublicKey) bool {
	relaysByKey := t.relaysByKey.Load()
	return relaysByKey != nil && (*relaysByKey)[nodeKey] != 0
}
