package watcher

import (
	"context"
	"log/slog"
	"time"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/audit"
	"github.com/streamjury/streamjury/internal/protocol"
)

// examineSuspect audits one selected relay and files the result. Whatever fails, it ends the selection.
func (w *Watcher) examineSuspect(ctx context.Context, relay protocol.RelayID) {
	selector, sampler, logger := w.config.Selector, w.config.Sampler, w.config.Logger.With("accused_id", relay)
	target := w.readTarget(ctx, relay)
	var examination *audit.Audit
	w.mutex.Lock()
	if target == nil {
		selector.SkipSuspect(sampler.GetTime(), relay)
	} else {
		examination = selector.StartAudit(sampler.GetTime(), relay, target)
	}
	w.mutex.Unlock()
	if examination == nil {
		return
	}

	logger.Debug("audit started")
	auditContext, cancel := context.WithCancel(ctx)
	w.scheduleStandingCheck(auditContext, examination, cancel)
	sampler.Run(auditContext, target, examination, &w.mutex)
	cancel()

	var accusation audit.Accusation
	isPositive := false
	w.mutex.Lock()
	samples, level := examination.GetSummary(), slog.LevelDebug
	if examination.NeedsTarget() {
		level = slog.LevelInfo // A sentinel ends thousands of clean audits in an epoch.
	}
	if examination.IsDone() {
		accusation, isPositive = selector.FinishAudit(sampler.GetTime(), examination)
	} else {
		selector.SkipSuspect(sampler.GetTime(), relay)
	}
	w.rescheduleLocked()
	w.mutex.Unlock()
	logger.Log(ctx, level, "audit ended", "charge", accusation.Charge, "sample_count", samples.GetSampleCount(), "miss_count", samples.GetMissCount(),
		"unavailable_count", samples.GetUnavailableCount(), "message_count", samples.GetMessageCount(),
		"log_evidence", float64(samples.GetLogEvidenceMillis())/1000, "duration_ms", samples.GetEndedAtMs()-samples.GetStartedAtMs())
	if isPositive {
		w.fileAccusation(ctx, accusation)
	}
}

// readTarget returns nil when the relay needs no audit. It waits through a ledger outage, because the reporters
// may have left the relay for good.
func (w *Watcher) readTarget(ctx context.Context, relay protocol.RelayID) *apiv1.AuditTarget {
	ctx, cancel := context.WithTimeout(ctx, 3*w.epochLength)
	defer cancel()
	isAccusable, err := w.isAccusable(ctx, relay, true)
	var target *apiv1.AuditTarget
	if isAccusable {
		target, err = w.config.Client.GetAuditTarget(ctx, relay)
	}
	if err != nil {
		w.config.Logger.Debug("cannot read the suspect from the ledger", "accused_id", relay, "error", err)
		return nil
	}
	return target
}

// isAccusable is false for a relay that is off its streams, whose case needs nothing more or, with
// excusesAbsence, that is absent, which the ledger itself accounts for.
func (w *Watcher) isAccusable(ctx context.Context, relay protocol.RelayID, excusesAbsence bool) (bool, error) {
	record, err := w.config.Client.GetRelay(ctx, relay)
	if err != nil {
		return false, err
	}
	status := record.GetStatus()
	if (excusesAbsence && record.GetAbsent()) || (status != apiv1.RelayStatus_RELAY_STATUS_ACTIVE && status != apiv1.RelayStatus_RELAY_STATUS_UNBONDING) {
		return false, nil
	}
	if record.GetOpenCaseId() == 0 {
		return true, nil
	}
	openCase, err := w.config.Client.GetCase(ctx, protocol.CaseID(record.GetOpenCaseId()))
	return err == nil && w.config.Role.CanAddEvidence(openCase), err
}

// scheduleStandingCheck calls endAudit once the relay is no longer accusable. It reads the ledger only for an audit
// that has seen a fault.
func (w *Watcher) scheduleStandingCheck(ctx context.Context, examination *audit.Audit, endAudit func()) {
	time.AfterFunc(max(w.epochLength/30, time.Second), func() {
		if ctx.Err() != nil {
			return
		}
		w.mutex.Lock()
		excusesAbsence, hasSeenFault := examination.IsExcusedByAbsence(), examination.NeedsTarget()
		w.mutex.Unlock()
		if hasSeenFault {
			if isAccusable, err := w.isAccusable(ctx, examination.GetAccused(), excusesAbsence); err == nil && !isAccusable {
				endAudit()
				return
			}
		}
		w.scheduleStandingCheck(ctx, examination, endAudit)
	})
}

// fileAccusation retries through a ledger outage for as long as the evidence is recent.
func (w *Watcher) fileAccusation(ctx context.Context, accusation audit.Accusation) {
	ctx, cancel := context.WithTimeout(ctx, 3*w.epochLength)
	defer cancel()
	logger := w.config.Logger.With("accused_id", accusation.Accused, "charge", accusation.Charge)
	acknowledgement, err := w.config.Sampler.SubmitFinding(ctx, w.config.Client, w.config.Key, audit.KindFlag, w.config.Role.NewTransaction(accusation))
	if err != nil {
		logger.Info("accusation not filed", "error", err)
		return
	}
	logger.Info("accusation filed", "case_ids", acknowledgement.GetResult().GetIds())
}
