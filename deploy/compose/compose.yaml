# One profile for each role; see docs/deployment.md. The genesis file and the keys are in this directory.
name: streamjury

x-daemon: &daemon
  image: ${STREAMJURY_IMAGE:-localhost/streamjury:latest}
  restart: unless-stopped
  read_only: true
  cap_drop: [ALL]
  security_opt: [no-new-privileges:true]
  ulimits:
    nofile: 65536

x-environment: &environment
  STREAMJURY_GENESIS: /etc/streamjury/genesis.json
  STREAMJURY_LOG_FORMAT: json
  STREAMJURY_MONITOR_ADDRESS: 0.0.0.0:9400

x-genesis: &genesis
  source: genesis
  target: /etc/streamjury/genesis.json

services:
  ledger:
    <<: *daemon
    profiles: [ledger]
    command: [ledger, run]
    environment:
      <<: *environment
      STREAMJURY_NODE_KEY: /run/secrets/ledger.key
      STREAMJURY_DATA_DIRECTORY: /var/lib/streamjury/ledger/data
      STREAMJURY_MEMBERSHIP_FILE: /var/lib/streamjury/ledger-membership/membership
      STREAMJURY_API_LISTEN_ADDRESS: 0.0.0.0:7100
      STREAMJURY_PEER_LISTEN_ADDRESS: 0.0.0.0:7101
    ports: ["7100:7100", "7101:7101"]
    configs: [*genesis]
    secrets: [ledger.key]
    volumes:
      - ledger:/var/lib/streamjury/ledger
      - ledger-membership:/var/lib/streamjury/ledger-membership

  sponsor:
    <<: *daemon
    profiles: [sponsor]
    command: [sponsor, run]
    environment:
      <<: *environment
      STREAMJURY_SERVICE_KEY: /run/secrets/service.key
      STREAMJURY_TOKEN_SECRET: /run/secrets/token.secret
      STREAMJURY_DATA_DIRECTORY: /var/lib/streamjury/sponsor/data
      STREAMJURY_ISSUER_LISTEN_ADDRESS: 0.0.0.0:7300
      STREAMJURY_SENTINEL_LISTEN_ADDRESS: 0.0.0.0:7301
    ports: ["7300:7300", "7300:7300/udp", "7301:7301"]
    configs: [*genesis]
    secrets: [service.key, token.secret]
    volumes: [sponsor:/var/lib/streamjury/sponsor]

  relay:
    <<: *daemon
    profiles: [relay]
    command: [relay, run]
    environment:
      <<: *environment
      STREAMJURY_NODE_KEY: /run/secrets/relay.key
      STREAMJURY_DATA_DIRECTORY: /var/lib/streamjury/relay/data
      STREAMJURY_LISTEN_ADDRESS: 0.0.0.0:7200
    ports: ["7200:7200"]
    configs: [*genesis]
    secrets: [relay.key]
    volumes: [relay:/var/lib/streamjury/relay]

  prometheus:
    profiles: [monitoring]
    image: prom/prometheus:v2.42.0
    restart: unless-stopped
    ports: ["127.0.0.1:9090:9090"]
    volumes:
      - ./prometheus.yml:/etc/prometheus/prometheus.yml:ro
      - ../prometheus/alerts.yml:/etc/prometheus/alerts.yml:ro
      - prometheus:/prometheus

  grafana:
    profiles: [monitoring]
    image: grafana/grafana:11.6.0
    restart: unless-stopped
    ports: ["127.0.0.1:3000:3000"]
    volumes:
      - ./grafana-datasource.yml:/etc/grafana/provisioning/datasources/prometheus.yml:ro
      - ./grafana-provider.yml:/etc/grafana/provisioning/dashboards/streamjury.yml:ro
      - ../grafana:/etc/grafana/dashboards:ro
      - grafana:/var/lib/grafana

configs:
  genesis: {file: genesis.json}

secrets:
  ledger.key: {file: ledger.key}
  service.key: {file: service.key}
  token.secret: {file: token.secret}
  relay.key: {file: relay.key}

volumes:
  ledger:
  ledger-membership:
  sponsor:
  relay:
  prometheus:
  grafana:
