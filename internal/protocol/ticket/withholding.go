package ticket

import (
	"encoding/binary"
	"fmt"
	"math"
	"time"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol/identity"
	"github.com/streamjury/streamjury/internal/protocol/rules"
)

const withholdingDomain identity.Domain = "withholding-receipt"

// Million is the denominator of the shares in grants and withholding receipts.
const Million = 1_000_000

// receiptsPerLoss makes a receipt certain at the ejected loss. The counter scales up one that is less probable, and its account's
// limit then cuts it off (journal/receipt-probability.md). It must be at least rules.WithholdingMultiplier.
const receiptsPerLoss = 100 / rules.EjectedLossPercent

// EpochLoss counts one subscription's batches in one epoch. A batch is lost when the primary relay did not deliver it
// and a backup did; failures of the subscriber's own link are left out.
type EpochLoss struct {
	// TotalCount includes the lost batches.
	TotalCount uint64
	// OutageCount is the loss in the primary's two longest outages, and OutageTime their length. P8 excuses one outage
	// and one restart, so they withhold only their own time.
	OutageCount uint64
	OutageTime  time.Duration
	// LossCount is all other loss.
	LossCount uint64
	// LostMessageCount is the number of messages in the batches of both kinds.
	LostMessageCount uint64
}

// DrawReceipt returns a receipt that states only the loss, or nil when the subscriber sends none, as most subscribers of
// an honest relay do. minReceiptMillionths is the grant's, and uniform is a random number in [0, 1).
func (l EpochLoss) DrawReceipt(minReceiptMillionths uint32, uniform float64) *apiv1.WithholdingReceipt {
	if minReceiptMillionths == 0 || l.TotalCount == 0 || l.LossCount+l.OutageCount == 0 {
		return nil
	}
	receipt := &apiv1.WithholdingReceipt{
		LossMillionths: uint32(l.LossCount * Million / l.TotalCount), OutageMillionths: uint32(l.OutageCount * Million / l.TotalCount),
		OutageMs: uint32(min(l.OutageTime.Milliseconds(), math.MaxUint32)), LostMessageCount: uint32(min(l.LostMessageCount, math.MaxUint32)),
		MinReceiptMillionths: minReceiptMillionths,
	}
	if uniform >= GetReceiptProbability(receipt) {
		return nil
	}
	return receipt
}

// GetReceiptProbability returns the probability with which a subscriber sends receipt. The issuer divides by it, so a
// receipt withholds at most its subscription's whole duration.
func GetReceiptProbability(receipt *apiv1.WithholdingReceipt) float64 {
	weighted := receiptsPerLoss*uint64(receipt.GetLossMillionths()) + uint64(receipt.GetOutageMillionths())
	return float64(min(Million, max(1, weighted, uint64(receipt.GetMinReceiptMillionths())))) / Million
}

// The signed payload is the ticket's payload (80) | relay ID (4) | epoch (8) | duration (8) | loss share (4) |
// outage share (4) | outage time (4) | least probability (4) | lost messages (4), with big-endian integers.
func (s Stream) encodeWithholdingReceipt(receipt *apiv1.WithholdingReceipt) []byte {
	payload := binary.BigEndian.AppendUint32(s.encodeTicket(receipt.GetTicket()), receipt.GetRelayId())
	payload = binary.BigEndian.AppendUint64(payload, receipt.GetEpoch())
	payload = binary.BigEndian.AppendUint64(payload, uint64(receipt.GetDurationMs()))
	payload = binary.BigEndian.AppendUint32(payload, receipt.GetLossMillionths())
	payload = binary.BigEndian.AppendUint32(payload, receipt.GetOutageMillionths())
	payload = binary.BigEndian.AppendUint32(payload, receipt.GetOutageMs())
	payload = binary.BigEndian.AppendUint32(payload, receipt.GetMinReceiptMillionths())
	return binary.BigEndian.AppendUint32(payload, receipt.GetLostMessageCount())
}

// SignWithholdingReceipt sets receipt.Signature.
func (s Stream) SignWithholdingReceipt(subscriberKey identity.PrivateKey, receipt *apiv1.WithholdingReceipt) {
	receipt.Signature = subscriberKey.Sign(withholdingDomain, s.Network, s.encodeWithholdingReceipt(receipt))
}

// VerifyWithholdingReceipt returns the subscriber key. It accepts an expired ticket, because a receipt follows its epoch.
func (s Stream) VerifyWithholdingReceipt(receipt *apiv1.WithholdingReceipt) (identity.PublicKey, error) {
	if sum := uint64(receipt.GetLossMillionths()) + uint64(receipt.GetOutageMillionths()); sum > Million {
		return identity.PublicKey{}, fmt.Errorf("%w: receipt states a loss of %d millionths, limit is %d", ErrInvalid, sum, Million)
	}
	subscriber, err := s.Authenticate(receipt.GetTicket())
	if err == nil && !subscriber.Verify(withholdingDomain, s.Network, s.encodeWithholdingReceipt(receipt), receipt.GetSignature()) {
		err = fmt.Errorf("%w: receipt is not by subscriber key %s", ErrInvalid, subscriber)
	}
	return subscriber, err
}
