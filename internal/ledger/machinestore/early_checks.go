package machinestore

import (
	"bytes"
	"maps"
	"slices"
	"sync"

	"github.com/streamjury/streamjury/internal/ledger/machine"
	"github.com/streamjury/streamjury/internal/protocol"
)

// maxEarlyChecks exceeds the log entries that are in flight under load. Any further one is checked when it is applied.
const maxEarlyChecks = 64

// earlyChecks decodes and verifies log entries while they are being synced and committed, each on its own goroutine. The
// goroutine that applies them would otherwise limit the throughput. It is safe for concurrent use.
type earlyChecks struct {
	network protocol.NetworkID
	mutex   sync.Mutex
	byIndex map[uint64]earlyCheck
}

type earlyCheck struct {
	commands     [][]byte
	getProposals func() []machine.Proposal
}

// CheckEarly starts the checks of an entry that may later be committed at index. It may run beside any other method.
func (m *Machine) CheckEarly(index uint64, commands [][]byte) {
	e := &m.earlyChecks
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if _, isReplaced := e.byIndex[index]; !isReplaced && len(e.byIndex) < maxEarlyChecks {
		check := earlyCheck{commands, sync.OnceValue(func() []machine.Proposal { return machine.CheckProposals(e.network, commands) })}
		e.byIndex[index] = check
		go check.getProposals()
	}
}

// takeProposals is machine.CheckProposals for the entry that was committed at index.
func (e *earlyChecks) takeProposals(index uint64, commands [][]byte) []machine.Proposal {
	e.mutex.Lock()
	check, exists := e.byIndex[index]
	maps.DeleteFunc(e.byIndex, func(other uint64, _ earlyCheck) bool { return other <= index })
	e.mutex.Unlock()
	if exists && slices.EqualFunc(check.commands, commands, bytes.Equal) {
		return check.getProposals()
	}
	return machine.CheckProposals(e.network, commands)
}
