#!/usr/bin/env bash
# Expects that a subscribing gateway is not ready while no relay is reachable. CONTROL=1 stops no relay. Needs nft.
PYTHONDONTWRITEBYTECODE=1 PYTHONPATH="$(dirname "$0")" exec python3 - <<'PYTHON'
from cluster import *

def run_check():
    cluster = Cluster()
    url = cluster.create_stream("quotes")
    cluster.start_publishing_gateway(1, "quotes").wait_for_ready()
    gateway = cluster.start_subscribing_gateway(2, url).wait_for_ready().wait_for_subscriptions()
    if not IS_CONTROL:
        cluster.block_connections(gateway.group_id, get_relay_ports(*cluster.relays))
    is_unready = wait_until(lambda: send_request(gateway.monitor_port, "GET", "/readyz")[0] == 503, 45)
    return is_unready == IS_CONTROL, "/readyz is %s, with %d failed subscriptions" % (
        send_request(gateway.monitor_port, "GET", "/readyz"), gateway.read_metric("streamjury_gateway_failed_subscriptions"))

run_scenario(run_check)
PYTHON
