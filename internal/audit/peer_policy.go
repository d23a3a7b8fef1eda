package audit

import "github.com/streamjury/streamjury/internal/rules"

// A peer hears of a dropper once or twice, so one report starts a check, and only while the bucket is nearly full. A
// flag and a screening vote are no evidence: they need only more loss than the allowance explains, in several samples.
var peerPolicy = policy{
	logThreshold: -3, minFailures: 4, ticketCount: 8,
	watchedShare: 0.0002, unwatchedShare: 0.002, backgroundShare: 0.15, bucketEpochs: rules.WindowEpochs,
}

const (
	// peerCheckMessages is the least capacity of a peer without a sentinel: one check up to a flag.
	peerCheckMessages = 250
	// watchedCheckShare of the reports that a peer forwards to a sentinel also direct its own samples.
	watchedCheckShare = 0.1
)
