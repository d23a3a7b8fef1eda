package main

import (
	"context"
	"maps"
	"slices"
	"strings"
)

// allProbes replace the episodes with another workload and its faults.
var allProbes = map[string]func(*run, context.Context) error{
	"budget":        (*run).probeBudget,
	"joins":         (*run).probeJoins,
	"confirmations": (*run).probeConfirmations,
	"crashes":       (*run).probeCrashes,
	"watchlists":    (*run).probeWatchlists,
	"maintenance":   (*run).probeMaintenance,
}

func formatProbeNames() string { return strings.Join(slices.Sorted(maps.Keys(allProbes)), ", ") }
