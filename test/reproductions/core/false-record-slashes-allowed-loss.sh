#!/bin/bash
# Expects that a sponsor's false record takes no stake from a relay that keeps within its allowed loss of 1%.
# Ten of 12 relays lose 0.9% of their batches at random, and the service key accuses them in turn, until one is slashed.
# CONTROL=1 makes them lose nothing.
PYTHONDONTWRITEBYTECODE=1 PYTHONPATH="$(dirname "$0")" exec python3 - <<'PYTHON'
from court_network import *

LOSSY_RELAY_IDS = range(1, 11)

def run(network: Network) -> tuple[bool, str]:
    network.build_tool()
    network.start_network(epoch_s=60, relay_count=12, has_sentinel=False)
    for name in (f"relay{relay_id}" for relay_id in LOSSY_RELAY_IDS):
        network.kill_daemons(name)
        network.start_process(name, "drop", "-key", f"{name}.key", "-address", network.get_address(name, 7200),
                              "-percent", 0 if IS_CONTROL else 0.9, binary=network.tool)
    network.create_stream("scores", relay_count=12, pay_per_epoch=1200000)
    network.start_publisher("scores", messages_per_s=100)
    network.start_subscribers("scores", 200)
    network.launch_network()
    for relay_id in LOSSY_RELAY_IDS:
        network.daemons[f"relay{relay_id}"].send_signal(signal.SIGUSR1)
    wait_until(lambda: (network.query_json("status")["deliveries_per_epoch"] or 0) >= 700000, 120, "the traffic that pays for the juries")

    slashed_amounts = []
    for relay_id in LOSSY_RELAY_IDS:
        case_id = network.run_command("record", "-key", "service.key", "-accused", relay_id, binary=network.tool)
        wait_until(lambda: network.query_json("case", "show", case_id)["verdict"], 60, f"the verdict of case {case_id}")
        case = network.query_json("case", "explain", case_id)
        print(f"relay {relay_id}: {case['verdict']}, {case['panels'][-1]['observed_loss']} seats observed loss in {case['juror_sample_count']} samples")
        slashed_amounts.append(case["slashed_amount"])
        if case["slashed_amount"]:
            break
        time.sleep(10)  # The bucket refills.
    return any(slashed_amounts), f"the records took {slashed_amounts} from stakes of 100000"

run_scenario(run)
PYTHON
