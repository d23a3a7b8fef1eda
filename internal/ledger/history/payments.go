package history

import (
	"encoding/binary"
	"fmt"

	"golang.org/x/mod/sumdb/tlog"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol"
)

// The payments of a seal are the leaves of a second RFC 6962 tree, so that the proof of one needs no whole settlement. A leaf
// is the epoch (8 bytes, big-endian) and the encoded Payment.

func hashPayment(epoch uint64, encoded []byte) tlog.Hash {
	return tlog.RecordHash(append(binary.BigEndian.AppendUint64(nil, epoch), encoded...))
}

func visitPayments(events []*apiv1.Event, visit func(epoch uint64, payment *apiv1.Payment, encoded []byte)) {
	for _, event := range events {
		for _, payment := range event.GetEpochSettled().GetPayments() {
			encoded, _ := payment.MarshalVT() // The generated encoder has no failure path.
			visit(event.GetEpochSettled().Epoch, payment, encoded)
		}
	}
}

// ComputePaymentsRoot returns nil for events without a payment.
func ComputePaymentsRoot(events []*apiv1.Event) []byte {
	var tree Tree
	visitPayments(events, func(epoch uint64, _ *apiv1.Payment, encoded []byte) {
		tree.AppendLeaf(hashPayment(epoch, encoded), func(tlog.Hash) {})
	})
	if tree.GetRecordCount() == 0 {
		return nil
	}
	root := tree.GetRootHash()
	return root[:]
}

// ProvePayment returns a proof without its checkpoint, or nil if events have no such payment.
func ProvePayment(events []*apiv1.Event, epoch uint64, relayID uint32) (proof *apiv1.PaymentProof, _ error) {
	var tree Tree
	var storedHashes []tlog.Hash
	visitPayments(events, func(paidEpoch uint64, payment *apiv1.Payment, encoded []byte) {
		if paidEpoch == epoch && payment.RelayId == relayID {
			proof = &apiv1.PaymentProof{Epoch: epoch, RelayId: relayID, Payment: encoded, LeafIndex: tree.GetRecordCount()}
		}
		tree.AppendLeaf(hashPayment(paidEpoch, encoded), func(hash tlog.Hash) { storedHashes = append(storedHashes, hash) })
	})
	if proof == nil {
		return nil, nil
	}
	path, err := tlog.ProveRecord(int64(tree.GetRecordCount()), int64(proof.LeafIndex), tlog.HashReaderFunc(func(indexes []int64) (hashes []tlog.Hash, _ error) {
		for _, index := range indexes {
			hashes = append(hashes, storedHashes[index])
		}
		return hashes, nil
	}))
	proof.LeafCount, proof.Hashes = tree.GetRecordCount(), EncodeHashes(path)
	return proof, err
}

// CheckPayment returns an error unless proof links its payment to its checkpoint's payments_root.
func CheckPayment(proof *apiv1.PaymentProof) error {
	path, err := decodeHashes(proof.Hashes)
	if err != nil {
		return err
	}
	root, err := protocol.NewHash(proof.Checkpoint.GetPaymentsRoot())
	if err != nil {
		return fmt.Errorf("checkpoint payments_root: %w", err)
	}
	if err := tlog.CheckRecord(path, int64(min(proof.LeafCount, maxRecordCount)), tlog.Hash(root), int64(proof.LeafIndex), hashPayment(proof.Epoch, proof.Payment)); err != nil {
		return fmt.Errorf("payment is not one of round %d: %w", proof.Checkpoint.Round, err)
	}
	return nil
}
