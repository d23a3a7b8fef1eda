# promtool test rules alerts_test.yml
rule_files: [alerts.yml]
evaluation_interval: 15s
tests:
  - name: an ejection alerts at once
    interval: 15s
    input_series:
      - {series: 'streamjury_relay_ejected{instance="relay"}', values: 0 0 1}
    alert_rule_test:
      - {alertname: RelayEjected, eval_time: 15s, exp_alerts: []}
      - alertname: RelayEjected
        eval_time: 30s
        exp_alerts:
          - exp_labels: {instance: relay, severity: critical}
            exp_annotations: {summary: "A jury has ejected relay. Run `streamjury relay show`."}

  - name: a relay's own loss alerts at the first scrape, and one lost ping in a hundred does not
    interval: 15s
    input_series:
      - {series: 'streamjury_relay_link_loss_ratio{instance="lossy"}', values: 0 0.1}
      - {series: 'streamjury_relay_link_loss_ratio{instance="healthy"}', values: 0 0.01}
      - {series: 'streamjury_relay_self_loss_ratio{instance="skipping"}', values: 0 0.035}
      - {series: 'streamjury_relay_self_loss_ratio{instance="healthy"}', values: 0 0}
      - {series: 'streamjury_relay_auto_maintenance{instance="lossy"}', values: 0 1}
      - {series: 'streamjury_relay_auto_maintenance{instance="healthy"}', values: 0 0}
    alert_rule_test:
      - alertname: RelayLinkLosesPackets
        eval_time: 15s
        exp_alerts:
          - exp_labels: {instance: lossy, severity: critical}
            exp_annotations: {summary: "The link of lossy loses 10% of its packets."}
      - alertname: RelaySkipsMessages
        eval_time: 15s
        exp_alerts:
          - exp_labels: {instance: skipping, severity: critical}
            exp_annotations: {summary: "skipping skips 3.5% of its messages, which can cost half of its stake."}
      - alertname: RelayInAutoMaintenance
        eval_time: 15s
        exp_alerts:
          - exp_labels: {instance: lossy, severity: critical}
            exp_annotations: {summary: "lossy has left its streams to protect its stake, and is unpaid. Its log says why."}

  - name: a wrong address alerts, and the first check after a start does not
    interval: 15s
    input_series:
      - {series: 'streamjury_relay_address_confirmed{instance="restarted"}', values: 0 1+0x8}
      - {series: 'streamjury_relay_address_confirmed{instance="mistyped"}', values: 0+0x9}
    alert_rule_test:
      - alertname: RelayAddressWrong
        eval_time: 1m
        exp_alerts:
          - exp_labels: {instance: mistyped, severity: critical}
            exp_annotations: {summary: "The public address of mistyped does not lead to it, so it is unpaid. Its log says why."}

  - name: unconfirmed messages alert, and a short failover does not
    interval: 15s
    input_series:
      - {series: 'streamjury_publish_confirmation_delay_seconds{stream="failover"}', values: 0 0 0 2}
      - {series: 'streamjury_publish_confirmation_delay_seconds{stream="stalled"}', values: 0+15x3}
    alert_rule_test:
      - alertname: PublisherUnconfirmed
        eval_time: 45s
        exp_alerts:
          - exp_labels: {stream: stalled, severity: critical}
            exp_annotations: {summary: "No majority of the relays of stalled has confirmed a message for 45s."}

  - name: a gateway without progress alerts, and a reconnection does not
    interval: 30s
    input_series:
      - {series: 'streamjury_gateway_ready{instance="reconnected"}', values: 1 1 1 0}
      - {series: 'streamjury_gateway_ready{instance="expired"}', values: 0 0 0 0}
    alert_rule_test:
      - alertname: GatewayNotReady
        eval_time: 90s
        exp_alerts:
          - exp_labels: {instance: expired, severity: critical}
            exp_annotations: {summary: "Gateway expired makes no progress. Its /readyz says why."}

  - name: a daemon near its limit of open files alerts
    interval: 1m
    input_series:
      - {series: 'process_open_fds{job="streamjury", instance="relay"}', values: 100 900+0x6}
      - {series: 'process_max_fds{job="streamjury", instance="relay"}', values: 1024+0x7}
    alert_rule_test:
      - {alertname: StreamjuryDescriptorsLow, eval_time: 1m, exp_alerts: []}
      - alertname: StreamjuryDescriptorsLow
        eval_time: 3m
        exp_alerts:
          - exp_labels: {job: streamjury, instance: relay, severity: warning}
            exp_annotations: {summary: "relay uses over 80% of its limit of open files. Raise LimitNOFILE."}

  - name: a short runway alerts once for all daemons, and relative to a budget
    interval: 1m
    input_series:
      - {series: 'streamjury_sponsor_shortest_runway_seconds{job="manual", instance="a"}', values: 18000+0x20}
      - {series: 'streamjury_sponsor_shortest_runway_seconds{job="manual", instance="b"}', values: 18000+0x20}
      - {series: 'streamjury_sponsor_budget_runway_seconds{job="manual"}', values: 0+0x20}
      - {series: 'streamjury_sponsor_shortest_runway_seconds{job="funded"}', values: 25000+0x20}
      - {series: 'streamjury_sponsor_budget_runway_seconds{job="funded"}', values: 0+0x20}
      - {series: 'streamjury_sponsor_shortest_runway_seconds{job="short-budget"}', values: 7000+0x20}
      - {series: 'streamjury_sponsor_budget_runway_seconds{job="short-budget"}', values: 7200+0x20}
      - {series: 'streamjury_sponsor_shortest_runway_seconds{job="used-budget"}', values: 36000+0x20}
      - {series: 'streamjury_sponsor_budget_runway_seconds{job="used-budget"}', values: 86400+0x20}
    alert_rule_test:
      - {alertname: SponsorRunwayLow, eval_time: 14m, exp_alerts: []}
      - alertname: SponsorRunwayLow
        eval_time: 16m
        exp_alerts:
          - exp_labels: {job: manual, severity: warning}
            exp_annotations: {summary: "A stream's deposit lasts for 5h 0m 0s."}
          - exp_labels: {job: used-budget, severity: warning}
            exp_annotations: {summary: "A stream's deposit lasts for 10h 0m 0s."}

  - name: problems of streams alert, and a new stream that the next settlement funds and assigns does not
    interval: 1m
    input_series:
      - {series: 'streamjury_sponsor_unhealthy_streams{job="old", problem="unfunded"}', values: 3+0x20}
      - {series: 'streamjury_sponsor_unhealthy_streams{job="new", problem="unfunded"}', values: 1+0x12 0+0x7}
      - {series: 'streamjury_sponsor_unhealthy_streams{job="old", problem="no_publisher"}', values: 0 0 2}
      - {series: 'streamjury_sponsor_unhealthy_streams{job="old", problem="no_relay"}', values: 4+0x20}
      - {series: 'streamjury_sponsor_unhealthy_streams{job="new", problem="no_relay"}', values: 1+0x3 0+0x16}
    alert_rule_test:
      - alertname: SponsorStreamsUnfunded
        eval_time: 16m
        exp_alerts:
          - exp_labels: {job: old, severity: critical}
            exp_annotations: {summary: "3 streams have spent their deposits, so their relays are unpaid."}
      - {alertname: SponsorPublisherSilent, eval_time: 1m, exp_alerts: []}
      - alertname: SponsorPublisherSilent
        eval_time: 2m
        exp_alerts:
          - exp_labels: {job: old, severity: critical}
            exp_annotations: {summary: "2 streams with subscribers have lost their publisher."}
      - alertname: SponsorStreamsWithoutRelay
        eval_time: 6m
        exp_alerts:
          - exp_labels: {job: old, severity: critical}
            exp_annotations: {summary: "4 streams have no relay that the ledger hears from."}

  - name: sampled faults alert, and neither an allowed rate nor a few failures do
    interval: 1m
    input_series:
      - {series: 'streamjury_sponsor_samples_total{job="bad", outcome="available"}', values: 0+9x40}
      - {series: 'streamjury_sponsor_samples_total{job="bad", outcome="unavailable"}', values: 0+1x40}
      - {series: 'streamjury_sponsor_samples_total{job="good", outcome="available"}', values: 0+99x40}
      - {series: 'streamjury_sponsor_samples_total{job="good", outcome="unavailable"}', values: 0+1x40}
      - {series: 'streamjury_sponsor_samples_total{job="small", outcome="available"}', values: 0+0x40}
      - {series: 'streamjury_sponsor_samples_total{job="small", outcome="unavailable"}', values: 0+0x20 2+0x19}
      - {series: 'streamjury_sponsor_sampled_messages_total{job="bad", outcome="delivered"}', values: 0+98x40}
      - {series: 'streamjury_sponsor_sampled_messages_total{job="bad", outcome="lost"}', values: 0+2x40}
      - {series: 'streamjury_sponsor_sampled_messages_total{job="good", outcome="delivered"}', values: 0+199x40}
      - {series: 'streamjury_sponsor_sampled_messages_total{job="good", outcome="lost"}', values: 0+1x40}
      - {series: 'streamjury_sponsor_sampled_messages_total{job="small", outcome="delivered"}', values: 0+1x40}
      - {series: 'streamjury_sponsor_sampled_messages_total{job="small", outcome="lost"}', values: 0+0x20 3+0x19}
    alert_rule_test:
      - alertname: SponsorStreamsUnavailable
        eval_time: 35m
        exp_alerts:
          - exp_labels: {job: bad, severity: warning}
            exp_annotations: {summary: "10% of the sentinels' samples got no service."}
      - alertname: SponsorMessagesLost
        eval_time: 35m
        exp_alerts:
          - exp_labels: {job: bad, severity: warning}
            exp_annotations: {summary: "Relays skipped 2% of the sampled messages."}

  - name: a lasting overload or loss of the ledger alerts, and a short one does not
    interval: 1m
    input_series:
      - {series: 'streamjury_issuer_queue_wait_seconds{instance="queued"}', values: 12+0x9}
      - {series: 'streamjury_issuer_queue_wait_seconds{instance="storm"}', values: 0 0 0 0 15 0+0x4}
      - {series: 'streamjury_issuer_overload_refusals_total{instance="refusing"}', values: 0+50x9}
      - {series: 'streamjury_issuer_overload_refusals_total{instance="storm"}', values: 0 0 0 0 900+0x5}
      - {series: 'streamjury_sponsor_ledger_connected{instance="cut"}', values: 0+0x9}
      - {series: 'streamjury_sponsor_ledger_connected{instance="failover"}', values: 1 1 1 1 0 0 0 1}
    alert_rule_test:
      - alertname: IssuerOverloaded
        eval_time: 6m
        exp_alerts:
          - exp_labels: {instance: queued, severity: warning}
            exp_annotations: {summary: "Joins wait at queued, or are told to return later."}
          - exp_labels: {instance: refusing, severity: warning}
            exp_annotations: {summary: "Joins wait at refusing, or are told to return later."}
      - alertname: SponsorWithoutLedger
        eval_time: 6m
        exp_alerts:
          - exp_labels: {instance: cut, severity: warning}
            exp_annotations: {summary: "cut has lost the ledger, so it learns of no route, revocation or problem."}

  - name: a lost address alerts, and one failed probe does not
    interval: 15s
    input_series:
      - {series: 'streamjury_sponsor_address_reachable{instance="blocked", setting="issuer_index"}', values: 1 0+0x8}
      - {series: 'streamjury_sponsor_address_reachable{instance="busy", setting="issuer_index"}', values: 1+0x5 0 1 1 1}
    alert_rule_test:
      - alertname: SponsorAddressLost
        eval_time: 90s
        exp_alerts:
          - exp_labels: {instance: blocked, setting: issuer_index, severity: critical}
            exp_annotations: {summary: "The registered address for the issuer_index of blocked no longer leads to it."}

  - name: denied tokens, best-effort tickets and two counters alert
    interval: 1m
    input_series:
      - {series: 'streamjury_issuer_denied_tokens_total{job="bad"}', values: 0+80x40}
      - {series: 'streamjury_issuer_tickets_total{job="bad", outcome="refused"}', values: 0+80x40}
      - {series: 'streamjury_issuer_tickets_total{job="bad", outcome="issued"}', values: 0+15x40}
      - {series: 'streamjury_issuer_tickets_total{job="bad", outcome="best_effort"}', values: 0+5x40}
      - {series: 'streamjury_issuer_tickets_total{job="bad", outcome="audit"}', values: 0+500x40}
      - {series: 'streamjury_issuer_denied_tokens_total{job="good"}', values: 0+10x40}
      - {series: 'streamjury_issuer_tickets_total{job="good", outcome="refused"}', values: 0+10x40}
      - {series: 'streamjury_issuer_tickets_total{job="good", outcome="issued"}', values: 0+99x40}
      - {series: 'streamjury_issuer_tickets_total{job="good", outcome="best_effort"}', values: 0+1x40}
      - {series: 'streamjury_issuer_denied_tokens_total{job="one lapsed customer"}', values: 0+0.2x40}
      - {series: 'streamjury_issuer_tickets_total{job="one lapsed customer", outcome="refused"}', values: 0+2640x40}
      - {series: 'streamjury_issuer_tickets_total{job="one lapsed customer", outcome="issued"}', values: 0+0x40}
      - {series: 'streamjury_issuer_is_counter{job="bad", instance="a"}', values: 1+0x40}
      - {series: 'streamjury_issuer_is_counter{job="bad", instance="b"}', values: 1+0x40}
      - {series: 'streamjury_issuer_is_counter{job="good", instance="a"}', values: 1+0x40}
      - {series: 'streamjury_issuer_is_counter{job="good", instance="b"}', values: 0+0x32 1+0x7}
    alert_rule_test:
      - alertname: IssuerDeniesTokens
        eval_time: 35m
        exp_alerts:
          - exp_labels: {job: bad, severity: warning}
            exp_annotations: {summary: "The issuers deny 80% of the tokens."}
      - alertname: IssuerGrantsBestEffort
        eval_time: 35m
        exp_alerts:
          - exp_labels: {job: bad, severity: warning}
            exp_annotations: {summary: "25% of the tickets are past the relays' quotas."}
      - alertname: IssuersLackOneCounter
        eval_time: 35m
        exp_alerts:
          - exp_labels: {job: bad, severity: warning}
            exp_annotations: {summary: "2 issuers count the audiences, expected 1."}
