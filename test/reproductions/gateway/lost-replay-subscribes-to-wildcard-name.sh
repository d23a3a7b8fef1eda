#!/usr/bin/env bash
# Expects that a wildcard's gateway reports no closed stream when it loses its replay store soon after a ledger outage. CONTROL=1 leaves the outage out.
PYTHONDONTWRITEBYTECODE=1 PYTHONPATH="$(dirname "$0")" exec python3 - <<'PYTHON'
from cluster import *

def run_check() -> tuple[bool, str]:
    cluster = Cluster()
    cluster.create_stream("s/a")
    url = cluster.run_command("stream", "url", "s/*")
    start_reader = lambda: cluster.start_subscribing_gateway(2, url, "--jetstream-retention", "1h").wait_for_ready().wait_for_subscriptions()
    reader = start_reader()
    if not IS_CONTROL:
        for node in cluster.ledger_nodes.values():
            node.stop(signal.SIGKILL)
        wait_until(lambda: "no issuer has contact" in reader.read_log(), 60, "the stale listing")
        for node_id in list(cluster.ledger_nodes):
            cluster.start_ledger_node(node_id)
    time.sleep(8)
    reader.stop()
    shutil.rmtree(os.path.join(reader.data_directory, "gateway", "nats"))
    reader = start_reader()
    time.sleep(5)
    closures = [message.payload for message in NatsClient(reader.nats_port).read_stored_messages("streamjury") if b"unknown stream" in message.payload]
    return bool(closures), "no stream was closed, and the replay has the errors %s" % closures

run_scenario(run_check)
PYTHON
