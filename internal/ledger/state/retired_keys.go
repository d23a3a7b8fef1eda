package state

import (
	"bytes"
	"slices"

	"github.com/streamjury/streamjury/internal/protocol/identity"
	"github.com/streamjury/streamjury/internal/protocol/transaction"
)

// retirePreviousKeys runs at the activation of rules 3. Rules 2 kept only the last replaced key.
func (s *State) retirePreviousKeys() {
	for _, r := range s.relays.elements {
		s.retirePreviousNodeKey(r)
	}
	for _, published := range s.liveStreams {
		if published.isOpen() {
			s.retirePreviousPublisherKey(published)
		}
	}
}

// retirePreviousNodeKey keeps a replaced key out for good, because it may have leaked and its join proof never expires.
func (s *State) retirePreviousNodeKey(r *relay) {
	if key := r.Record.PreviousNodeKey; s.rules.retiresKeys && isKey(key) {
		r.RetiredNodeKeys, s.retiredNodeKeys[identity.PublicKey(key)] = append(r.RetiredNodeKeys, key), true
	}
}

func rejectRetiredNodeKey(key identity.PublicKey) error {
	return transaction.Reject(transaction.Conflict, "node_key %s has been replaced, and cannot be used again; generate a new key", key)
}

// retirePreviousPublisherKey keeps a stream from returning to a key, whose old frames would then revoke the runs of its successor.
func (s *State) retirePreviousPublisherKey(published *stream) {
	if key := published.Record.PreviousPublisherKey; s.rules.retiresKeys && len(key) > 0 {
		published.FormerPublisherKeys = append(published.FormerPublisherKeys, key)
	}
}

func (t *stream) checkFormerPublisherKeys(key []byte) error {
	if slices.ContainsFunc(t.FormerPublisherKeys, func(former []byte) bool { return bytes.Equal(former, key) }) {
		return transaction.Reject(transaction.Conflict,
			"publisher_key %s is a former key of stream %d, and cannot be used for it again; generate a new key", identity.PublicKey(key), t.Record.Id)
	}
	return nil
}
