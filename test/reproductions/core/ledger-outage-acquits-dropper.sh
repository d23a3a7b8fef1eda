#!/bin/bash
# Expects that a ledger outage acquits nobody, and consumes none of a panel's period.
# A stream peer flags relay 1, which omits half of its batches from 7 s after the draw of a 20 s screening.
# All ledger nodes are killed at that time, and start again 15 s later. CONTROL=1 leaves the ledger running.
PYTHONDONTWRITEBYTECODE=1 PYTHONPATH="$(dirname "$0")" exec python3 - <<'PYTHON'
from court_network import *

EPOCH_S = 40

def run(network: Network) -> tuple[bool, str]:
    network.build_tool()
    network.start_network(EPOCH_S, relay_count=12, has_sentinel=False)
    network.kill_daemons("relay1")
    network.start_process("relay1", "drop", "-key", "relay1.key", "-address", network.get_address("relay1", 7200), binary=network.tool)
    network.create_stream("scores", relay_count=12, pay_per_epoch=360000)
    network.start_publisher("scores", messages_per_s=20)
    network.start_subscribers("scores", 500)
    network.launch_network()
    wait_until(lambda: (network.query_json("status")["deliveries_per_epoch"] or 0) >= 200000, 90, "the traffic that pays for a screening")

    case_id = int(network.run_command("flag", "-key", "relay2.key", "-accused", 1, binary=network.tool))
    time.sleep(7)
    network.daemons["relay1"].send_signal(signal.SIGUSR1)
    if not IS_CONTROL:
        network.kill_daemons(*LEDGER_NODES)
        time.sleep(15)
        network.start_daemons(*LEDGER_NODES)
        network.wait_until_ready(*LEDGER_NODES)

    def get_decided_case() -> dict[str, Any] | None:
        case = network.query_json("case", "explain", case_id)
        return case if case["verdict"] or any(panel["kind"] != "screening" for panel in case["panels"]) else None

    verdict = wait_until(get_decided_case, 2 * EPOCH_S, "the end of the screening")["verdict"]
    print(network.run_command("case", "explain", case_id))
    return verdict == "dismissed", f"the verdict is {verdict}, and the flagger has {network.get_relay(2)['stake']} of its stake of 100000"

run_scenario(run)
PYTHON
