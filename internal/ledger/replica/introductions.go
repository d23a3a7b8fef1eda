package replica

import (
	"bytes"
	"maps"
	"slices"
	"sync"

	"github.com/streamjury/streamjury/internal/ledger/replica/consensus"
	"github.com/streamjury/streamjury/internal/ledger/replica/replicapb"
	"github.com/streamjury/streamjury/internal/protocol/identity"
)

// heldIntroductions holds the newest Introduction that each peer has issued to this replica.
type heldIntroductions struct {
	mutex    sync.Mutex
	byIssuer map[uint64]*replicapb.Introduction
	// changed wakes runIntroductionWriter.
	changed chan struct{}
}

func newHeldIntroductions(stored []*replicapb.Introduction) *heldIntroductions {
	held := &heldIntroductions{byIssuer: map[uint64]*replicapb.Introduction{}, changed: make(chan struct{}, 1)}
	for _, introduction := range stored {
		held.byIssuer[introduction.IssuerId] = introduction
	}
	return held
}

func (h *heldIntroductions) add(introduction *replicapb.Introduction) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if !consensus.IsIntroductionNewer(introduction, h.byIssuer[introduction.IssuerId]) {
		return
	}
	h.byIssuer[introduction.IssuerId] = introduction
	select {
	case h.changed <- struct{}{}:
	default:
	}
}

func (h *heldIntroductions) list() []*replicapb.Introduction {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return slices.Collect(maps.Values(h.byIssuer))
}

func (r *Replica) runIntroductionWriter() error {
	for {
		select {
		case <-r.ctx.Done():
			return nil
		case <-r.introductions.changed:
		}
		if err := r.store.WriteIntroductions(r.introductions.list()); err != nil {
			return err
		}
	}
}

// checkIntroduction passes on what this replica's own key has signed for holderKey.
func (r *Replica) checkIntroduction(holderKey identity.PublicKey, hello *replicapb.Hello) {
	introduction := hello.Introduction
	if bytes.Equal(introduction.Member.GetKey(), holderKey[:]) && consensus.IsIntroductionSigned(introduction, r.config.Key.Public(), r.config.Network) {
		for _, other := range hello.HeldIntroductions {
			other.Member, other.Lineage = introduction.Member, introduction.Lineage
		}
		r.postPeerEvent(func() { r.core.Introduce(introduction, hello.HeldIntroductions...) })
	}
}
