package ledgersim

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"time"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/beacon"
	"github.com/streamjury/streamjury/internal/ledger/beacon/beacontest"
	"github.com/streamjury/streamjury/internal/ledger/genesis"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/identity"
)

const (
	// startTime is the true time at which each run starts: 2027-01-01T00:00:00Z.
	startTime   protocol.Timestamp = 1_798_761_600_000
	epochLength                    = 5 * time.Second
	roundLength                    = 500 * time.Millisecond
	// convergenceTimeout is the virtual time that the ledger gets for each step of its recovery after the faults.
	convergenceTimeout = 30 * time.Second
)

// world is the state of one run.
type world struct {
	*scheduler
	seed    uint64
	options Options
	counts  map[string]int
	logger  *slog.Logger

	genesis   *apiv1.Genesis
	networkID protocol.NetworkID
	curve     beacon.Curve
	// nodes is indexed by replica ID - 1.
	nodes    []*node
	network  *network
	faults   *faultInjector
	workload *workload
	model    *model
	// isQuiescing stops everything that proposes, so that all nodes reach the same index.
	isQuiescing bool
}

func newWorld(seed uint64, options Options) *world {
	w := &world{
		scheduler: &scheduler{random: rand.New(rand.NewPCG(seed, 0))},
		seed:      seed, options: options, counts: map[string]int{}, logger: slog.New(slog.DiscardHandler),
	}
	if !options.UseRealCurve {
		w.curve = beacontest.InsecureCurve{}
	}
	if options.Trace != nil {
		useVirtualTime := func(_ []string, attribute slog.Attr) slog.Attr {
			if attribute.Key == slog.TimeKey {
				return slog.Duration(slog.TimeKey, w.now)
			}
			return attribute
		}
		w.logger = slog.New(slog.NewTextHandler(options.Trace, &slog.HandlerOptions{Level: slog.LevelDebug, ReplaceAttr: useVirtualTime}))
	}
	return w
}

func (w *world) run() {
	w.workload = newWorkload(w)
	w.genesis = &apiv1.Genesis{
		FormatVersion: drawOne[uint32](w.scheduler, 1, genesis.FormatVersion), Name: "ledgersim", CreatedAtMs: int64(startTime),
		AdminKey: w.workload.admin.Public().Bytes(), Parameters: genesis.NewParameters(epochLength), Accounts: w.workload.listAccounts(),
	}
	w.genesis.Parameters.RoundMs = roundLength.Milliseconds()
	for range drawOne(w.scheduler, 3, 3, 3, 5, 5, 5, 7) {
		w.genesis.Members = append(w.genesis.Members, w.addNode().member)
	}
	w.networkID = genesis.GetNetworkID(w.genesis)
	w.network, w.faults = newNetwork(w), newFaultInjector(w)
	w.startLineage(nil)
	for _, n := range w.nodes {
		w.schedule(w.drawDuration(0, 300*time.Millisecond), n.start)
	}
	w.workload.start()
	w.advanceTime(w.options.FaultDuration)
	w.faults.stop()
	w.requireConvergence()
}

// requireConvergence checks liveness once the faults have ended, and that every member ends in the same state.
func (w *world) requireConvergence() {
	healedAt := w.getTrueTime()
	w.waitUntil("every transaction is acknowledged", w.workload.isDrained)
	w.waitUntil("key generation completes", func() bool { return w.model.reference.GetBeaconState().Pending == nil })
	sealedRound := w.model.reference.GetState().GetSealedRound()
	w.waitUntil("a new round is revealed", func() bool { return w.model.reference.GetState().GetRevealedRound() > sealedRound })
	w.waitUntil("every ended epoch is settled", func() bool { return w.model.reference.GetState().GetTime() > healedAt })
	w.waitUntil("the voters are the ledger's members", func() bool {
		return !slices.ContainsFunc(w.listMembers(), func(n *node) bool { return n.process == nil || !n.process.hasFinalMembership() })
	})
	w.isQuiescing = true
	w.waitUntil("every member applies every entry", func() bool {
		return !slices.ContainsFunc(w.listMembers(), func(n *node) bool { return n.process.appliedIndex != w.model.lastIndex })
	})
	w.waitUntil("every member stores an intact history", func() bool {
		return !slices.ContainsFunc(w.listMembers(), func(n *node) bool { return !n.process.storesIntactHistory() })
	})
	for _, n := range w.listMembers() {
		w.model.checkWholeState(n.process)
	}
	w.model.checkBalances()
	w.model.checkEjections()
	hash := w.model.reference.GetState().GetHash()
	w.addToFingerprint(binary.LittleEndian.Uint64(hash[:]))
}

func (w *world) waitUntil(description string, condition func() bool) {
	for deadline := w.now + convergenceTimeout; !condition(); w.advanceTime(100 * time.Millisecond) {
		if w.now >= deadline {
			w.fail("liveness", "%v after the faults ended it is not true that %s; nodes: %v", w.now-w.options.FaultDuration, description, w.nodes)
		}
	}
}

// fail ends the run. Run recovers the panic.
func (w *world) fail(check, format string, values ...any) {
	panic(&Violation{Seed: w.seed, Check: check, At: w.now, Detail: fmt.Sprintf(format, values...)})
}

// requireNoError fails the run on an error that no injected fault explains.
func (w *world) requireNoError(err error) {
	if err != nil {
		w.fail("no unexpected error", "%v", err)
	}
}

// record counts a fault or a notable event, and traces it.
func (w *world) record(name string, attributes ...any) {
	w.counts[name]++
	w.logger.Info("sim: "+name, attributes...)
}

func (w *world) getTrueTime() protocol.Timestamp { return startTime.Add(w.now) }

func (w *world) getNode(id uint64) *node { return w.nodes[id-1] }

// listMembers returns the nodes that the ledger's state lists as members.
func (w *world) listMembers() (members []*node) {
	for _, member := range beacon.ListParticipants(w.model.reference.GetBeaconState()) {
		members = append(members, w.getNode(member.Id))
	}
	return members
}

// listProcesses returns the running processes, including paused ones and those of removed members, but no clone.
func (w *world) listProcesses() (processes []*process) {
	for _, n := range w.nodes {
		if n.process != nil {
			processes = append(processes, n.process)
		}
	}
	return processes
}

// findLeader returns the process that leads the highest term, or nil.
func (w *world) findLeader() (leader *process) {
	for _, p := range w.listProcesses() {
		if p.status.Leader == p.node.id && (leader == nil || p.status.Term > leader.status.Term) {
			leader = p
		}
	}
	return leader
}

func deriveKey(role string, index int) identity.PrivateKey {
	return identity.NewKeyFromSeed(sha256.Sum256(fmt.Append(nil, role, index)))
}
