#!/bin/bash
# Expects that one outage of under 1.25 T + 5 s and one restart of under T/20 + 5 s eject nobody. T is 20 s.
# A relay is down for about 17 s. The ledger stops just before it returns, and starts again 34 s later, while the relay
# restarts for 5 s. CONTROL=1 leaves the ledger running.
PYTHONDONTWRITEBYTECODE=1 PYTHONPATH="$(dirname "$0")" exec python3 - <<'PYTHON'
from court_network import *

def run(network: Network) -> tuple[bool, str]:
    network.start_network(epoch_s=20, relay_count=12)
    network.create_stream("scores", relay_count=12, pay_per_epoch=240000)
    network.start_publisher("scores", messages_per_s=20)
    network.launch_network()

    network.kill_daemons("relay1")
    killed_at = time.time()
    wait_until(lambda: any(case["status"] == "voting" for case in network.list_cases(1)), 18, "a jury on relay 1")
    drawn_at = time.time()
    sleep_until(drawn_at + 3)
    if not IS_CONTROL:
        network.kill_daemons(*LEDGER_NODES)
    sleep_until(drawn_at + 4)
    network.start_daemons("relay1")
    network.wait_until_ready("relay1")
    outage_s = time.time() - killed_at

    sleep_until(drawn_at + 37)
    network.kill_daemons("relay1")
    if not IS_CONTROL:
        network.start_daemons(*LEDGER_NODES)
    sleep_until(drawn_at + 42)
    network.start_daemons("relay1")
    sleep_until(drawn_at + 55)
    print(network.run_command("case", "explain", 1))
    status = network.get_relay(1)["status"]
    return status == "ejected", f"after an outage of {outage_s:.1f} s and a restart of 5 s the relay is {status}"

run_scenario(run)
PYTHON
