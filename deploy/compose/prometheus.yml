global:
  scrape_interval: 15s
  evaluation_interval: 15s
rule_files: [alerts.yml]
scrape_configs:
  - job_name: streamjury
    static_configs:
      # Delete the roles that this host does not run, or StreamjuryDaemonDown fires for them.
      - targets: ["ledger:9400", "sponsor:9400", "relay:9400"]
