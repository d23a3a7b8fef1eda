package replica

import (
	"bytes"
	"os"
	"time"

	"github.com/streamjury/streamjury/internal/ledger/replica/replicapb"
	"github.com/streamjury/streamjury/internal/ledger/replica/storage"
	"github.com/streamjury/streamjury/internal/platform/durable"
)

// membershipRetryInterval is the time between attempts to write a membership file.
const membershipRetryInterval = time.Second

// readMembershipFile returns nil for a file that is missing, damaged or of another network. The replica writes it again.
func (c Config) readMembershipFile() *replicapb.Introduction {
	content, _ := os.ReadFile(c.MembershipPath)
	if recorded := storage.DecodeIntroductions(bytes.NewReader(content), c.Network); len(recorded) > 0 {
		return recorded[0]
	}
	return nil
}

// IsMembershipFileUnwritable reports whether the last write of Config.MembershipPath failed.
func (r *Replica) IsMembershipFileUnwritable() bool { return r.isMembershipFileUnwritable.Load() }

// runMembershipWriter does not stop the replica on a failure, which may be the same on every node. It first rewrites the
// existing file, so that a failure shows before the members change.
func (r *Replica) runMembershipWriter() error {
	for recorded := r.config.readMembershipFile(); ; {
		var retry <-chan time.Time
		if recorded != nil {
			err := r.config.writeMembershipFile(recorded)
			if hadFailed := r.isMembershipFileUnwritable.Swap(err != nil); err != nil && !hadFailed {
				r.config.Logger.Error("cannot write the membership file, which detects an old data directory; set membership_file", "error", err)
			}
			if err != nil {
				retry = time.After(membershipRetryInterval)
			}
		}
		select {
		case <-r.ctx.Done():
			return nil
		case <-retry:
		case <-r.recordedMemberships.hasItems:
		}
		if queued := r.recordedMemberships.take(nil); len(queued) > 0 {
			recorded = queued[len(queued)-1]
		}
	}
}

func (c Config) writeMembershipFile(recorded *replicapb.Introduction) error {
	content, err := storage.EncodeIntroductions(c.Network, recorded)
	if err != nil {
		return err
	}
	return durable.WriteFile(c.MembershipPath, content)
}
