//go:build !linux

package relaynode

import (
	"errors"
	"net"
)

func readHostSegments() (segmentCounts, error) { return segmentCounts{}, errors.ErrUnsupported }

func countLostSegments(net.Conn) uint64 { return 0 }
