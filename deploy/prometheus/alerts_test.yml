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
