package record

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/google/renameio/v2"

	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/sim/plan"
	"github.com/streamjury/streamjury/internal/sim/timing"
	"github.com/streamjury/streamjury/internal/sim/workload"
)

const (
	// FormatVersion is the version of the partial result format. Version 1 lacks assigned loss and pay by epoch.
	FormatVersion = 2
	// PartialPattern matches the file names of partial results.
	PartialPattern = "partial-*.json"
)

// Partial is one machine's share of a run's result.
type Partial struct {
	FormatVersion int           `json:"format_version"`
	PlanID        protocol.Hash `json:"plan_id"`
	// LaunchTime tells runs of the same plan apart. It is 0 until the machine learns it.
	LaunchTime protocol.Timestamp `json:"launch_time_ms"`
	Machine    int                `json:"machine"`
	// IsFinished is false when the machine was lost, interrupted or is still running.
	IsFinished bool `json:"is_finished"`
	// ToleratesFaults is true when faults from outside the scenario were expected.
	ToleratesFaults bool `json:"tolerates_faults"`
	// ProcessCounts holds the number of distinct processes that were started.
	ProcessCounts   map[plan.Role]int `json:"process_counts"`
	Measurements    *Measurements     `json:"measurements"`
	LedgerDowntimes []LedgerDowntime  `json:"ledger_downtimes,omitempty"`
	Timing          *timing.Record    `json:"timing,omitempty"`
	// Coordinator is set only on the coordinator's machine.
	Coordinator *CoordinatorRecord `json:"coordinator,omitempty"`
}

// LedgerDowntime is a period in which an event kept a ledger node down.
type LedgerDowntime struct {
	workload.Interval
	LedgerIndex int `json:"ledger_index"`
}

// CoordinatorRecord holds the run's definition and what the ledger acknowledged.
type CoordinatorRecord struct {
	Input     plan.Input         `json:"input"`
	SetupTime time.Duration      `json:"setup_time"`
	Droppers  []workload.Dropper `json:"droppers"`
	Ledger    LedgerRecord       `json:"ledger"`
	// ExportSummary describes the verified export; it is empty when the export was not verified.
	ExportSummary string `json:"export_summary"`
}

// LedgerRecord is what the ledger acknowledged, with times from the observer's clock.
type LedgerRecord struct {
	// Relays is keyed by relay index.
	Relays      map[int]*RelayOutcome `json:"relays"`
	Settlements []SettlementRecord    `json:"settlements"`
	// FlagCount counts recorded flags; RefutedCartelFlagCount those that cost the cartel a deposit.
	FlagCount              int            `json:"flag_count"`
	RefutedCartelFlagCount int            `json:"refuted_cartel_flag_count"`
	SentinelRecordCount    int            `json:"sentinel_record_count"`
	ScreeningCount         int            `json:"screening_count"`
	JuryCount              int            `json:"jury_count"`
	SeatCount              int            `json:"seat_count"`
	CartelSeatCount        int            `json:"cartel_seat_count"`
	MaxCartelStakeShare    float64        `json:"max_cartel_stake_share"`
	VerdictCounts          map[string]int `json:"verdict_counts"`
	// CartelPositionShare is the cartel's share of all relay positions at traffic start.
	CartelPositionShare float64 `json:"cartel_position_share"`
	// RecordWaits holds, for each case, the time from its first sentinel record of relay faults to the next panel.
	RecordWaits []RecordWait `json:"record_waits,omitempty"`
	// UnservedPeriods holds, by stream index, the times at which a stream had a colluder or a dropper among its relays,
	// and no honest relay that its publisher could reach.
	UnservedPeriods map[int][]workload.Interval `json:"unserved_periods,omitempty"`
	// Problems are the broken promises that the ledger's own records show.
	Problems []string `json:"problems,omitempty"`
}

// RecordWait is the wait of a record against the relay with RelayIndex.
type RecordWait struct {
	workload.Interval
	RelayIndex int `json:"relay_index"`
	// FollowUpTime precedes Start. The record then waited for the votes of a follow-up jury.
	FollowUpTime time.Duration `json:"follow_up_time,omitempty"`
}

// CaseStep is an accusation, a panel or a verdict.
type CaseStep struct {
	// AtS is on the ledger's clock, from traffic start.
	AtS    float64 `json:"at_s"`
	CaseID uint64  `json:"case_id"`
	// Kind is flag, path_fault_accusation, record, a panel's kind or verdict.
	Kind   string `json:"kind"`
	Detail string `json:"detail"`
}

// RelayOutcome is what happened to one relay on the ledger.
type RelayOutcome struct {
	ID protocol.RelayID `json:"id"`
	// EjectedAt is nil unless it was ejected.
	EjectedAt       *time.Duration  `json:"ejected_at,omitempty"`
	SlashedAmount   protocol.Amount `json:"slashed,omitempty"`
	SuspensionCount int             `json:"suspensions,omitempty"`
	// UnexplainedSuspensionCount is the part of SuspensionCount that follows no planned downtime of the relay.
	UnexplainedSuspensionCount int `json:"unexplained_suspensions,omitempty"`
	// MaintenanceTimes holds when the ledger reported it as in maintenance.
	MaintenanceTimes []time.Duration `json:"maintenance_times,omitempty"`
	LostDeposits     protocol.Amount `json:"lost_deposits,omitempty"`
	// History is in time order. It leaves out the cartel's flags, and the cases that have nothing else.
	History []CaseStep `json:"history,omitempty"`
	// Pay is its settled pay for the epochs of the traffic time, less what was deducted and forfeited.
	Pay int64 `json:"pay,omitempty"`
	// AssignedPay is the pay for all of its time on streams; AvailablePay excludes its planned downtime.
	AssignedPay  float64 `json:"assigned_pay,omitempty"`
	AvailablePay float64 `json:"available_pay,omitempty"`
	// DeductedPay is what verdicts on downtime and sponsors' claims burned. PartitionedPay is the part of AvailablePay
	// for the time in which a partition cut the relay off from other sites than the ledger's.
	DeductedPay    int64   `json:"deducted_pay,omitempty"`
	PartitionedPay float64 `json:"partitioned_pay,omitempty"`
	// Epochs[0] is epoch 1.
	Epochs []EpochPay `json:"epochs,omitempty"`
	// PayTolerance bounds the error of the two from rounding and from the observer's delay.
	PayTolerance float64 `json:"pay_tolerance,omitempty"`
	// NetGain is its owner's final funds less the owner's initial funds. CaseGain excludes pay for streams.
	NetGain  int64 `json:"net_gain,omitempty"`
	CaseGain int64 `json:"case_gain,omitempty"`
}

// EpochPay is one epoch's part of RelayOutcome.Pay and RelayOutcome.AssignedPay.
type EpochPay struct {
	Kept     int64   `json:"kept"`
	Assigned float32 `json:"assigned"`
}

// EnsureEpochPay returns the element of Epochs for epoch, which it appends if necessary.
func (o *RelayOutcome) EnsureEpochPay(epoch protocol.Epoch) *EpochPay {
	for len(o.Epochs) < int(epoch) {
		o.Epochs = append(o.Epochs, EpochPay{})
	}
	return &o.Epochs[epoch-1]
}

// SettlementRecord is one acknowledged settlement.
type SettlementRecord struct {
	Epoch          protocol.Epoch  `json:"epoch"`
	AcknowledgedAt time.Duration   `json:"acknowledged_at"`
	TotalPaid      protocol.Amount `json:"total_paid"`
}

// GetPartialPath returns the file of machine's partial result.
func GetPartialPath(directory string, machine int) string {
	return filepath.Join(directory, fmt.Sprintf("partial-%d.json", machine))
}

// WritePartial replaces partial's file in directory atomically.
func WritePartial(directory string, partial *Partial) error {
	encoded, err := json.Marshal(partial)
	if err != nil {
		return err
	}
	return renameio.WriteFile(GetPartialPath(directory, partial.Machine), encoded, 0o644, renameio.WithTempDir(directory))
}

// ReadPartial reads the partial result at path.
func ReadPartial(path string) (*Partial, error) {
	encoded, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	partial := &Partial{Measurements: NewMeasurements()}
	if err := json.Unmarshal(encoded, partial); err != nil {
		return nil, fmt.Errorf("partial result %s: %w", path, err)
	}
	if partial.FormatVersion < 1 || partial.FormatVersion > FormatVersion {
		return nil, fmt.Errorf("partial result %s has format_version %d, expected 1 to %d", path, partial.FormatVersion, FormatVersion)
	}
	if partial.Measurements == nil {
		return nil, fmt.Errorf("partial result %s has no measurements", path)
	}
	return partial, nil
}
