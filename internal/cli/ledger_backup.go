package cli

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"os"
	"time"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/client"
	"github.com/streamjury/streamjury/internal/cli/output"
	"github.com/streamjury/streamjury/internal/ledger/node"
	"github.com/streamjury/streamjury/internal/ledger/replica"
	"github.com/streamjury/streamjury/internal/platform/retry"
	"github.com/streamjury/streamjury/internal/protocol/identity"
)

// confirmationInterval lets a follower apply what the exporting node has.
const confirmationInterval = 200 * time.Millisecond

type retentionFlags struct {
	Retention time.Duration `env:"STREAMJURY_RETENTION" placeholder:"DURATION" help:"Age, such as 720h, after which the history moves to --cold-directory and its index is deleted. The default keeps everything in the data directory."`
	coldDirectoryFlag
}

type coldDirectoryFlag struct {
	ColdDirectory string `type:"path" env:"STREAMJURY_COLD_DIRECTORY" placeholder:"DIRECTORY" help:"Directory on another volume for the old history. Create a subdirectory in it that is named by the node's public key."`
}

func (f retentionFlags) getRetention() node.Retention {
	return node.Retention{ColdDirectory: f.ColdDirectory, Period: f.Retention}
}

type ledgerBackupCommand struct {
	adminKeyFlag
	nodeKeyFlag
	Out       string `required:"" xor:"destination" placeholder:"FILE" help:"File to create."`
	Directory string `required:"" xor:"destination" type:"path" placeholder:"DIRECTORY" help:"Incremental backup to create or update, in place of --out. Only new records are downloaded, and each is checked."`
}

func (c *ledgerBackupCommand) Run(s *session) error {
	load := c.loadAdminKey
	if c.AdminKey == "" && c.NodeKey != "" {
		load = c.loadNodeKey
	}
	key, err := load()
	if err != nil {
		return err
	}
	if c.Directory != "" {
		return c.updateDirectory(s, key)
	}
	if _, err := s.connectAs(key); err != nil {
		return err
	}
	return s.downloadFile(c.Out, (*client.Client).Backup)
}

func (c *ledgerBackupCommand) updateDirectory(s *session, key identity.PrivateKey) error {
	ledger, err := s.connectAs(key)
	if err != nil {
		return err
	}
	if _, err := s.getNetwork(); err != nil { // The client adopts the present members.
		return err
	}
	var byteCount int64
	summary, err := node.UpdateBackupDirectory(ledger.Genesis(), c.Directory, func(request *apiv1.ExportRequest, writer io.Writer) (err error) {
		byteCount, err = s.download(writer, func(ledger *client.Client, ctx context.Context, writer io.Writer) error {
			return ledger.ExportPart(ctx, request, writer)
		})
		return err
	}, func(head *replica.Head) error { return s.confirmHead(ledger.Members(), head) })
	if err != nil {
		return err
	}
	return s.printRecord(describeHistory(output.NewRecord("directory", c.Directory).Add("byte_count", byteCount), summary))
}

// confirmHead waits, within the timeout, until two of members have the records of head. One suffices if it is the only one,
// or the only one in --members.
func (s *session) confirmHead(members []*apiv1.LedgerMember, head *replica.Head) error {
	ctx, cancel := context.WithTimeout(s.ctx, s.Timeout)
	defer cancel()
	_, configured, err := s.loadNetwork()
	if err != nil {
		return err
	} else if len(configured) == 1 {
		members = configured
	}
	for requiredCount := min(2, len(members)); ctx.Err() == nil; _ = retry.Sleep(ctx, confirmationInterval) {
		confirmedCount := 0
		for _, member := range members {
			if held := s.queryLedgerNode(member, head.RecordCount).GetHead(); held.GetRecordCount() == head.RecordCount && bytes.Equal(held.RootHash, head.RootHash) {
				if confirmedCount++; confirmedCount == requiredCount {
					return nil
				}
			}
		}
	}
	return fmt.Errorf("%w: no second member has the %d downloaded records with root %x", client.ErrUnavailable, head.RecordCount, head.RootHash)
}

func isDirectory(path string) bool {
	info, err := os.Stat(path)
	return err == nil && info.IsDir()
}

// openBackup opens a backup file or the directory of an incremental backup.
func openBackup(initial *apiv1.Genesis, path string) (io.ReadSeekCloser, error) {
	if isDirectory(path) {
		return node.OpenBackupDirectory(initial, path)
	}
	return os.Open(path)
}
