package replica

import (
	"bytes"
	"os"

	"github.com/streamjury/streamjury/internal/durable"
	"github.com/streamjury/streamjury/internal/ledger/replica/replicapb"
	"github.com/streamjury/streamjury/internal/ledger/replica/storage"
)

// readMembershipFile returns nil for a file that is missing, damaged or of another network. The replica writes it again.
func (c Config) readMembershipFile() *replicapb.Introduction {
	content, _ := os.ReadFile(c.MembershipPath)
	if recorded := storage.DecodeIntroductions(bytes.NewReader(content), c.Network); len(recorded) > 0 {
		return recorded[0]
	}
	return nil
}

// runMembershipWriter does not stop the replica on a failure: the file is redundant while any other member has one.
func (r *Replica) runMembershipWriter() error {
	for {
		select {
		case <-r.ctx.Done():
			return nil
		case <-r.recordedMemberships.hasItems:
		}
		for _, recorded := range r.recordedMemberships.take(nil) {
			content, err := storage.EncodeIntroductions(r.config.Network, recorded)
			if err == nil {
				err = durable.WriteFile(r.config.MembershipPath, content)
			}
			if err != nil {
				r.config.Logger.Error("cannot write the membership file, which detects an old data directory; set membership_file", "error", err)
			}
		}
	}
}
