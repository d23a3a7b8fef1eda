#!/bin/bash
# Expects that a partition costs a relay at most its pay for that time. Relay 1 keeps its path to the ledger while its port is blocked.
# The block ends once 14 seats have voted, while the jury waits for a paused juror. CONTROL=1 kills and restarts relay 1 instead. Needs nft.
PYTHONDONTWRITEBYTECODE=1 PYTHONPATH="$(dirname "$0")" exec python3 - <<'PYTHON'
from collections import Counter

from court_network import *

EPOCH_S = 30
RELAY_COUNT = 16

def run(network: Network) -> tuple[bool, str]:
    network.start_network(EPOCH_S, RELAY_COUNT)
    network.create_stream("quotes", RELAY_COUNT, pay_per_epoch=RELAY_COUNT * EPOCH_S * 1000)
    network.build_tool()
    network.start_publisher("quotes", messages_per_s=100)
    network.start_subscribers("quotes", 48)
    network.launch_network()
    time.sleep(5)
    if IS_CONTROL:
        network.kill_daemons("relay1")
    else:
        network.block_relay_port(1)
    case_id = wait_until(lambda: [case["id"] for case in network.list_cases(1) if case["status"] == "voting"], 90, "a jury")[0]
    seat_counts = Counter(seat["relay_id"] for seat in network.query_json("case", "explain", case_id)["seats"] if seat["relay_id"] != 1)
    network.daemons[f"relay{min(seat_counts, key=seat_counts.get)}"].send_signal(signal.SIGSTOP)
    wait_until(lambda: network.query_json("case", "explain", case_id)["panels"][-1]["unavailable"] >= 14, 60, "the votes of 14 seats")
    if IS_CONTROL:
        network.start_daemons("relay1")
    else:
        network.unblock_relay_port()
    healed_at_s = time.time()
    verdict = wait_until(lambda: network.query_json("case", "show", case_id)["verdict"], 60, "the verdict")
    closed_at_s = time.time()
    if closed_at_s - healed_at_s < 3:
        raise SetupError(f"the verdict followed the return by only {closed_at_s - healed_at_s:.1f} s")
    status = network.get_relay(1)["status"]
    wait_until(lambda: network.get_relay(1)["status"] == "active", 120, "the end of the suspension")
    return status == "suspended", (f"{closed_at_s - healed_at_s:.1f} s after its return, the verdict '{verdict}' left relay 1 {status}; "
                                   f"it was active {time.time() - closed_at_s:.1f} s later")

run_scenario(run)
PYTHON
