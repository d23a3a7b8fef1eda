package replica

import (
	"bytes"
	"maps"
	"slices"
	"sync"

	"github.com/streamjury/streamjury/internal/ledger/replica/consensus"
	"github.com/streamjury/streamjury/internal/ledger/replica/replicapb"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/identity"
)

const introductionDomain identity.Domain = "introduction"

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

func (h *heldIntroductions) find(issuerID protocol.ReplicaID) *replicapb.Introduction {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.byIssuer[uint64(issuerID)]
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

func encodeUnsigned(introduction *replicapb.Introduction) []byte {
	unsigned := introduction.CloneVT()
	unsigned.Signature = nil
	encoded, _ := unsigned.MarshalVT() // The generated encoder has no failure path.
	return encoded
}

func (r *Replica) signIntroduction(introduction *replicapb.Introduction) {
	introduction.Signature = r.config.Key.Sign(introductionDomain, r.config.Network, encodeUnsigned(introduction))
}

// checkIntroduction passes on what this replica's own key has signed for holderKey.
func (r *Replica) checkIntroduction(holderKey identity.PublicKey, introduction *replicapb.Introduction) {
	if bytes.Equal(introduction.Member.GetKey(), holderKey[:]) &&
		r.config.Key.Public().Verify(introductionDomain, r.config.Network, encodeUnsigned(introduction), introduction.Signature) {
		r.postPeerEvent(func() { r.core.Introduce(introduction) })
	}
}
