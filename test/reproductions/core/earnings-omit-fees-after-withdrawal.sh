#!/bin/bash
# Expects that `relay earnings` lists the seat fees that `account movements` shows (docs/books.md).
# A jury acquits relay 1 while the treasury is empty. Two of its jurors leave and withdraw, and dismissed flags then fill the treasury.
# CONTROL=1 leaves the withdrawal out.
PYTHONDONTWRITEBYTECODE=1 PYTHONPATH="$(dirname "$0")" exec python3 - <<'PYTHON'
from court_network import *

RELAY_IDS = range(1, 13)

def run(network: Network) -> tuple[bool, str]:
    network.build_tool()
    network.start_network(epoch_s=12, relay_count=len(RELAY_IDS), has_sentinel=False)
    network.create_stream("scores", relay_count=len(RELAY_IDS), pay_per_epoch=240000)
    network.start_publisher("scores", messages_per_s=40)
    network.start_subscribers("scores", 500)
    network.launch_network()
    wait_until(lambda: (network.query_json("status")["deliveries_per_epoch"] or 0) >= 150000, 60, "the traffic that pays for panels")
    network.kill_daemons("relay1")
    case_id = wait_until(lambda: [case["id"] for case in network.list_cases(1) if case["status"] == "voting"], 30, "a jury on relay 1")[0]
    network.start_daemons("relay1")
    wait_until(lambda: network.query_json("case", "show", case_id)["verdict"], 30, "the verdict")
    seats = network.query_json("case", "explain", case_id)["seats"]
    leaving_ids = sorted({seat["relay_id"] for seat in seats if seat["finding"] == "innocent"} - {1})[:2]
    staying_ids = [relay_id for relay_id in RELAY_IDS[1:] if relay_id not in leaving_ids]
    for relay_id in leaving_ids:
        network.run_owner_command(relay_id, "leave")
    for relay_id in [] if IS_CONTROL else leaving_ids:
        wait_until(lambda: 0 < (network.get_relay(relay_id)["withdrawable_epoch"] or 0) <= network.query_json("status")["epoch"], 150, "the end of unbonding")
        network.run_owner_command(relay_id, "withdraw")
    for flagger_id, accused_id in [staying_ids[:2], staying_ids[2:4]]:
        case_id = network.run_command("flag", "-key", f"relay{flagger_id}.key", "-accused", accused_id, binary=network.tool)
        wait_until(lambda: network.query_json("case", "show", case_id)["verdict"], 60, f"the verdict of case {case_id}")
    period = ["--to-epoch", network.query_json("epoch", "wait")["settled_epoch"]]
    movements = [row for row in network.query_json("account", "movements", network.keys["owner"], *period) if row["item"] == "seat_fee"]
    paid_fees = sum(row["amount"] for row in movements)
    listed_fees = sum(row["seat_fees"] for row in network.query_json("relay", "earnings", "--owner", network.keys["owner"], *period))
    return paid_fees != listed_fees, f"the owner received {paid_fees} in seat fees, and `relay earnings` lists {listed_fees}"

run_scenario(run)
PYTHON
