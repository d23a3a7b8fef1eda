package relay

import (
	"bytes"
	"errors"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/stream/relay/streamlog"
)

var errRevokedRun = newRefusal(apiv1.CloseCode_CLOSE_CODE_REPLACED, "relay has discarded a run of the replaced publisher key")

// A route has only the publisher key and the one that it replaced. A frame of any earlier key looks like a forgery: the
// publisher would never attach to a relay that shows one, and subscribers and auditors would blame that relay.

// canContinue reports whether the stream's log still belongs to the stream that updated describes.
func (st *stream) canContinue(updated *route) bool {
	st.mutex.Lock()
	defer st.mutex.Unlock()
	current := st.route.Load()
	if updated.tickets.Scope != current.tickets.Scope {
		return false
	}
	if updated.hasPublisherKeysOf(current) {
		return true
	}
	_, headErr := updated.backlogVerifier.VerifyProof(st.log.ProveHead())
	_, runErr := updated.backlogVerifier.VerifyProof(st.log.ProveRun())
	return errors.Join(headErr, runErr) == nil
}

func (r *route) hasPublisherKeysOf(other *route) bool {
	return r.publisherKey == other.publisherKey && bytes.Equal(r.GetPreviousPublisherKey(), other.GetPreviousPublisherKey())
}

// replacePublisherKeyLocked keeps only the batches of the key that is being replaced.
func (st *stream) replacePublisherKeyLocked() {
	st.dismissPublisherLocked()
	st.follower.cancelAll()
	previousBytes := st.log.GetByteCount()
	st.log.EvictThrough(st.keyStart)
	st.updateByteCountsLocked(previousBytes)
	st.keyStart = st.log.GetHead()
	st.log.RecordKeyReplacement()
	st.branches.recordKeyReplacement()
}

// discardRevokedLogLocked also closes the feeds, whose cursors may be above every message of the current key.
func (st *stream) discardRevokedLogLocked() {
	previousBytes := st.log.GetByteCount()
	st.log, st.keyStart, st.filler.floor, st.branches.ancestors = streamlog.Log{}, 0, 0, nil
	st.updateByteCountsLocked(previousBytes)
	for _, closed := range st.subscribers {
		closed.postClose(errRevokedRun)
	}
	for _, closed := range st.fetches {
		closed.postClose(errRevokedRun)
	}
}
