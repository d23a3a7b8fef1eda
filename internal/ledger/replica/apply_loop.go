package replica

import (
	"github.com/streamjury/streamjury/internal/ledger/replica/consensus"
)

// applyJob is work for the goroutine that owns the StateMachine: run if it is set, and otherwise task.
type applyJob struct {
	task consensus.Task
	run  func()
}

func failApplyJobs(jobs []applyJob) {
	for _, job := range jobs {
		job.task.Fail(ErrStopped)
	}
}

func (r *Replica) runApplier() error {
	var jobs []applyJob
	for {
		select {
		case <-r.ctx.Done():
			return nil
		case <-r.applyJobs.hasItems:
		}
		jobs = r.applyJobs.take(jobs)
		for i, job := range jobs {
			if err := r.ctx.Err(); err != nil {
				failApplyJobs(jobs[i:])
				return err
			}
			if job.run != nil {
				job.run()
			} else if err := r.runTask(job.task); err != nil {
				failApplyJobs(jobs[i+1:])
				return err
			}
		}
	}
}

func (r *Replica) runTask(task consensus.Task) error {
	if task.Restore {
		r.captures.cancelAndWait()
		r.captures.reset(r.ctx)
		r.config.Logger.Info("loading the state that catching up has computed", "index", task.After.Position.Index)
	}
	if err := r.applier.RunTask(task); err != nil {
		return err
	}
	requirements := r.config.StateMachine.GetRequirements()
	r.completions.put(func() { r.core.ReportApplied(requirements) })
	if r.applier.StartLocalSnapshot() {
		return r.saveLocalSnapshot()
	}
	return nil
}

func (r *Replica) publishStatus(status Status) {
	previous := r.status.Swap(&status)
	if previous.Leader != status.Leader {
		r.config.Logger.Info("leader changed", "leader", status.Leader, "term", status.Term)
	}
	if previous.IsVoter && !status.IsVoter {
		r.config.Logger.Warn("this node is no longer a voter")
	}
	r.metrics.observeStatus(status)
	r.config.OnStatus(status)
}
