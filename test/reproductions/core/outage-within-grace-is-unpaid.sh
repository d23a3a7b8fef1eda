#!/bin/bash
# Expects that an outage shorter than the grace is paid. T is 120 s, so the grace is 9 s.
# Each of 24 relays is paused once for 8.5 s, at different times in the first epoch. CONTROL=1 pauses them for 5 s.
PYTHONDONTWRITEBYTECODE=1 PYTHONPATH="$(dirname "$0")" exec python3 - <<'PYTHON'
from court_network import *

RELAY_IDS = range(1, 25)
PAUSE_S = 5 if IS_CONTROL else 8.5

def run(network: Network) -> tuple[bool, str]:
    network.start_network(epoch_s=120, relay_count=len(RELAY_IDS))
    network.create_stream("scores", relay_count=len(RELAY_IDS), pay_per_epoch=120000 * len(RELAY_IDS))
    network.launch_network()
    for relay_id in RELAY_IDS:
        relay = network.daemons[f"relay{relay_id}"]
        relay.send_signal(signal.SIGSTOP)
        threading.Timer(PAUSE_S, relay.send_signal, [signal.SIGCONT]).start()
        time.sleep(4.3)
    wait_until(lambda: network.query_json("status")["epoch"] == 2, 60, "the first settlement")
    unpaid_ms = [duration_ms for relay_id in RELAY_IDS if (duration_ms := network.get_earnings(relay_id)[1]["unpaid_ms"])]
    return bool(unpaid_ms), f"{len(unpaid_ms)} of {len(RELAY_IDS)} pauses of {PAUSE_S} s were unpaid, with unpaid_ms {unpaid_ms}"

run_scenario(run)
PYTHON
