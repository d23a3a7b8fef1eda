#!/usr/bin/env bash
# Expects that a route which is added at a restart is published. CONTROL=1 has both routes from the first start. Needs nft.
PYTHONDONTWRITEBYTECODE=1 PYTHONPATH="$(dirname "$0")" exec python3 - <<'PYTHON'
from cluster import *

def run_check():
    cluster = Cluster()
    url = cluster.create_stream("quotes")
    start_gateway = lambda *flags: cluster.start_publishing_gateway(
        1, "quotes", "--subscribe", url, "--token-file", "devnet/token", "--jetstream-source", "source", "--nats-route", "eq.>=quotes", *flags).wait_for_ready().wait_for_subscriptions()
    added = ["--nats-route", "fx.>=quotes"]
    start_gateway(*added * IS_CONTROL).stop()
    gateway = start_gateway(*added)
    wait_until(lambda: send_request(gateway.monitor_port, "GET", "/readyz")[0] == 200, 30, "/readyz")
    client = NatsClient(gateway.nats_port)
    messages, errors = client.subscribe("streamjury.out.>"), client.subscribe("streamjury.errors")
    client.publish_message("fx.EUR", b"fx")
    client.publish_message("eq.AAPL", b"eq")
    wait_until(lambda: b"eq" in [message.payload for message in messages], 30, "the message of the first route")
    payloads = [message.payload for message in messages]
    return b"fx" not in payloads, "received %s, with %d errors" % (payloads, len(errors))

run_scenario(run_check)
PYTHON
