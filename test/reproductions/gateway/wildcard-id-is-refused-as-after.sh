#!/usr/bin/env bash
# Expects that the ID of a wildcard's event resumes as the parameter after. CONTROL=1 passes it as Last-Event-ID. Needs nft.
PYTHONDONTWRITEBYTECODE=1 PYTHONPATH="$(dirname "$0")" exec python3 - <<'PYTHON'
from cluster import *

def run_check():
    cluster = Cluster()
    url = cluster.create_stream("quotes")
    gateway = cluster.start_subscribing_gateway(2, url).wait_for_ready()
    event_id = EventStream(gateway.http_port, "/streams/q*?since=1m").wait_for_event("started").last_event_id
    resumed = EventStream(gateway.http_port, "/streams/q*", event_id) if IS_CONTROL else EventStream(gateway.http_port, "/streams/q*?after=" + event_id)
    return resumed.response.status != 200, "status %d for the ID %s" % (resumed.response.status, event_id)

run_scenario(run_check)
PYTHON
