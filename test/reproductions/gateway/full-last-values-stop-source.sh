#!/usr/bin/env bash
# Expects that a source continues after a value that no longer fits into the last values. CONTROL=1 keeps the value's size. Needs nft.
PYTHONDONTWRITEBYTECODE=1 PYTHONPATH="$(dirname "$0")" exec python3 - <<'PYTHON'
from cluster import *

def run_check():
    cluster = Cluster()
    url = cluster.create_stream("quotes")
    other_url, server_url = cluster.create_stream("other"), cluster.start_nats_server()
    client = NatsClient(NATS_SERVER_PORT)
    client.call_jetstream("STREAM.CREATE.source", {"name": "source", "subjects": ["md.>", "other"]})
    errors = client.subscribe("streamjury.errors")
    start_vendor = lambda: cluster.start_publishing_gateway(1, "*", "--nats-url", server_url, "--nats-route", "md.>=quotes", "--nats-route", "other=other",
                                                            "--retain", "md.>", "--jetstream-source", "source")
    vendor = start_vendor().wait_for_ready()
    reader = EventStream(cluster.start_subscribing_gateway(2, other_url).wait_for_ready().http_port, "/streams/other?after=0")
    client.request_json("md.small", b"1")
    for index in range(70):
        client.request_json("md.%d" % index, b"x" * 16000)
    wait_until(lambda: errors, 30, "a full table of last values")
    client.request_json("md.small", b"2" if IS_CONTROL else b"2" * 16300)
    exit_count = 0
    while exit_count < 5 and vendor.wait_for_exit(3) is not None:
        exit_count, vendor = exit_count + 1, start_vendor()
    client.request_json("other", b"later")
    has_arrived = wait_until(lambda: "later" in reader.list_payloads(), 10)
    return exit_count > 0 or not has_arrived, "%d exits of the gateway; the other stream's message has arrived: %s" % (exit_count, has_arrived)

run_scenario(run_check)
PYTHON
