//go:build !unix

package node

import "math"

func getDescriptorLimit() int { return math.MaxInt32 }
