package verifier

import (
	"bytes"
	"context"
	"encoding/hex"
	"fmt"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/machine"
	"github.com/streamjury/streamjury/internal/ledger/proof"
	"github.com/streamjury/streamjury/internal/protocol"
)

// replay applies an export's records in order to a fresh machine.
type replay struct {
	ledger         *machine.Machine
	lastCheckpoint *apiv1.LedgerCheckpoint
	options        Options
	signatures     *signatureChecker
	// coveredRecordCount is the record_count of the newest checkpoint that was queued for checking.
	coveredRecordCount uint64
	report             Report
	continuity         continuity
	keyChain           keyChain
	omissions          []feeOmission
	// startKey is the beacon key whose holders have attested the state that the replay begins with, if any.
	startKey []byte
}

// feeOmission is a record of rules 2 that lacks the movements of feeCount earlier repeated requests.
type feeOmission struct {
	recordIndex uint64
	feeCount    int
}

func newReplay(ledger *machine.Machine, options Options) *replay {
	return &replay{
		ledger:     ledger,
		options:    options,
		keyChain:   keyChain{trustedMemberSets: [][]*apiv1.LedgerMember{ledger.GetState().GetLedgerMembers()}},
		signatures: newSignatureChecker(ledger.GetScheme(), options.Concurrency),
	}
}

// run returns the first bad record, or nil. A forged round changes later outcomes, so an invalid threshold
// signature, which was queued before the replay stopped, takes precedence over the replay's own error.
func (r *replay) run(ctx context.Context, batches <-chan *recordBatch) *RecordError {
	replayError := r.applyBatches(ctx, batches)
	if signatureError := r.signatures.finish(); signatureError != nil {
		return signatureError
	}
	return replayError
}

func (r *replay) applyBatches(ctx context.Context, batches <-chan *recordBatch) *RecordError {
	for batch := range batches {
		<-batch.decoded
		for offset, entry := range batch.entries {
			index := batch.firstIndex + uint64(offset)
			if err := r.applyRecord(index, entry, batch.records[offset]); err != nil {
				return newRecordError(index, err)
			}
		}
		if batch.err != nil {
			return newRecordError(r.ledger.GetRecordCount(), batch.err)
		}
		if err := ctx.Err(); err != nil {
			return newRecordError(r.ledger.GetRecordCount(), err)
		}
		if signatureError := r.signatures.getFirstError(); signatureError != nil {
			return signatureError
		}
		if r.options.OnProgress != nil {
			r.options.OnProgress(Progress{
				RecordCount:      r.ledger.GetRecordCount(),
				TotalRecordCount: r.lastCheckpoint.RecordCount,
				LedgerTime:       r.ledger.GetState().GetTime().Time(),
			})
		}
	}
	return r.checkEnd()
}

func (r *replay) applyRecord(index uint64, entry machine.Proposal, record []byte) error {
	if seal := entry.Message.GetSealRound(); seal != nil {
		if err := r.ledger.CheckSealTime(seal); err != nil {
			return err
		}
	}
	if err := r.ledger.CheckRecorded(entry); err != nil {
		return err
	}
	applied := r.ledger.ApplyRecorded(entry.Entry, record)
	if applied.Ignored != nil {
		return fmt.Errorf("the ledger would not have recorded this entry: %w", applied.Ignored)
	}
	switch entry.Message.Kind.(type) {
	case *apiv1.Entry_Transaction:
		r.report.TransactionCount++
	case *apiv1.Entry_RevealRound:
		if !r.isStartConfirmed() {
			if err := proof.CheckFirstReveal(r.startKey, r.ledger.GetCheckpoint()); err != nil {
				return err
			}
		}
		r.report.RoundCount++
		r.queueCheckpoint(r.ledger.GetCheckpoint(), index)
	}
	if !bytes.Equal(applied.Record, record) {
		return describeMismatch(record, applied.Record)
	}
	if applied.OmittedFeeCount > 0 {
		r.omissions = append(r.omissions, feeOmission{index, applied.OmittedFeeCount})
	}
	r.trackContinuity(entry.Message)
	r.keyChain.track(r.ledger)
	for _, event := range applied.Events {
		r.countEvent(event)
		if r.options.OnEvent != nil {
			r.options.OnEvent(index, event)
		}
	}
	return nil
}

// queueCheckpoint checks the signature of a round. When it fails, either the signature, which is in record
// lastIndex or in the header, or a record since the previous checkpoint is forged.
func (r *replay) queueCheckpoint(checkpoint *apiv1.LedgerCheckpoint, lastIndex uint64) {
	firstIndex := r.coveredRecordCount
	r.coveredRecordCount = checkpoint.RecordCount
	r.signatures.add(checkpoint, firstIndex, lastIndex)
}

// checkEnd checks that the last record sealed the round of the header's checkpoint, and that money is conserved.
func (r *replay) checkEnd() *RecordError {
	lastIndex := r.lastCheckpoint.RecordCount - 1
	unsigned := r.ledger.GetView().UnsignedCheckpoints
	if len(unsigned) == 0 || unsigned[len(unsigned)-1].RecordCount != r.lastCheckpoint.RecordCount {
		return newRecordError(lastIndex, fmt.Errorf("the last record does not seal round %d, as the header's checkpoint states", r.lastCheckpoint.Round))
	}
	recomputed := unsigned[len(unsigned)-1].CloneVT()
	recomputed.Signature = r.lastCheckpoint.Signature
	if !recomputed.EqualVT(r.lastCheckpoint) {
		difference := describeDifference("checkpoint", r.lastCheckpoint.ProtoReflect(), recomputed.ProtoReflect())
		return &RecordError{Index: r.coveredRecordCount, LastIndex: lastIndex, Err: difference}
	}
	r.queueCheckpoint(recomputed, lastIndex)
	if err := r.ledger.GetState().CheckInvariants(); err != nil {
		return newRecordError(lastIndex, fmt.Errorf("final state: %w", err))
	}
	return nil
}

func (r *replay) countEvent(event *apiv1.Event) {
	switch kind := event.Kind.(type) {
	case *apiv1.Event_PanelDrawn:
		r.report.PanelCount++
	case *apiv1.Event_CaseClosed:
		r.report.VerdictCount++
		if verdict := kind.CaseClosed.Verdict; verdict == apiv1.Verdict_VERDICT_EJECTED || verdict == apiv1.Verdict_VERDICT_EJECTED_AND_SLASHED {
			r.report.EjectionCount++
		}
	case *apiv1.Event_EpochSettled:
		r.report.SettledEpochCount++
		r.report.PaymentCount += uint64(len(kind.EpochSettled.Payments))
		r.report.TotalPaid += kind.EpochSettled.TotalPaid
	}
}

func (r *replay) buildReport() *Report {
	report := r.report
	report.GenesisHash = r.ledger.GetState().GetNetworkID()
	report.NetworkName = r.ledger.GetState().GetGenesis().Name
	report.BeaconPublicKey = hex.EncodeToString(r.lastCheckpoint.PublicKey)
	for _, holder := range r.ledger.GetBeaconState().Active.Holders {
		report.KeyHolderIDs = append(report.KeyHolderIDs, holder.Id)
	}
	report.RulesVersion = r.ledger.GetState().GetRulesVersion()
	report.IsAuthenticated, report.Caveats = r.keyChain.isTrusted, r.listCaveats()
	report.LastCheckpoint = Checkpoint{
		Round:       r.lastCheckpoint.Round,
		Time:        protocol.Timestamp(r.lastCheckpoint.TimeMs).Time(),
		RecordCount: r.lastCheckpoint.RecordCount,
		RootHash:    r.ledger.GetRootHash(),
	}
	return &report
}
