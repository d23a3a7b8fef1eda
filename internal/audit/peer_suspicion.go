package audit

import "github.com/streamjury/streamjury/internal/protocol"

type peerSuspicion struct{}

func (p *peerRole) addReport(protocol.Timestamp, *suspect, Report, float64) {}
