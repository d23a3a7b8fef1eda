package rpc

import (
	"time"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol"
)

const (
	// MaxRequestBytes holds a few transactions of the largest size.
	MaxRequestBytes = 4 << 20
	// MaxQueryBytes bounds every request but Submit.
	MaxQueryBytes = 16 << 10
	// MaxQuotedKeys keeps a QuoteStreamsRequest within MaxQueryBytes.
	MaxQuotedKeys = 400
	// MaxEarningsRelays bounds ListEarningsRequest.relay_ids.
	MaxEarningsRelays = 64
	// MaxResponseBytes holds a settlement with its charges at ten times the full scale.
	MaxResponseBytes = 64 << 20
	// MaxBatchTransactions bounds the signature checks that one Submit call can cause.
	MaxBatchTransactions = 1024
	// MaxPageSize keeps a page of streams under 1 MB.
	MaxPageSize = 2000
)

// GetHeartbeatInterval returns the longest silence on a healthy watch.
func GetHeartbeatInterval(parameters *apiv1.Parameters) time.Duration {
	return min(max(protocol.GetEpochLength(parameters)/60, time.Second), 5*time.Second)
}

// AlignedReadHeader, with any value, asks a node to read its state just after the next seal.
const AlignedReadHeader = "Streamjury-After-Seal"

// GetMaxAlignmentDelay returns how long such a call waits for the seal.
func GetMaxAlignmentDelay(parameters *apiv1.Parameters) time.Duration {
	return 2 * time.Duration(parameters.GetRoundMs()) * time.Millisecond
}
