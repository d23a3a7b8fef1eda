package claims

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"math"
	"os"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/time/rate"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/platform/durable"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/sponsor/withholding"
)

const (
	// logNameFormat takes the epoch. A log has one logEntry on each line.
	logNameFormat = "receipts-v1-%d.jsonl"
	maxEpoch      = protocol.Epoch(math.MaxInt64)
)

// logEntry is one of: a tick, a receipt with its sender, or the claims that an earlier release accepted.
type logEntry struct {
	Tick    *loggedTick               `json:"tick,omitempty"`
	Receipt *apiv1.WithholdingReceipt `json:"receipt,omitempty"`
	Sender  *loggedSender             `json:"sender,omitempty"`
	Claims  []*apiv1.AccountClaim     `json:"claims,omitempty"`
}

// loggedSender is a withholding.Subscription.
type loggedSender struct {
	Stream           protocol.StreamID    `json:"stream_id"`
	Account          uint64               `json:"account"`
	AccountLimit     float64              `json:"account_limit"`
	BilledCount      float64              `json:"billed_count"`
	RightProbability float64              `json:"right_probability"`
	AssignedUntil    protocol.Timestamp   `json:"assigned_until_ms"`
	AssignedPeriods  []withholding.Period `json:"assigned_periods,omitempty"`
	ReceiptHash      uint64               `json:"receipt_hash,omitempty"`
}

type loggedTick struct {
	TimeMs       protocol.Timestamp           `json:"time_ms"`
	LedgerTimeMs int64                        `json:"ledger_time_ms"`
	LaunchTimeMs int64                        `json:"launch_time_ms"`
	SealedRound  uint64                       `json:"sealed_round"`
	Loads        []loggedLoad                 `json:"loads"`
	Changes      []withholding.LoadChange     `json:"changes,omitempty"`
	Revisions    []withholding.WeightRevision `json:"revisions,omitempty"`
}

type loggedLoad struct {
	Stream             protocol.StreamID `json:"id"`
	MessagesPerEpoch   uint64            `json:"rate,omitempty"`
	PayPerEpoch        uint64            `json:"pay,omitempty"`
	KeyChange          *apiv1.KeyChange  `json:"key_change,omitempty"`
	RouteVersion       uint64            `json:"route_version,omitempty"`
	IsPublisherStopped bool              `json:"publisher_stopped,omitempty"`
	// Positions holds each relay's ID, subscriber count, billed count and, from an earlier release, the other issuers' count.
	Positions [][4]float64 `json:"positions"`
}

func newLoggedTick(tick withholding.Tick, loads []withholding.StreamLoad) *loggedTick {
	logged := &loggedTick{tick.Now, tick.Status.GetTimeMs(), tick.Status.GetLaunchTimeMs(), tick.Status.GetSealedRound(), make([]loggedLoad, len(loads)), tick.Changes, tick.Revisions}
	for index, load := range loads {
		positions := make([][4]float64, len(load.Positions))
		for index, position := range load.Positions {
			positions[index] = [4]float64{float64(position.Relay), position.SubscriberCount, position.BilledCount}
		}
		logged.Loads[index] = loggedLoad{load.Stream, load.MessagesPerEpoch, load.PayPerEpoch, load.KeyChange, load.RouteVersion, load.IsPublisherStopped, positions}
	}
	return logged
}

func (t *loggedTick) decode() (withholding.Tick, []withholding.StreamLoad) {
	loads := make([]withholding.StreamLoad, len(t.Loads))
	for index, load := range t.Loads {
		positions := make([]withholding.PositionLoad, len(load.Positions))
		for index, position := range load.Positions {
			// The other issuers' subscribers count as billed, which gives this one's receipts their least weight.
			positions[index] = withholding.PositionLoad{Relay: protocol.RelayID(position[0]), SubscriberCount: position[1] + position[3], BilledCount: position[2] + position[3]}
		}
		loads[index] = withholding.StreamLoad{
			Stream: load.Stream, MessagesPerEpoch: load.MessagesPerEpoch, PayPerEpoch: load.PayPerEpoch, KeyChange: load.KeyChange,
			RouteVersion: load.RouteVersion, IsPublisherStopped: load.IsPublisherStopped, Positions: positions,
		}
	}
	status := &apiv1.NetworkStatus{TimeMs: t.LedgerTimeMs, LaunchTimeMs: t.LaunchTimeMs, SealedRound: t.SealedRound}
	return withholding.Tick{Now: t.TimeMs, Status: status, Changes: t.Changes, Revisions: t.Revisions}, loads
}

// claimFiles names the claim file, and holds one log for each epoch beside it. A failed write is only logged, because
// tickets must not depend on the disk. It is safe for concurrent use, and a nil claimFiles stores nothing.
type claimFiles struct {
	claimPath string
	logger    *slog.Logger
	warning   rate.Sometimes
}

func newClaimFiles(claimPath string, logger *slog.Logger) *claimFiles {
	return &claimFiles{claimPath: claimPath, logger: logger, warning: rate.Sometimes{Interval: time.Minute}}
}

func (f *claimFiles) logFailure(err error) {
	if err != nil {
		f.warning.Do(func() { f.logger.Warn("cannot update the stored receipts; a restart may lose some", "error", err) })
	}
}

func (f *claimFiles) getLogPath(epoch protocol.Epoch) string {
	return filepath.Join(filepath.Dir(f.claimPath), fmt.Sprintf(logNameFormat, epoch))
}

// appendEntry returns once entry is on the disk.
func (f *claimFiles) appendEntry(epoch protocol.Epoch, entry logEntry) {
	if f == nil {
		return
	}
	encoded, err := json.Marshal(entry)
	if err == nil {
		// The first newline ends a line that a crash has cut off.
		err = appendFile(f.getLogPath(epoch), slices.Concat([]byte("\n"), encoded, []byte("\n")))
	}
	f.logFailure(err)
}

func appendFile(path string, content []byte) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_APPEND, 0)
	if errors.Is(err, fs.ErrNotExist) {
		if err = durable.CreateFile(path, nil); err == nil || errors.Is(err, fs.ErrExist) {
			file, err = os.OpenFile(path, os.O_WRONLY|os.O_APPEND, 0)
		}
	}
	if err != nil {
		return err
	}
	_, err = file.Write(content)
	return errors.Join(err, file.Sync(), file.Close())
}

func (f *claimFiles) listLogs() (epochs []protocol.Epoch, err error) {
	files, err := os.ReadDir(filepath.Dir(f.claimPath))
	for _, file := range files {
		var epoch protocol.Epoch
		if _, err := fmt.Sscanf(file.Name(), logNameFormat, &epoch); err == nil && file.Name() == filepath.Base(f.getLogPath(epoch)) {
			epochs = append(epochs, epoch)
		}
	}
	slices.Sort(epochs)
	return epochs, err
}

// removeLogs removes the logs of the epochs up to last.
func (f *claimFiles) removeLogs(last protocol.Epoch) {
	if f == nil {
		return
	}
	epochs, err := f.listLogs()
	for _, epoch := range epochs {
		if epoch <= last {
			err = errors.Join(err, os.Remove(f.getLogPath(epoch)))
		}
	}
	f.logFailure(err)
}

// readLogs passes handle every intact entry, by ascending epoch.
func (f *claimFiles) readLogs(handle func(protocol.Epoch, logEntry)) error {
	epochs, err := f.listLogs()
	for _, epoch := range epochs {
		err = errors.Join(err, readLog(f.getLogPath(epoch), func(entry logEntry) { handle(epoch, entry) }))
	}
	return err
}

func readLog(path string, handle func(logEntry)) (firstErr error) {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	for lines := bufio.NewReader(file); ; {
		line, err := lines.ReadBytes('\n')
		if errors.Is(err, io.EOF) { // An entry without its newline was never acknowledged.
			return firstErr
		} else if err != nil {
			return err
		}
		var entry logEntry
		if err := json.Unmarshal(line, &entry); err == nil {
			handle(entry)
		} else if len(line) > 1 && firstErr == nil {
			firstErr = fmt.Errorf("skipped a damaged line of %s: %w", path, err)
		}
	}
}
