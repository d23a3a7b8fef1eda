package machine

import (
	"runtime"
	"sync"

	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/transaction"
)

// minChunkSize is the number of transactions from which a batch verification is near its lowest cost for each.
const minChunkSize = 32

// CheckInParallel is CheckProposals on every core. Signatures are most of the cost of an entry, and the goroutine
// that applies entries would otherwise limit the throughput.
func CheckInParallel(network protocol.NetworkID, commands [][]byte) []Proposal {
	chunkCount := min(len(commands)/minChunkSize, runtime.GOMAXPROCS(0))
	if chunkCount <= 1 {
		return CheckProposals(transaction.NewVerifier(network), commands)
	}
	proposals := make([]Proposal, len(commands))
	var chunks sync.WaitGroup
	for index := range chunkCount {
		start, end := index*len(commands)/chunkCount, (index+1)*len(commands)/chunkCount
		chunks.Go(func() {
			copy(proposals[start:end], CheckProposals(transaction.NewVerifier(network), commands[start:end]))
		})
	}
	chunks.Wait()
	return proposals
}
