#!/bin/bash
# Expects that a relay that runs and reaches a majority of the ledger throughout has no unpaid time.
# Three times, all five ledger nodes are down for 15 s, and two of them are paused for 14 s once they are ready.
# CONTROL=1 only pauses those two.
PYTHONDONTWRITEBYTECODE=1 PYTHONPATH="$(dirname "$0")" exec python3 - <<'PYTHON'
from court_network import *

LEDGER_NODES.extend(["ledger4", "ledger5"])
RELAY_COUNT = 16

def run(network: Network) -> tuple[bool, str]:
    def signal_daemons(names: list[str], signal_number: int) -> None:
        for name in names:
            network.daemons[name].send_signal(signal_number)

    network.start_network(epoch_s=20, relay_count=RELAY_COUNT, has_sentinel=False)
    network.create_stream("scores", relay_count=RELAY_COUNT, pay_per_epoch=960000)
    network.start_publisher("scores", messages_per_s=5)
    network.launch_network()
    for _ in range(3):
        time.sleep(6)
        if not IS_CONTROL:
            network.kill_daemons(*LEDGER_NODES)
            time.sleep(15)
            network.start_daemons(*LEDGER_NODES)
            network.wait_until_ready(*LEDGER_NODES)
        time.sleep(0.3)
        signal_daemons(LEDGER_NODES[3:], signal.SIGSTOP)
        time.sleep(14)
        signal_daemons(LEDGER_NODES, signal.SIGCONT)
    network.run_command("epoch", "wait")
    unpaid_ms = {relay_id: sum(row["unpaid_ms"] for row in network.get_earnings(relay_id).values()) for relay_id in range(1, RELAY_COUNT + 1)}
    return any(unpaid_ms.values()), f"no relay was down, and the unpaid ms by relay are {unpaid_ms}"

run_scenario(run)
PYTHON
