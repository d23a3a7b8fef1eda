// Package audit decides, from covert samples of real traffic, whether a relay drops messages or is unavailable.
// It imports no network, disk or clock: time and randomness are inputs, and requests for samples, accusations and
// ballots are outputs. Stream peers, jurors, sentinels and the virtual-time trials all run this code.
//
// An [Audit] is one examination of one relay, under the samplingPolicy of its role. A [Selector] turns subscribers'
// reports into audits, and audits into accusations.
//
//	role             files         entry point
//	stream peer      peer*.go      NewPeerMonitor
//	sentinel         sentinel*.go  NewSentinel
//	panel seat       juror*.go     NewJurorAudit
//
// The other files hold what several roles share. No type in this package is safe for concurrent use. docs/audit.md
// derives the thresholds.
package audit
