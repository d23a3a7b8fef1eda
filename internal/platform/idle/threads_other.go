//go:build !linux

package idle

import (
	"context"
)

func limitThreads(context.Context, *loadMeter) {}
