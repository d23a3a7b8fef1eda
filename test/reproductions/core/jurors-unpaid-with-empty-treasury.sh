#!/bin/bash
# Expects that each seat that votes in time earns 2, unless the case rests on a false flag.
# Relay 1 is down until the ledger draws a jury, which then reaches and acquits it.
# CONTROL=1 first fills the treasury with the deposits of dismissed flags.
PYTHONDONTWRITEBYTECODE=1 PYTHONPATH="$(dirname "$0")" exec python3 - <<'PYTHON'
from court_network import *

RELAY_IDS = range(1, 13)

def run(network: Network) -> tuple[bool, str]:
    def sum_seat_fees() -> int:
        network.run_command("epoch", "wait")
        return sum(row["seat_fees"] for relay_id in RELAY_IDS for row in network.get_earnings(relay_id).values())

    network.build_tool()
    network.start_network(epoch_s=20, relay_count=len(RELAY_IDS), has_sentinel=False)
    network.create_stream("scores", relay_count=len(RELAY_IDS), pay_per_epoch=240000)
    network.start_publisher("scores", messages_per_s=20)
    network.start_subscribers("scores", 500)
    network.launch_network()
    wait_until(lambda: (network.query_json("status")["deliveries_per_epoch"] or 0) >= 150000, 60, "the traffic that pays for panels")
    for flagger_id, accused_id in [(2, 3), (4, 5)] if IS_CONTROL else []:
        case_id = network.run_command("flag", "-key", f"relay{flagger_id}.key", "-accused", accused_id, binary=network.tool)
        wait_until(lambda: network.query_json("case", "show", case_id)["verdict"], 60, f"the verdict of case {case_id}")
    earlier_fees = sum_seat_fees()

    network.kill_daemons("relay1")
    case_id = wait_until(lambda: [case["id"] for case in network.list_cases(1) if case["status"] == "voting"], 30, "a jury on relay 1")[0]
    network.start_daemons("relay1")
    wait_until(lambda: network.query_json("case", "show", case_id)["verdict"] == "acquitted", 30, "the acquittal")
    seat_count = sum(panel["innocent"] for panel in network.query_json("case", "explain", case_id)["panels"])
    fees = sum_seat_fees() - earlier_fees
    return fees < 2 * seat_count, f"{seat_count} seats voted in time, and earned {fees} in all"

run_scenario(run)
PYTHON
