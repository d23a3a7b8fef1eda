package relaynode_test

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/daemon/relaynode"
	"github.com/streamjury/streamjury/internal/ledger/court"
)

func isEjection(record *apiv1.Case) bool { return court.IsEjection(record.GetVerdict()) }
func isClosed(record *apiv1.Case) bool {
	return record.GetStatus() == apiv1.CaseStatus_CASE_STATUS_CLOSED
}

func TestRunNamesAMissingSetting(t *testing.T) {
	require.ErrorContains(t, relaynode.Run(t.Context(), relaynode.Config{}), "Genesis")
	require.ErrorContains(t, relaynode.Run(t.Context(), relaynode.Config{Genesis: &apiv1.Genesis{}}), "Key")
}

// The accused must be able to read about its case in its own log before the verdict.
func TestSentinelEjectsADropperThatSeesItsCaseFirst(t *testing.T) {
	n := startNetwork(t, true)
	dropper := n.relays[0]
	dropper.dropPercent.Store(70)
	verdict := n.waitForCase("the dropper is ejected", dropper, isEjection)
	require.NotEmpty(t, verdict.SentinelEvidence)
	n.WaitUntil("the dropper logs the verdict", func() bool { return strings.Contains(dropper.getLog(), "VERDICT_EJECTED") })
	require.Regexp(t, `(?s)case against this relay is open.*claimed.samples_with_misses=[1-9].*own.delivery_count=[1-9].*is closed`, dropper.getLog())
}

func TestPeersAndAJuryEjectADropperAfterALedgerRestart(t *testing.T) {
	n := startNetwork(t, false)
	n.StopNode(1)
	n.relays[1].stop()
	n.startRelay(n.relays[1]) // It starts from its cached view.
	n.StartNode(1)
	n.WaitUntil("the relays reach the ledger", func() bool {
		return !slices.ContainsFunc(n.relays, func(peer *testRelay) bool { return !peer.node.Load().View.IsConnected() })
	})
	dropper := n.relays[0]
	dropper.dropPercent.Store(70)
	verdict := n.waitForCase("the dropper is ejected", dropper, isEjection)
	require.NotEmpty(t, verdict.Flags)
	require.Equal(t, apiv1.Verdict_VERDICT_EJECTED_AND_SLASHED, verdict.Verdict)
}

func TestFalseFlagIsDismissed(t *testing.T) {
	n := startNetwork(t, false)
	n.flagRelay(n.relays[1], n.relays[0])
	require.Equal(t, apiv1.Verdict_VERDICT_DISMISSED, n.waitForCase("the case closes", n.relays[0], isClosed).Verdict)
}

// An auditor's own timeouts must not count against the accused.
func TestIsolatedAuditorsNeitherFlagNorVoteGuilty(t *testing.T) {
	n := startNetwork(t, false)
	for _, auditor := range n.relays {
		auditor.isCutOff.Store(true)
	}
	n.relays[0].dropPercent.Store(70)
	n.flagRelay(n.relays[1], n.relays[0])
	record := n.waitForCase("a panel has voted", n.relays[0], func(record *apiv1.Case) bool {
		return len(record.GetPanels()) > 1 || isClosed(record)
	})
	require.NotEmpty(t, record.Panels[0].Votes)
	for _, vote := range record.Panels[0].Votes {
		require.Equal(t, apiv1.Finding_FINDING_ABSTAIN, vote.Ballot.Finding)
	}
	for _, auditor := range n.relays {
		require.NotContains(t, auditor.getLog(), "action=flag")
	}
}

func TestJurorsResumeAfterARestartInEachPhaseAndVoteOnce(t *testing.T) {
	n := startNetwork(t, false)
	restartRelays := func(relays []*testRelay, adjust func(*relaynode.Config)) {
		for _, juror := range relays {
			juror.stop()
			adjust(&juror.config)
			n.startRelay(juror)
		}
	}
	neverVote := func(config *relaynode.Config) {
		config.RunAuditor = func(context.Context, *relaynode.Node) error { return nil }
	}
	audit := func(config *relaynode.Config) { config.RunAuditor = nil }
	dropper := n.relays[0]
	restartRelays(n.relays, neverVote)
	dropper.dropPercent.Store(70)

	// The flagger and the jurors restart while the case waits, and again during the screening.
	n.flagRelay(n.relays[1], dropper)
	restartRelays(n.relays, neverVote)
	n.waitForCase("the screening panel is drawn", dropper, func(record *apiv1.Case) bool { return record.Status == apiv1.CaseStatus_CASE_STATUS_VOTING })
	restartRelays(n.relays, audit)
	// They restart during the jury, when some have voted and some are auditing.
	n.waitForCase("a juror has voted", dropper, func(record *apiv1.Case) bool {
		panel := court.GetCurrentPanel(record)
		return panel.GetKind() != apiv1.PanelKind_PANEL_KIND_SCREENING && len(panel.GetVotes()) > 0
	})
	restartRelays(n.relays[1:], audit)

	verdict := n.waitForCase("the dropper is ejected", dropper, isEjection)
	// The dropper's other peers audit it too, and may add a flag with their own evidence.
	require.EqualValues(t, n.relays[1].ID, verdict.Flags[0].FlaggerId)
	hasFlagged := map[uint32]bool{verdict.Flags[0].FlaggerId: true}
	for _, flag := range verdict.Flags[1:] {
		require.False(t, hasFlagged[flag.FlaggerId], "flagger %d", flag.FlaggerId)
		const minFailedCount = 3 // A peer's policy needs this many failed samples for a flag.
		samples := flag.GetAccusation().GetSamples()
		require.GreaterOrEqual(t, int(samples.GetMissCount()+samples.GetUnavailableCount()), minFailedCount, "flagger %d", flag.FlaggerId)
		hasFlagged[flag.FlaggerId] = true
	}
	for _, panel := range verdict.Panels {
		hasVoted := map[uint32]bool{}
		for _, vote := range panel.Votes {
			require.False(t, hasVoted[vote.JurorId], "juror %d", vote.JurorId)
			hasVoted[vote.JurorId] = true
		}
	}
}

func TestRelayThatSkipsEntersMaintenanceOutsideTheAudit(t *testing.T) {
	n := startNetwork(t, false)
	for _, auditor := range n.relays {
		auditor.isCutOff.Store(true) // An epoch of 20 s leaves no time before a case.
	}
	faulty, metrics := n.relays[0], prometheus.NewRegistry()
	faulty.stop()
	faulty.config.ChecksItself, faulty.config.AllowsMaintenance, faulty.config.Metrics = true, func() bool { return true }, metrics
	n.startRelay(faulty)
	faulty.dropPercent.Store(30)
	n.WaitUntil("the relay logs its entry", func() bool { return strings.Contains(faulty.getLog(), "skips messages, so it has entered maintenance") })
	require.Equal(t, apiv1.RelayStatus_RELAY_STATUS_MAINTENANCE, n.queryRelay(faulty).Status)

	families, err := metrics.Gather()
	require.NoError(t, err)
	for _, family := range families {
		require.NotContains(t, family.String(), "covert_delivery")
	}
	require.Contains(t, fmt.Sprint(families), "streamjury_relay_auto_maintenance")
}
