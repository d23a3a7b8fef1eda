package issuer

import (
	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/sponsor/withholding"
)

// lateBatchFlag separates the IDs of late claims' batches from the others, between issuers and on the ledger.
const lateBatchFlag = 1 << 15

// recordUsedLimits takes claims of limitedEpoch.
func (s *receiptState) recordUsedLimits(claims []*apiv1.AccountClaim) {
	for _, claim := range claims {
		if claim.GetOriginalEpoch() == 0 {
			s.usedLimits[claim.GetAccount()] += withholding.GetUsedLimit(claim)
		}
	}
}

// deferClaims turns a batch that arrives after limitedEpoch has closed into one of the next epoch, with what is left of
// each account's limit.
func (s *receiptState) deferClaims(batchID uint64, claims []*apiv1.AccountClaim) (protocol.Epoch, uint64, []*apiv1.AccountClaim) {
	var deferred []*apiv1.AccountClaim
	for _, claim := range claims {
		if remainingLimit := claim.GetAccountLimit() - s.usedLimits[claim.GetAccount()]; claim.GetOriginalEpoch() == 0 && remainingLimit > 0 {
			late := claim.CloneVT()
			late.OriginalEpoch, late.IsLate, late.AccountLimit = uint64(s.limitedEpoch), true, remainingLimit
			deferred = append(deferred, late)
		}
	}
	return s.limitedEpoch + 1, batchID | lateBatchFlag, deferred
}
