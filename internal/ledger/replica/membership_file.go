package replica

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"syscall"
	"time"

	"github.com/streamjury/streamjury/internal/ledger/replica/replicapb"
	"github.com/streamjury/streamjury/internal/ledger/replica/storage"
	"github.com/streamjury/streamjury/internal/platform/durable"
)

// membershipRetryInterval is the time between attempts to write a membership file.
const membershipRetryInterval = time.Second

// readMembershipFile returns nil for a file that is missing, damaged or of another network. The replica writes it again. A
// path that cannot hold a file shows when that write fails.
func (c Config) readMembershipFile() (*replicapb.Introduction, error) {
	info, err := os.Stat(c.MembershipPath)
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, fs.ErrPermission) || errors.Is(err, syscall.ENOTDIR) || err == nil && info.IsDir() {
		return nil, nil
	}
	content, err := os.ReadFile(c.MembershipPath)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", storage.ErrUnreadable, err)
	}
	if recorded := storage.DecodeIntroductions(bytes.NewReader(content), c.Network); len(recorded) > 0 {
		return recorded[0], nil
	}
	return nil, nil
}

// IsMembershipFileUnwritable reports whether the last write of Config.MembershipPath failed.
func (r *Replica) IsMembershipFileUnwritable() bool { return r.isMembershipFileUnwritable.Load() }

// runMembershipWriter does not stop the replica on a failure, which may be the same on every node. It first rewrites the
// existing file, so that a failure shows before the members change.
func (r *Replica) runMembershipWriter() error {
	for recorded := r.initialMembership; ; {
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
