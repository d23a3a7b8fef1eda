package state

import (
	"crypto/sha256"
	"math/bits"
	"math/rand/v2"

	"github.com/streamjury/streamjury/internal/protocol"
)

// candidateCount relays are drawn for a position and the least loaded one wins. See journal/assignment.md.
const candidateCount = 8

// drawSource is the random sequence of one beacon round: ChaCha8Rand, as specified by C2SP, seeded with
// SHA-256("streamjury/v1/assignment" || randomness).
type drawSource struct{ source *rand.ChaCha8 }

func newDrawSource(randomness protocol.Hash) drawSource {
	return drawSource{rand.NewChaCha8(sha256.Sum256(append([]byte("streamjury/v1/assignment"), randomness[:]...)))}
}

// drawNumber returns a number in [0, limit). It does not use rand.Rand, whose algorithms may change with Go.
func (d drawSource) drawNumber(limit uint64) uint64 {
	number, _ := bits.Mul64(d.source.Uint64(), limit)
	return number
}

func (d drawSource) drawIndex(count int) int { return int(d.drawNumber(uint64(count))) }
