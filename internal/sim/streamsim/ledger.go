package streamsim

import (
	"slices"
	"time"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/identity"
	"github.com/streamjury/streamjury/internal/protocol/payloadkey"
	"github.com/streamjury/streamjury/internal/protocol/runlog"
	"github.com/streamjury/streamjury/internal/protocol/wire"
	"github.com/streamjury/streamjury/internal/stream/publishercore"
)

// maxKeyCount bounds the publisher keys of one history.
const maxKeyCount = 6

type publisherKey struct {
	identity.PrivateKey
	secret payloadkey.Secret
}

var publisherKeys = func() (keys [maxKeyCount]publisherKey) {
	for index := range keys {
		keys[index].PrivateKey = identity.NewKeyFromSeed([32]byte{1, byte(index)})
		keys[index].secret, _ = payloadkey.NewPublisherSecret(keys[index].PrivateKey, identity.NewKeyFromSeed([32]byte{2}).Public()) // Both keys are valid.
	}
	return keys
}()

// view is the stream's record at one moment. Nothing modifies it.
type view struct {
	version  int
	log      *apiv1.RunLog
	keyIndex int
	relays   []protocol.RelayID
	isClosed bool
}

// selectKey returns the key that verifies generation, as wire.Verifier does.
func (v view) selectKey(generation wire.Generation) (keyIndex int, isReplaced bool) {
	for _, former := range v.log.GetFormerPublishers() {
		if uint64(generation) <= former.LastGeneration {
			return slices.IndexFunc(publisherKeys[:], func(key publisherKey) bool { return key.Public() == identity.PublicKey(former.Key) }), true
		}
	}
	return v.keyIndex, false
}

// verifyHeader reports whether the keys of v accept a frame.
func (w *world) verifyHeader(v view, header *wire.Header) (isValid bool) {
	keyIndex, isReplaced := v.selectKey(header.GetRun().Generation)
	header.HasReplacedKey = isReplaced
	return w.record.keyIndexes[uint64(header.RunID)] == keyIndex
}

// ledger is on side 0 of every partition, as is the issuer.
type ledger struct {
	view
	time   protocol.Timestamp
	isDown bool
	// sealsResumeAt delays the first round after an outage, while the ledger already answers.
	sealsResumeAt time.Time
	backups       []view
	// keyCount includes the keys that a restore has forgotten.
	keyCount int
}

func (w *world) startLedger() {
	w.ledger = ledger{view: view{version: 1, log: new(apiv1.RunLog), relays: w.drawRoute()}, time: protocol.NewTimestamp(w.now), keyCount: 1}
	w.repeatTask(roundLength, func() {
		if l := &w.ledger; !l.isDown && !w.now.Before(l.sealsResumeAt) {
			sealedAt := protocol.NewTimestamp(w.now)
			if w.Bug == LeaseEndFromStaleTime {
				sealedAt = l.time
			}
			if l.time = protocol.NewTimestamp(w.now); runlog.NeedsSeal(l.log) {
				runlog.DateSupersededRuns(w.changeLedger(), sealedAt)
			}
		}
	})
	w.pollNodes()
}

func (w *world) reachesLedger(side int) bool { return side == 0 && !w.ledger.isDown }

// changeLedger returns the log of a new version.
func (w *world) changeLedger() *apiv1.RunLog {
	l := &w.ledger
	l.backups = append(l.backups, l.view)
	l.version, l.log = l.version+1, l.log.CloneVT()
	return l.log
}

// applyUpdate has the authorization of package state.
func (w *world) applyUpdate(keyIndex int, update *apiv1.RunUpdate) {
	l, log := &w.ledger, w.changeLedger()
	if keyIndex == l.keyIndex && !l.isClosed && runlog.StartRun(log, update.Start, l.time, maxOffline.Milliseconds()) {
		w.trace("ledger: run %d has generation %s", update.Start.Id, formatGeneration(wire.Generation(log.Generation)))
		if w.Bug == OnlyPredecessor {
			log.Runs = log.Runs[max(0, len(log.Runs)-2):]
		}
	}
	for _, ended := range update.Ends {
		if ended = ended.CloneVT(); w.Bug == CertainEmptyRun {
			ended.End.UncertainBefore = 0
		}
		if w.Bug == EndOmitsLastMessage && ended.End.LastSequence > 0 {
			ended.End.LastSequence--
		}
		isAuthorized := keyIndex == l.keyIndex || runlog.IsFormerKeyOf(log, publisherKeys[keyIndex].Public().Bytes(), runlog.FindRun(log, ended.Id))
		if isAuthorized && runlog.EndRun(log, ended) {
			w.trace("ledger: run %d ends at %s", ended.Id, formatSequence(protocol.Sequence(ended.End.LastSequence)))
		}
	}
}

func (w *world) readLedger(keyIndex int, sentAt time.Time) publishercore.LedgerRead {
	l := &w.ledger
	read := publishercore.LedgerRead{SentAt: sentAt, Time: l.time, Log: l.log, MaxOffline: maxOffline, IsPublisher: keyIndex == l.keyIndex && !l.isClosed}
	if w.Bug == LongLease {
		read.MaxOffline *= 3
	}
	return read
}

func (w *world) replaceKey() {
	if l := &w.ledger; l.keyCount < maxKeyCount && !l.isClosed {
		runlog.RecordFormerPublisher(w.changeLedger(), publisherKeys[l.keyIndex].Public().Bytes(), l.time)
		l.keyIndex, l.keyCount = l.keyCount, l.keyCount+1
		w.trace("ledger: key %d follows generation %s", l.keyIndex, formatGeneration(wire.Generation(l.log.Generation)))
	}
}

func (w *world) restoreLedger() {
	l := &w.ledger
	if len(l.backups) == 0 {
		return
	}
	index, version := max(0, len(l.backups)-1-w.random.IntN(8)), l.version
	l.view, l.backups, l.isDown = l.backups[index], l.backups[:index], false
	l.version, l.log, w.record.restoreTimes = version+1, l.log.CloneVT(), append(w.record.restoreTimes, w.now)
	backupGeneration := l.log.Generation
	if !l.isClosed && w.Bug != RestoreAddsNoRun {
		runlog.RecordRestore(l.log, protocol.NewTimestamp(w.now), maxOffline.Milliseconds())
	}
	if w.Bug == RestoreKeepsGeneration && !l.isClosed {
		l.log.Generation, runlog.GetLastRun(l.log).Generation = backupGeneration, backupGeneration
	}
	if w.Bug == RestoreLeadsClock {
		runlog.RecordRestore(l.log, protocol.NewTimestamp(w.now.Add(10*time.Second)), maxOffline.Milliseconds())
	}
	w.trace("ledger: restored, with key %d and relays %v", l.keyIndex, l.relays)
}
