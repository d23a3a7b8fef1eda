// Package timing shows where a run's time goes: when each machine finished each stage, and what its processors did.
package timing

import (
	"crypto/ed25519"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/procfs"

	"github.com/streamjury/streamjury/internal/sim/plan"
)

// Stage is a part of a run that machines finish at different times.
type Stage string

// The stages.
const (
	StageStartRelays     Stage = "start_relays"
	StageJoinRelays      Stage = "join_relays"
	StageAssignStreams   Stage = "assign_streams"
	StageStartPublishers Stage = "start_publishers"
	StageConnect         Stage = "connect_subscribers"
	StageWarmUp          Stage = "warm_up"
	StageTraffic         Stage = "traffic"
	StageDrain           Stage = "drain"
	StageCheckLedger     Stage = "check_ledger"
)

// ListStages returns the stages in the order of a run.
func ListStages() []Stage {
	return []Stage{
		StageStartRelays, StageJoinRelays, StageAssignStreams, StageStartPublishers, StageConnect, StageWarmUp, StageTraffic, StageDrain, StageCheckLedger,
	}
}

// Counter names a total of a machine. All but the packet and connection counts are in seconds.
type Counter string

// The counters. The first five divide the time of the machine's cores, and GetRoleCounter's are part of the first two.
const (
	CounterUser Counter = "user"
	// CounterKernel includes interrupts, and is mostly the network stack.
	CounterKernel Counter = "kernel"
	CounterDisk   Counter = "disk_wait"
	// CounterStolen is the time that a hypervisor gave to other guests.
	CounterStolen Counter = "stolen"
	CounterIdle   Counter = "idle"

	// CounterSegmentsSent includes the segments of a tunnel, if TCP carries the machine's traffic.
	CounterSegmentsSent    Counter = "segments_sent"
	CounterRetransmissions Counter = "retransmissions"
	CounterAccepted        Counter = "connections_accepted"
)

// GetRoleCounter names the processor time of role's processes.
func GetRoleCounter(role plan.Role) Counter { return Counter(role) }

// Sample holds a machine's totals at one time.
type Sample struct {
	Time   time.Time           `json:"time"`
	Totals map[Counter]float64 `json:"totals"`
}

// Record is one machine's timing.
type Record struct {
	// Duty groups the machines that do the same work.
	Duty string `json:"duty"`
	// VerifyMicroseconds is the least time of an Ed25519 verification, which compares the machines' processors.
	VerifyMicroseconds float64 `json:"verify_us"`
	// StageEnds lacks the stages in which the machine has no work, and holds the zero time for one that it did not finish.
	StageEnds map[Stage]time.Time `json:"stage_ends"`
	Samples   []Sample            `json:"samples"`
}

// Recorder builds a Record. It is safe for concurrent use.
type Recorder struct {
	mutex  sync.Mutex
	record Record
	// processSeconds is keyed by process ID, and roleSeconds includes the processes that have ended.
	processSeconds map[int]float64
	roleSeconds    map[Counter]float64
}

// NewRecorder returns the recorder of a machine that has work in stages.
func NewRecorder(duty string, stages []Stage) *Recorder {
	r := &Recorder{record: Record{Duty: duty, VerifyMicroseconds: measureVerification(), StageEnds: map[Stage]time.Time{}}, roleSeconds: map[Counter]float64{}}
	for _, stage := range stages {
		r.record.StageEnds[stage] = time.Time{}
	}
	return r
}

func measureVerification() float64 {
	key := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	signature, least := ed25519.Sign(key, nil), time.Hour
	for range 100 {
		startedAt := time.Now()
		ed25519.Verify(ed25519.PublicKey(key[ed25519.SeedSize:]), nil, signature)
		least = min(least, time.Since(startedAt))
	}
	return least.Seconds() * 1e6
}

// EndStage ignores a stage in which the machine has no work.
func (r *Recorder) EndStage(stage Stage) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if _, hasWork := r.record.StageEnds[stage]; hasWork {
		r.record.StageEnds[stage] = time.Now()
	}
}

// TakeSample reads the machine's totals. roles is keyed by the IDs of the run's processes.
func (r *Recorder) TakeSample(roles map[int]plan.Role) error {
	system, err := procfs.NewDefaultFS()
	if err != nil {
		return err
	}
	self, err := system.Self()
	if err != nil {
		return err
	}
	stat, statError := system.Stat()
	snmp, snmpError := self.Snmp()
	if err := errors.Join(statError, snmpError); err != nil {
		return err
	}
	cores := stat.CPUTotal
	sample := Sample{Time: time.Now(), Totals: map[Counter]float64{
		CounterUser: cores.User + cores.Nice, CounterKernel: cores.System + cores.IRQ + cores.SoftIRQ,
		CounterDisk: cores.Iowait, CounterStolen: cores.Steal, CounterIdle: cores.Idle,
		CounterSegmentsSent: *snmp.OutSegs, CounterRetransmissions: *snmp.RetransSegs, CounterAccepted: *snmp.PassiveOpens,
	}}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	current := map[int]float64{}
	for id, role := range roles {
		if process, err := system.Proc(id); err == nil { // It may just have ended.
			if stat, err := process.Stat(); err == nil {
				current[id] = stat.CPUTime()
				r.roleSeconds[GetRoleCounter(role)] += current[id] - r.processSeconds[id]
			}
		}
	}
	r.processSeconds = current
	maps.Copy(sample.Totals, r.roleSeconds)
	r.record.Samples = append(r.record.Samples, sample)
	return nil
}

// GetRecord returns a copy of the record so far.
func (r *Recorder) GetRecord() *Record {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	record := r.record
	record.StageEnds, record.Samples = maps.Clone(record.StageEnds), slices.Clip(record.Samples)
	return &record
}
