# Prometheus alert rules for 10-minute epochs. They expect one scrape job, named streamjury.
groups:
  - name: streamjury
    rules:
      - alert: StreamjuryDaemonDown
        expr: up{job="streamjury"} == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} does not answer. Read its log."
      - alert: StreamjuryDescriptorsLow
        expr: process_open_fds{job="streamjury"} / process_max_fds > 0.8
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} uses over 80% of its limit of open files. Raise LimitNOFILE."

  - name: streamjury-sponsor
    rules:
      # Every daemon of a sponsor exports the same figures of its streams, so these rules take one sponsor for each job.
      - alert: SponsorRunwayLow
        expr: >-
          min by (job) (streamjury_sponsor_shortest_runway_seconds)
          < (max by (job) (streamjury_sponsor_budget_runway_seconds > 0) / 2 or max by (job) (streamjury_sponsor_budget_runway_seconds) + 6 * 3600)
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "A stream's deposit lasts for {{ $value | humanizeDuration }}."
      - alert: SponsorStreamsUnfunded
        expr: max by (job) (streamjury_sponsor_unhealthy_streams{problem="unfunded"}) > 0
        for: 15m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} streams have spent their deposits, so their relays are unpaid."
      - alert: SponsorPublisherSilent
        expr: max by (job) (streamjury_sponsor_unhealthy_streams{problem="no_publisher"}) > 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} streams with subscribers have lost their publisher."
      - alert: SponsorStreamsWithoutRelay
        expr: max by (job) (streamjury_sponsor_unhealthy_streams{problem="no_relay"}) > 0
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} streams have no relay that the ledger hears from."
      - alert: SponsorStreamsUnavailable
        expr: >-
          sum by (job) (increase(streamjury_sponsor_samples_total{outcome="unavailable"}[30m]))
          / sum by (job) (increase(streamjury_sponsor_samples_total[30m])) > 0.05
          and sum by (job) (increase(streamjury_sponsor_samples_total{outcome="unavailable"}[30m])) >= 5
        labels: {severity: warning}
        annotations:
          summary: "{{ $value | humanizePercentage }} of the sentinels' samples got no service."
      - alert: SponsorMessagesLost
        expr: >-
          sum by (job) (increase(streamjury_sponsor_sampled_messages_total{outcome="lost"}[30m]))
          / sum by (job) (increase(streamjury_sponsor_sampled_messages_total[30m])) > 0.01
          and sum by (job) (increase(streamjury_sponsor_sampled_messages_total{outcome="lost"}[30m])) >= 10
        labels: {severity: warning}
        annotations:
          summary: "Relays skipped {{ $value | humanizePercentage }} of the sampled messages."
      - alert: SponsorWithoutLedger
        expr: streamjury_sponsor_ledger_connected == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has lost the ledger, so it learns of no route, revocation or problem."
      - alert: IssuerOverloaded
        expr: max_over_time(streamjury_issuer_queue_wait_seconds[1m]) > 5 or increase(streamjury_issuer_overload_refusals_total[2m]) > 0
        for: 3m
        labels: {severity: warning}
        annotations:
          summary: "Joins wait at {{ $labels.instance }}, or are told to return later."
      - alert: IssuerDeniesTokens
        expr: >-
          sum by (job) (increase(streamjury_issuer_denied_tokens_total[5m]))
          / (sum by (job) (increase(streamjury_issuer_denied_tokens_total[5m])) + sum by (job) (increase(streamjury_issuer_tickets_total{outcome=~"issued|best_effort"}[5m]))) > 0.5
          and max by (job) (increase(streamjury_issuer_denied_tokens_total[5m])) >= 20
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The issuers deny {{ $value | humanizePercentage }} of the tokens."
      - alert: IssuerGrantsBestEffort
        expr: >-
          sum by (job) (increase(streamjury_issuer_tickets_total{outcome="best_effort"}[30m]))
          / sum by (job) (increase(streamjury_issuer_tickets_total{outcome=~"issued|best_effort"}[30m])) > 0.05
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value | humanizePercentage }} of the tickets are past the relays' quotas."
      - alert: IssuersLackOneCounter
        expr: sum by (job) (streamjury_issuer_is_counter) != 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} issuers count the audiences, expected 1."
      - alert: SponsorIndexConflict
        expr: streamjury_sponsor_index_conflict == 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "The {{ $labels.setting }} of {{ $labels.instance }} belongs to another daemon."
      - alert: SponsorAddressLost
        expr: streamjury_sponsor_address_reachable == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "The registered address for the {{ $labels.setting }} of {{ $labels.instance }} no longer leads to it."
      - alert: PublisherUnconfirmed
        expr: streamjury_publish_confirmation_delay_seconds > 30
        labels: {severity: critical}
        annotations:
          summary: "No majority of the relays of {{ $labels.stream }} has confirmed a message for {{ $value | humanizeDuration }}."
      - alert: GatewayNotReady
        expr: streamjury_gateway_ready == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "Gateway {{ $labels.instance }} makes no progress. Its /readyz says why."
      - alert: GatewaySubscriptionsFailing
        expr: streamjury_gateway_failed_subscriptions > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Gateway {{ $labels.instance }} cannot subscribe to {{ $value }} streams."

  - name: streamjury-ledger
    rules:
      - alert: LedgerNodeWithoutMajority
        expr: streamjury_ledger_serving == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} cannot reach a majority. Run `streamjury ledger status`."
      - alert: BeaconStalled
        expr: changes(streamjury_ledger_revealed_round[2m]) == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} sees no new beacon round, so no jury is drawn and no vacancy is filled."
      - alert: LedgerMemberLies
        expr: streamjury_ledger_forged_batches_total > 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} rejected a forged entry of member {{ $labels.member }}. Remove that member if most nodes agree."
      - alert: LedgerMembersEquivocate
        expr: streamjury_ledger_equivocation_seen == 1
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} holds signed, different histories of one round. Save them with `streamjury verify --follow` before a restart."
      - alert: LedgerHistoryDamaged
        expr: streamjury_ledger_history_damaged == 1
        for: 30m
        labels: {severity: critical}
        annotations:
          summary: "No peer has supplied a damaged record of {{ $labels.instance }}. Run `streamjury ledger repair`."
      - alert: LedgerDiskFillsUp
        expr: streamjury_ledger_disk_available_bytes < 0.1 * streamjury_ledger_disk_total_bytes or predict_linear(streamjury_ledger_disk_available_bytes[1d], 14 * 86400) < 0
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "The disk of {{ $labels.instance }} is 90% full, or will be full in two weeks. Enlarge it, or set `retention`."
      - alert: LedgerCompactionFails
        expr: streamjury_ledger_compaction_failing == 1
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot compress or move its old history. Check its log and its cold directory."
      - alert: LedgerDiskAltersData
        expr: increase(streamjury_ledger_history_repairs_total[1h]) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has repaired its history. Check its disk."
      - alert: LedgerMembershipFileUnwritable
        expr: streamjury_ledger_membership_file_unwritable == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} could not detect an old data directory. Set `membership_file` to a writable path."
      - alert: LedgerClockWrong
        expr: abs(streamjury_ledger_clock_offset_seconds) > 10
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "The clock of {{ $labels.instance }} is {{ $value | humanizeDuration }} from the ledger's."
      - alert: SettlementLate
        expr: streamjury_ledger_settlement_delay_seconds > 10
        labels: {severity: warning}
        annotations:
          summary: "The last epoch was settled {{ $value | humanizeDuration }} after its end."
      - alert: LedgerDiskSlow
        expr: histogram_quantile(0.99, rate(streamjury_replica_log_sync_seconds_bucket[5m])) > 0.2
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Log syncs on {{ $labels.instance }} take {{ $value | humanizeDuration }} at p99."
      - alert: LedgerRefusesClients
        expr: rate(streamjury_ledger_refusals_total[5m]) > 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} refuses calls because of the limit {{ $labels.limit }}."
      - alert: SharedOutage
        expr: max(streamjury_ledger_shared_outage) == 1
        labels: {severity: warning}
        annotations:
          summary: "Over 15% of stake is absent. Unavailability ejects no relay until that ends."

  - name: streamjury-relay
    rules:
      - alert: RelayUnpaid
        expr: streamjury_relay_absent == 1 or streamjury_relay_ledger_connected == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "The ledger does not hear from {{ $labels.instance }}."
      - alert: RelayAddressWrong
        expr: streamjury_relay_address_confirmed == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "The public address of {{ $labels.instance }} does not lead to it, so it is unpaid. Its log says why."
      - alert: RelayEjected
        expr: streamjury_relay_ejected == 1
        labels: {severity: critical}
        annotations:
          summary: "A jury has ejected {{ $labels.instance }}. Run `streamjury relay show`."
      - alert: RelayLinkLosesPackets
        expr: streamjury_relay_link_loss_ratio > 0.02
        labels: {severity: critical}
        annotations:
          summary: "The link of {{ $labels.instance }} loses {{ $value | humanizePercentage }} of its packets."
      - alert: RelaySkipsMessages
        expr: streamjury_relay_self_loss_ratio > 0.01
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} skips {{ $value | humanizePercentage }} of its messages, which can cost half of its stake."
      - alert: RelayInAutoMaintenance
        expr: streamjury_relay_auto_maintenance == 1
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} has left its streams to protect its stake, and is unpaid. Its log says why."
      - alert: RelayNotActive
        expr: streamjury_relay_active == 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is not active. Run `streamjury relay show`."
      - alert: RelayAccused
        # The screening of a false flag usually lasts half an epoch, which is 5 minutes by default.
        expr: streamjury_relay_open_case_id > 0
        for: 6m
        labels: {severity: warning}
        annotations:
          summary: "Run `streamjury case explain {{ $value | printf \"%.0f\" }}`."
      - alert: RelayStreamsStalled
        expr: streamjury_relay_stalled_streams > 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is not current on {{ $value }} streams."
      - alert: RelayLosesMessages
        expr: increase(streamjury_relay_gaps_total[10m]) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} declared a gap in a stream."
