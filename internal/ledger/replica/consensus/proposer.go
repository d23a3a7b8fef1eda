package consensus

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/streamjury/streamjury/internal/ledger/replica/replicapb"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/identity"
)

// A proposer ends its batch with a trailer, which is encoded as one more command:
//
//	trailerMarker
//	member ID  8 bytes, little-endian
//	signature  of the lineage ID and the term (8 bytes each, little-endian) and the SHA-256 of the batch before the trailer
//
// A leader appends a forwarded batch only if its sender signed it. So each batch in the log is the work of its signer, or
// else of that leader. A release without trailers ignores one, because no protobuf message starts with a zero.
const (
	trailerMarker = "\x00proposer"
	trailerBytes  = len(trailerMarker) + 8 + identity.SignatureSize

	batchDomain identity.Domain = "log-batch"
	// signedBatchMachineVersion is the first version whose releases all sign.
	signedBatchMachineVersion = 4
)

// batchScope is the only position of the log that a signed batch is valid in.
type batchScope struct {
	network         protocol.NetworkID
	lineageID, term uint64
	membership      *replicapb.Membership
}

func (s batchScope) encodePayload(unsigned []byte) []byte {
	hash := sha256.Sum256(unsigned)
	return append(binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(nil, s.lineageID), s.term), hash[:]...)
}

func (c *Core) getBatchScope(term uint64, membership *replicapb.Membership) batchScope {
	return batchScope{network: c.config.Network, lineageID: c.lineage.GetId(), term: term, membership: membership}
}

func (c *Core) appendTrailer(batch []byte) []byte {
	signature := c.config.Key.Sign(batchDomain, c.config.Network, c.getBatchScope(c.hardState.Term, nil).encodePayload(batch))
	return protowire.AppendBytes(batch, append(binary.LittleEndian.AppendUint64([]byte(trailerMarker), c.id), signature...))
}

func isTrailer(command []byte) bool {
	return len(command) == trailerBytes && bytes.HasPrefix(command, []byte(trailerMarker))
}

// readClaimedProposer returns 0 for a batch that is malformed or has no trailer.
func readClaimedProposer(batch []byte) (id uint64, signature []byte) {
	commands, err := splitBatch(batch)
	if err != nil || len(commands) == 0 || !isTrailer(commands[len(commands)-1]) {
		return 0, nil
	}
	fields := commands[len(commands)-1][len(trailerMarker):]
	return binary.LittleEndian.Uint64(fields), fields[8:]
}

// findSigner returns 0 unless a member signed batch.
func (s batchScope) findSigner(batch []byte) uint64 {
	id, signature := readClaimedProposer(batch)
	member := findMember(s.membership, id)
	if member == nil || !decodeMember(member).Key.Verify(batchDomain, s.network, s.encodePayload(batch[:len(batch)-protowire.SizeBytes(trailerBytes)]), signature) {
		return 0
	}
	return id
}

// checkForwarder returns an error unless the sender of a forwarded batch signed it, or its release signs none.
func (s batchScope) checkForwarder(envelope *replicapb.Envelope) error {
	batch := envelope.GetForward().GetBatch()
	if id, _ := readClaimedProposer(batch); id == 0 && envelope.MachineVersion < signedBatchMachineVersion || s.findSigner(batch) == envelope.From {
		return nil
	}
	return fmt.Errorf("replica %d: %w", envelope.From, errUnsignedForward)
}

var errUnsignedForward = errors.New("forwarded batch lacks its sender's signature")

// FindProposer returns the member that answers for the batch, or 0 if that is not known. It verifies a signature.
func (b CommittedBatch) FindProposer() protocol.ReplicaID {
	if b.scope.membership == nil {
		return 0
	}
	if id := b.scope.findSigner(b.Data); id != 0 {
		return protocol.ReplicaID(id)
	}
	return b.liableLeaderID
}

// getLiableLeader returns the leader of term if it is known, and had to refuse every batch without a signature.
func (c *Core) getLiableLeader(term uint64) protocol.ReplicaID {
	if term != c.hardState.Term || c.membership.requirements.MachineVersion < signedBatchMachineVersion {
		return 0
	}
	return protocol.ReplicaID(c.leader)
}
