#!/bin/bash
# Expects that a relay whose firewall discards every packet to its port is suspended within 3.7 epochs, with epochs of 20 s and without a sentinel.
# CONTROL=1 resets the connections instead. Needs nft.
PYTHONDONTWRITEBYTECODE=1 PYTHONPATH="$(dirname "$0")" exec python3 - <<'PYTHON'
from court_network import *

EPOCH_S, RELAY_COUNT, RELAY_ID, EPOCH_COUNT, FULL_PAY_PER_EPOCH = 20, 8, 1, 3, 20000

def run(network: Network) -> tuple[bool, str]:
    network.build_tool()
    network.start_network(EPOCH_S, RELAY_COUNT, has_sentinel=False)
    network.create_stream("scores", RELAY_COUNT, pay_per_epoch=RELAY_COUNT * FULL_PAY_PER_EPOCH)
    network.start_process("publisher", "publish", "-key", "scores.key", "-rate", 50, "-size", 4, *["scores"] * 20, binary=network.tool)
    network.start_subscribers("scores", 320, sends_reports=True)
    launched_at, status = network.launch_network(), "active"
    sleep_until(launched_at + EPOCH_S / 2)
    network.block_relay_port(RELAY_ID, "reject with tcp reset" if IS_CONTROL else "drop")
    while time.time() < launched_at + (EPOCH_COUNT + 1.2) * EPOCH_S and status == "active":
        time.sleep(0.5)
        status = network.get_relay(RELAY_ID)["status"]
    print(network.run_command("case", "list"), network.run_command("case", "list", "--closed"), sep="\n")
    print("audit warning:", network.query_json("status").get("audit_warning"))
    rows = network.get_earnings(RELAY_ID).values()
    kept_pay = sum(row["pay"] - row["withheld"] - row["downtime_deduction"] - row["forfeited"] for row in rows)
    return status == "active", f"after {time.time() - launched_at:.0f} s relay {RELAY_ID} is {status}, and kept {kept_pay} of a full pay of {len(rows) * FULL_PAY_PER_EPOCH}"

run_scenario(run)
PYTHON
