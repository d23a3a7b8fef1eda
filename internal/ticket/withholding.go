package ticket

import (
	"encoding/binary"
	"fmt"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/identity"
	"github.com/streamjury/streamjury/internal/rules"
)

const withholdingDomain identity.Domain = "withholding-receipt"

// Million is the denominator of the shares in grants and withholding receipts.
const Million = 1_000_000

// EpochLoss counts one subscription's batches in one epoch. A batch is lost when the primary relay did not deliver it
// and a backup did; failures of the subscriber's own link are left out.
type EpochLoss struct {
	// TotalCount includes the lost batches.
	TotalCount uint64
	// OutageCount is the loss in the primary's two longest outages. P8 excuses one outage and one restart, so they
	// withhold only their own share.
	OutageCount uint64
	// LossCount is all other loss.
	LossCount uint64
}

// DrawReceipt returns a receipt with only its shares set, or nil when the subscriber sends none. The expected shares
// equal the subscription's claim, and most subscribers of an honest relay send nothing. minReceiptMillionths is the
// grant's, and uniform is a random number in [0, 1).
func (l EpochLoss) DrawReceipt(minReceiptMillionths uint32, uniform float64) *apiv1.WithholdingReceipt {
	if minReceiptMillionths == 0 || l.TotalCount == 0 || l.LossCount+l.OutageCount == 0 {
		return nil
	}
	outage := min(1, float64(l.OutageCount)/float64(l.TotalCount))
	loss := min(1-outage, rules.WithholdingMultiplier*float64(l.LossCount)/float64(l.TotalCount))
	probability := min(1, max(loss+outage, float64(minReceiptMillionths)/Million))
	if uniform >= probability {
		return nil
	}
	return &apiv1.WithholdingReceipt{LossMillionths: uint32(loss / probability * Million), OutageMillionths: uint32(outage / probability * Million)}
}

// The signed payload is the ticket's payload (80) | relay ID (4) | epoch (8) | duration (8) | loss share (4) |
// outage share (4), with big-endian integers.
func (s Stream) encodeWithholdingReceipt(receipt *apiv1.WithholdingReceipt) []byte {
	payload := binary.BigEndian.AppendUint32(s.encodeTicket(receipt.GetTicket()), receipt.GetRelayId())
	payload = binary.BigEndian.AppendUint64(payload, receipt.GetEpoch())
	payload = binary.BigEndian.AppendUint64(payload, uint64(receipt.GetDurationMs()))
	payload = binary.BigEndian.AppendUint32(payload, receipt.GetLossMillionths())
	return binary.BigEndian.AppendUint32(payload, receipt.GetOutageMillionths())
}

// SignWithholdingReceipt sets receipt.Signature.
func (s Stream) SignWithholdingReceipt(subscriberKey identity.PrivateKey, receipt *apiv1.WithholdingReceipt) {
	receipt.Signature = subscriberKey.Sign(withholdingDomain, s.Network, s.encodeWithholdingReceipt(receipt))
}

// VerifyWithholdingReceipt returns the subscriber key. It accepts an expired ticket, because a receipt follows its epoch.
func (s Stream) VerifyWithholdingReceipt(receipt *apiv1.WithholdingReceipt) (identity.PublicKey, error) {
	if sum := uint64(receipt.GetLossMillionths()) + uint64(receipt.GetOutageMillionths()); sum > Million {
		return identity.PublicKey{}, fmt.Errorf("%w: receipt withholds %d millionths, limit is %d", ErrInvalid, sum, Million)
	}
	subscriber, err := s.Authenticate(receipt.GetTicket())
	if err == nil && !subscriber.Verify(withholdingDomain, s.Network, s.encodeWithholdingReceipt(receipt), receipt.GetSignature()) {
		err = fmt.Errorf("%w: receipt is not by subscriber key %s", ErrInvalid, subscriber)
	}
	return subscriber, err
}
