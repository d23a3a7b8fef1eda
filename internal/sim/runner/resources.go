package runner

import (
	"github.com/streamjury/streamjury/internal/protocol/wire"
	"github.com/streamjury/streamjury/internal/sim/plan"
	"github.com/streamjury/streamjury/internal/sim/supervisor"
)

// Unit costs, fitted to runs of 120 to 600 relays (journal/real-machine-runs.md).
const (
	bytesPerProcess      = 12 << 20
	bytesPerLedgerNode   = 100 << 20
	bytesPerSubscription = 90 << 10
	// bytesPerPlannedStream is in every process, because each derives the whole plan.
	bytesPerPlannedStream = 600
	// secondsPerFrame covers both the relay's and the subscriber's work. A frame that is new to its subscriber client
	// adds secondsPerUnsharedFrame, for a signature check and the wake-up of both processes.
	secondsPerFrame         = 70e-6
	secondsPerUnsharedFrame = 400e-6
	coresPerProcess         = 0.005
	// descriptorsPerSubscription covers a repair and a failover connection beside the subscription's own.
	descriptorsPerSubscription = 3
	descriptorsPerChild        = 4
	// descriptorsPerClient is what a ledger or sponsor node needs for each process of the run.
	descriptorsPerClient = 2
	spareDescriptors     = 256
)

// EstimateResources returns roughly what machine's share of runPlan needs.
func EstimateResources(runPlan *plan.Plan, machine int) supervisor.Resources {
	processCount, clientCount := 0, 0
	ledgerCount := len(runPlan.ListLocalProcesses(machine, plan.RoleLedger))
	for _, processRole := range plan.ListRoles() {
		processCount += len(runPlan.ListLocalProcesses(machine, processRole))
		clientCount += len(runPlan.Processes[processRole])
	}
	if ledgerCount+len(runPlan.ListLocalProcesses(machine, plan.RoleSponsor)) == 0 {
		clientCount = 0
	}
	subscriberProcessCount := max(1, len(runPlan.Processes[plan.RoleSubscriber]))
	localShare := float64(len(runPlan.ListLocalProcesses(machine, plan.RoleSubscriber))) / float64(subscriberProcessCount)
	subscriptionCount := runPlan.Audience.CountSubscriptions()
	return supervisor.Resources{
		Cores: localShare*estimateDeliveryCores(runPlan) + float64(processCount)*coresPerProcess,
		MemoryBytes: int64(processCount*(bytesPerProcess+bytesPerPlannedStream*len(runPlan.Streams))+ledgerCount*bytesPerLedgerNode) +
			int64(localShare*float64(subscriptionCount)*bytesPerSubscription),
		FileDescriptors: uint64(spareDescriptors +
			max(descriptorsPerChild*processCount, descriptorsPerClient*clientCount, descriptorsPerSubscription*subscriptionCount/subscriberProcessCount)),
	}
}

func estimateDeliveryCores(runPlan *plan.Plan) (cores float64) {
	heartbeatsPerS := 1 / wire.GetHeartbeatInterval(runPlan.GetEpochLength()).Seconds()
	clientCount := len(runPlan.Processes[plan.RoleSubscriber]) * len(runPlan.Scenario.Network.SiteShares)
	if runPlan.Scenario.Subscribers.SeparateClients {
		clientCount = runPlan.Audience.CountSubscribers()
	}
	for index := range runPlan.Streams {
		stream := &runPlan.Streams[index]
		cores += (stream.MessagesPerS + heartbeatsPerS) *
			(secondsPerFrame*float64(stream.SubscriberCount) + secondsPerUnsharedFrame*float64(min(stream.SubscriberCount, clientCount)))
	}
	return cores
}

func (r *runner) checkResources() error {
	available, err := supervisor.GetAvailableResources()
	if err != nil {
		return err
	}
	required := EstimateResources(r.plan, r.Machine)
	if required.Cores > available.Cores {
		r.printProgress("warning: the scenario needs about %.1f cores on this machine, which has %.0f; expect late deliveries and violations",
			required.Cores, available.Cores)
	}
	return available.CheckSufficient(required)
}
