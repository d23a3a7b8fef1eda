package relay

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"sync/atomic"
	"time"

	"github.com/streamjury/streamjury/internal/platform/durable"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/wire"
)

const (
	runFormatVersion = 1
	// runWriteTimeout is how long acknowledgements wait for the disk. It is below a publisher's wait for a witness.
	runWriteTimeout = 2 * time.Second
)

type runFileContent struct {
	FormatVersion int                             `json:"format_version"`
	Streams       map[protocol.StreamID]runRecord `json:"streams"`
	// IsIncomplete means that the relay may have carried other streams.
	IsIncomplete bool `json:"incomplete,omitempty"`
}

// runRecord is what a restart keeps of one stream.
type runRecord struct {
	// Proof is of the highest run, and empty before the first.
	Proof wire.HeadProof `json:"proof,omitempty"`
	// The next two are zero during a run, whose batches a restart forgets. IsWitness holds only under RouteVersion.
	MaxRelayCount int    `json:"max_relay_count,omitempty"`
	IsWitness     bool   `json:"witness,omitempty"`
	RouteVersion  uint64 `json:"route_version"`
	// Branches has the proofs of the stream's branchSet, and NeedsExchange is true until every relay of the route has them.
	Branches      [][]byte `json:"branches,omitempty"`
	NeedsExchange bool     `json:"needs_exchange,omitempty"`
	// MayHaveForgotten is StreamAck.may_have_forgotten.
	MayHaveForgotten bool `json:"may_have_forgotten,omitempty"`
	// ClosureNoticeAt is stream.closureNoticeAt.
	ClosureNoticeAt protocol.Timestamp `json:"closure_notice_at_ms,omitempty"`
}

func (r runRecord) listProofs() [][]byte {
	if len(r.Proof) == 0 {
		return r.Branches
	}
	return append([][]byte{r.Proof}, r.Branches...)
}

// runState changes whenever a stream's runRecord must be written again.
type runState struct {
	run                             wire.Run
	hasEnded, isWitness             bool
	routeVersion                    uint64
	maxRelayCount                   int
	branchVersion                   uint64
	needsExchange, mayHaveForgotten bool
	closureNoticeAt                 protocol.Timestamp
}

// runFile is the state of Config.RunFile.
type runFile struct {
	// loaded has the records of the last process whose streams have not been assigned again. Server.mutex guards it,
	// and isComplete.
	loaded map[protocol.StreamID]runRecord
	// isComplete means that a stream without a record is new to the relay.
	isComplete bool
	// isStale holds a token while a write is due.
	isStale chan struct{}
	// isOverdue is true while a write has exceeded runWriteTimeout, or has failed and left an outdated file.
	isOverdue *atomic.Bool
}

func openRunFile(config Config) runFile {
	content, err := readRunFile(config)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		config.Logger.Warn("continuing without the stored runs; subscribers may report a possible gap", "error", err)
	}
	return runFile{loaded: content.Streams, isComplete: err == nil && !content.IsIncomplete, isStale: make(chan struct{}, 1), isOverdue: new(atomic.Bool)}
}

// readRunFile keeps only the signed proofs of a file that may be from an old disk image.
func readRunFile(config Config) (content runFileContent, err error) {
	encoded, err := os.ReadFile(config.RunFile)
	isCurrent := verifyRunDigest(config.RunDigestPath, encoded)
	if err != nil {
		return runFileContent{}, err
	}
	if err := json.Unmarshal(encoded, &content); err != nil {
		return runFileContent{}, fmt.Errorf("run file %s: %w", config.RunFile, err)
	}
	if content.FormatVersion != runFormatVersion {
		return runFileContent{}, fmt.Errorf("run file %s has format_version %d, expected %d", config.RunFile, content.FormatVersion, runFormatVersion)
	}
	if !isCurrent {
		config.Logger.Info("the stored runs may be outdated, as after a reboot or a restore; subscribers may report a possible gap", "digest_path", config.RunDigestPath)
		content.IsIncomplete = true
		for id, record := range content.Streams {
			record.IsWitness, record.MaxRelayCount, record.MayHaveForgotten = false, 0, true
			content.Streams[id] = record
		}
	}
	return content, nil
}

func (f *runFile) requestWrite() {
	select {
	case f.isStale <- struct{}{}:
	default:
	}
}

// restoreStreamLocked returns the stream of a new assignment, with what the last process stored of it.
func (s *Server) restoreStreamLocked(assigned *route, now time.Time) *stream {
	st := newStream(s, assigned)
	st.mutex.Lock()
	defer st.mutex.Unlock()
	record, isStored := s.runFile.loaded[st.id]
	st.mayHaveForgotten = record.MayHaveForgotten || !isStored && !s.runFile.isComplete && s.config.RunFile != ""
	if !isStored {
		if s.runFile.isComplete && protocol.HasOriginalMajority(assigned.StreamRoute) {
			st.isWitness, st.maxRelayCount = true, protocol.CountRelays(assigned.StreamRoute)
		}
		return st
	}
	delete(s.runFile.loaded, st.id)
	if record.ClosureNoticeAt != 0 {
		st.unassignedAt, st.isClosed, st.closureNoticeAt, s.noticedStreams[st.id] = now, true, record.ClosureNoticeAt, st
	}
	needsExchange := record.NeedsExchange || assigned.GetRouteVersion() != record.RouteVersion
	header, err := assigned.backlogVerifier.VerifyProof(record.Proof)
	if err != nil { // The publisher key was replaced twice, or a restored ledger reuses the stream ID.
		if st.restoreBranchesLocked(record.listProofs(), now); needsExchange {
			st.requestExchangeLocked()
		}
		return st
	}
	if header.Type == wire.TypeRunEnd {
		st.appendFrameLocked(header, record.Proof.RestoreFrame(), nil, now)
	} else { // The run may have continued, so its proof is no head.
		st.log.RaiseRun(header.GetRun(), record.Proof, protocol.NewTimestamp(now))
	}
	if header.HasReplacedKey {
		st.replacePublisherKeyLocked()
	}
	st.isWitness, st.maxRelayCount = record.IsWitness && assigned.GetRouteVersion() <= record.RouteVersion, record.MaxRelayCount
	st.restoreBranchesLocked(record.Branches, now)
	st.addBranchLocked(record.Proof)
	st.stored = st.getRunStateLocked()
	if needsExchange {
		st.requestExchangeLocked()
	}
	return st
}

func (st *stream) getRunStateLocked() runState {
	state := runState{run: st.log.GetRun(), hasEnded: st.log.HasRunEnded(), routeVersion: st.route.Load().GetRouteVersion()}
	state.branchVersion, state.needsExchange, state.mayHaveForgotten = st.branches.version, st.exchange.isRunning, st.mayHaveForgotten
	state.closureNoticeAt = st.closureNoticeAt
	if !st.isClosed && st.log.IsHeadProven() && (state.hasEnded || state.run == wire.Run{}) {
		state.isWitness, state.maxRelayCount = st.isWitness, st.maxRelayCount
	}
	return state
}

func (st *stream) isRunStoredLocked() bool {
	return st.server.config.RunFile == "" || st.stored.run == st.log.GetRun() && st.stored.hasEnded == st.log.HasRunEnded()
}

// maintainRunFile writes the changes of all streams together, and then sends the acknowledgements that awaited them.
func (s *Server) maintainRunFile() {
	for hasFailed, isLast := false, false; s.config.RunFile != "" && !isLast; {
		select {
		case <-s.ctx.Done():
			if len(s.runFile.isStale) == 0 { // Otherwise an acknowledged RunEnd may be unstored.
				return
			}
		case <-s.runFile.isStale:
		}
		isLast = s.ctx.Err() != nil
		content, states := s.collectRuns()
		encoded, _ := json.Marshal(content) // Integers and bytes always marshal.
		err := s.storeRuns(encoded)
		if err != nil {
			// The streams keep flowing. After a restart no file is safer than an outdated one.
			if err = errors.Join(err, os.Remove(s.config.RunFile)); !hasFailed {
				s.config.Logger.Error("cannot store the streams' runs; a restart will forget them", "path", s.config.RunFile, "error", err)
			}
		}
		if hasFailed = err != nil; hasFailed {
			if _, err := os.Lstat(s.config.RunFile); err == nil { // A restart would read the outdated file.
				s.runFile.isOverdue.Store(true)
				s.releaseAcks()
				continue
			}
		}
		for st, state := range states {
			st.mutex.Lock()
			if st.stored = state; st.isConfirmationWithheld && st.publisher != nil {
				st.publisher.postAck(st.id)
			}
			st.isConfirmationWithheld = false
			st.mutex.Unlock()
		}
		s.runFile.isOverdue.Store(false)
		s.releaseAcks()
	}
}

// storeRuns returns once the write has ended, and releases the acknowledgements after runWriteTimeout.
func (s *Server) storeRuns(encoded []byte) error {
	write, result := durable.WriteFile, make(chan error, 1)
	if s.config.writeRunFile != nil {
		write = s.config.writeRunFile
	}
	go func() {
		result <- writeWithRunDigest(s.config.RunDigestPath, encoded, func() error { return write(s.config.RunFile, encoded) })
	}()
	select {
	case err := <-result:
		return err
	case <-time.After(cmp.Or(s.config.runWriteTimeout, runWriteTimeout)):
	}
	s.config.Logger.Error("the disk is stalled; new runs are forwarded, but not confirmed until they are stored", "path", s.config.RunFile)
	s.runFile.isOverdue.Store(true)
	s.releaseAcks()
	return <-result
}

func (s *Server) releaseAcks() {
	for _, sh := range s.shards {
		sh.Post(sh.checkPublishers)
	}
}

func (s *Server) collectRuns() (runFileContent, map[*stream]runState) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	content := runFileContent{FormatVersion: runFormatVersion, Streams: make(map[protocol.StreamID]runRecord, len(s.streams)), IsIncomplete: !s.runFile.isComplete}
	states := make(map[*stream]runState, len(s.streams))
	for id, record := range s.runFile.loaded {
		if record.NeedsExchange {
			content.Streams[id] = record
		}
	}
	for id, st := range s.streams {
		st.mutex.Lock()
		state := st.getRunStateLocked()
		states[st], content.Streams[id] = state, runRecord{
			Proof: st.log.ProveRun(), MaxRelayCount: state.maxRelayCount, IsWitness: state.isWitness, RouteVersion: state.routeVersion,
			Branches: st.branches.listProofs(), NeedsExchange: state.needsExchange, MayHaveForgotten: state.mayHaveForgotten,
			ClosureNoticeAt: state.closureNoticeAt,
		}
		st.mutex.Unlock()
	}
	return content, states
}
