#!/bin/bash
# Expects that `status` counts the subscribers that a running issuer reports while the home issuer of their stream is down.
# CONTROL=1 kills the other issuer instead.
PYTHONDONTWRITEBYTECODE=1 PYTHONPATH="$(dirname "$0")" exec python3 - <<'PYTHON'
from court_network import *
from several_issuers import *

EPOCH_S = 20

def run(network: Network) -> tuple[bool, str]:
    start_issuer_network(network, EPOCH_S, issuer_count=2)
    network.kill_daemons("sponsor1" if IS_CONTROL else "sponsor2")
    launch_time = network.launch_network()
    network.start_subscribers("scores", count=100, withholding_limit=5000)
    sleep_until(launch_time + 2.2 * EPOCH_S)
    status, stream = network.query_json("status"), network.query_json("stream", "show", "scores", "--sponsor-key", "sponsor.key")
    return status["subscriber_count"] < 90, (f"status counts {status['subscriber_count']} of 100 subscribers, the stream's health is {stream['health']}, "
                                             f"and epoch 2 was settled with {network.query_json('epoch', 'list')[1]['deliveries']} deliveries")

run_scenario(run)
PYTHON
