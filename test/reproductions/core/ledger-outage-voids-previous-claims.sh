#!/bin/bash
# Expects that the receipts of billed accounts burn a dropper's pay although the ledger is down when their claims are due.
# Relay 1 serves auditors, and omits half of its subscribers' batches. The ledger stops 3 s into epoch 3, and starts again
# 2 epochs later. CONTROL=1 starts it again after 1 epoch.
PYTHONDONTWRITEBYTECODE=1 PYTHONPATH="$(dirname "$0")" exec python3 - <<'PYTHON'
from court_network import *

EPOCH_S = 20

def run(network: Network) -> tuple[bool, str]:
    network.build_tool()
    network.start_network(EPOCH_S, relay_count=5, has_sentinel=False)
    network.kill_daemons("relay1")
    network.start_process("relay1", "drop", "-key", "relay1.key", "-address", network.get_address("relay1", 7200), "-serve-auditors", binary=network.tool)
    network.create_stream("scores", relay_count=5, pay_per_epoch=100000)
    network.start_publisher("scores", messages_per_s=10)
    launched_at = network.launch_network()
    network.start_subscribers("scores", 200, withholding_limit=100000)
    network.daemons["relay1"].send_signal(signal.SIGUSR1)

    sleep_until(launched_at + 2 * EPOCH_S + 3)
    network.kill_daemons(*LEDGER_NODES)
    time.sleep(EPOCH_S if IS_CONTROL else 2 * EPOCH_S)
    network.start_daemons(*LEDGER_NODES)
    sleep_until(launched_at + 6 * EPOCH_S)
    print(network.run_command("relay", "earnings", "--owner-key", "owner.key", "--relay-id", 1))
    with open(network.get_path("sponsor1.log")) as log:
        print(*[line for line in log if "withhold no pay" in line], sep="", end="")
    earnings = network.get_earnings(1)
    if not any(row["withheld"] for row in earnings.values()) or any(row["forfeited"] for row in earnings.values()):
        raise SetupError("no epoch has withheld pay, or relay 1 was ejected")
    return earnings[2]["withheld"] == 0, f"{earnings[2]['withheld']} of the dropper's pay of {earnings[2]['pay']} for epoch 2 was withheld"

run_scenario(run)
PYTHON
