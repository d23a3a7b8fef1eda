package issuer

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol"
)

// hashReceipt omits what differs when a subscriber repeats a receipt whose answer was lost: the ticket, the signature,
// and the duration, which an issuer may reduce.
func hashReceipt(receipt *apiv1.WithholdingReceipt) uint64 {
	digest := sha256.Sum256(fmt.Appendln(nil, receipt.GetTicket().GetSubscriberKey(), receipt.GetTicket().GetStreamId(), receipt.GetRelayId(), receipt.GetEpoch(),
		receipt.GetLossMillionths(), receipt.GetOutageMillionths(), receipt.GetOutageMs(), receipt.GetLostMessageCount()))
	return binary.BigEndian.Uint64(digest[:])
}

// recordReceipts returns the claims whose receipts no earlier call had.
func (s *receiptState) recordReceipts(epoch protocol.Epoch, claims []*apiv1.AccountClaim) (added []*apiv1.AccountClaim) {
	for _, claim := range claims {
		if _, isRepeated := s.claimedReceipts[claim.GetReceiptHash()]; !isRepeated || claim.GetReceiptHash() == 0 {
			s.claimedReceipts[claim.GetReceiptHash()], added = epoch, append(added, claim)
		}
	}
	return added
}
