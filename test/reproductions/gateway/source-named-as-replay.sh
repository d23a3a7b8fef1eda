#!/usr/bin/env bash
# Expects that a source with the replay stream's name is refused, or works. CONTROL=1 uses another name. Needs nft.
PYTHONDONTWRITEBYTECODE=1 PYTHONPATH="$(dirname "$0")" exec python3 - <<'PYTHON'
from cluster import *

def run_check():
    cluster = Cluster()
    url = cluster.create_stream("quotes")
    name, server_url = "source" if IS_CONTROL else "streamjury", cluster.start_nats_server()
    client = NatsClient(NATS_SERVER_PORT)
    client.call_jetstream("STREAM.CREATE." + name, {"name": name, "subjects": ["md.>"]})
    gateway = cluster.start_publishing_gateway(1, "quotes", "--subscribe", url, "--token-file", "devnet/token", "--nats-url", server_url,
                                               "--jetstream-source", name, "--nats-route", "md.>=quotes", "--jetstream-retention", "1h")
    if gateway.wait_for_exit(5) == 2:
        return False, "refused: " + gateway.read_log().strip()
    messages = client.subscribe("streamjury.out.>")
    client.publish_message("md.AAPL", b"189.50")
    has_arrived = wait_until(lambda: messages, 10)
    return not has_arrived, "%d messages; the source has the subjects %s" % (len(messages), client.call_jetstream("STREAM.INFO." + name)["config"]["subjects"])

run_scenario(run_check)
PYTHON
