#!/usr/bin/env bash
# Expects that a GET and a request for last values accept the name that a POST accepts. CONTROL=1 uses the composed name. Needs nft.
PYTHONDONTWRITEBYTECODE=1 PYTHONPATH="$(dirname "$0")" exec python3 - <<'PYTHON'
from cluster import *

def run_check():
    cluster = Cluster()
    url = cluster.create_stream("quotes")
    name, url = "Z\u00fcrich" if IS_CONTROL else "Zu\u0308rich", cluster.create_stream("Z\u00fcrich")
    gateway = cluster.start_publishing_gateway(1, name, "--subscribe", url, "--token-file", "devnet/token").wait_for_ready().wait_for_subscriptions()
    gateway.post_message(urllib.parse.quote(name), "1")
    status = EventStream(gateway.http_port, "/streams/" + urllib.parse.quote(name)).response.status
    _, end = NatsClient(gateway.nats_port).request_last_values("streamjury.latest." + name)
    return status != 200 or "Streamjury-Error" in end, "the GET has status %d, and the last values end with %s" % (status, end)

run_scenario(run_check)
PYTHON
