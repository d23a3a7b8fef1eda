#!/usr/bin/env bash
# Expects that a client cannot have the server answer to an output subject. CONTROL=1 uses another reply subject. Needs nft.
PYTHONDONTWRITEBYTECODE=1 PYTHONPATH="$(dirname "$0")" exec python3 - <<'PYTHON'
from cluster import *

def run_check():
    cluster = Cluster()
    url = cluster.create_stream("quotes")
    gateway = cluster.start_subscribing_gateway(2, url).wait_for_ready().wait_for_subscriptions()
    messages = NatsClient(gateway.nats_port).subscribe("streamjury.out.>")
    NatsClient(gateway.nats_port).publish_message("$SYS.REQ.USER.INFO", b"", "reply" if IS_CONTROL else "streamjury.out.quotes._.md.AAPL")
    wait_until(lambda: messages, 3)
    return bool(messages), "unsigned messages: %s" % [(message.subject, message.payload[:40]) for message in messages]

run_scenario(run_check)
PYTHON
