#!/usr/bin/env bash
# Expects that a client cannot have JetStream send an old price to an output subject. CONTROL=1 uses another reply subject. Needs nft.
PYTHONDONTWRITEBYTECODE=1 PYTHONPATH="$(dirname "$0")" exec python3 - <<'PYTHON'
from cluster import *

def run_check():
    cluster = Cluster()
    url = cluster.create_stream("quotes")
    vendor = cluster.start_publishing_gateway(1, "quotes").wait_for_ready()
    gateway = cluster.start_subscribing_gateway(2, url, "--jetstream-retention", "1h").wait_for_ready().wait_for_subscriptions()
    messages, client = NatsClient(gateway.nats_port).subscribe("streamjury.out.>"), NatsClient(gateway.nats_port)
    for price in ("189.50", "190.00"):
        vendor.post_message("quotes", price, "subject=md.AAPL")
    wait_until(lambda: len(messages) == 2, 30, "both prices")
    client.call_jetstream("CONSUMER.CREATE.streamjury.copy", {"stream_name": "streamjury", "config": {"name": "copy", "ack_policy": "none"}})
    for subject, payload in [("$JS.API.CONSUMER.MSG.NEXT.streamjury.copy", b"1"), ("$JS.API.INFO", b"")]:
        client.publish_message(subject, payload, "reply" if IS_CONTROL else "streamjury.out.quotes._.md.AAPL")
    time.sleep(3)
    return len(messages) > 2, "received %s" % [message.payload[:30] for message in messages]

run_scenario(run_check)
PYTHON
