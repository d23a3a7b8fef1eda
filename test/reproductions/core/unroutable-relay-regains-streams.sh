#!/bin/bash
# Expects that a relay which no publisher or subscriber can reach keeps under a fifth of its pay in epochs 3 to 8.
# CONTROL=1 gives the other hosts a route on which they are refused. Needs ip and nsenter.
PYTHONDONTWRITEBYTECODE=1 PYTHONPATH="$(dirname "$0")" exec python3 - <<'PYTHON'
from unroutable_network import *

def run(network: Network) -> tuple[bool, str]:
    launched_at, epochs = start_unroutable_network(network, has_route=IS_CONTROL), range(3, 9)
    sleep_until(launched_at + (epochs[-1] + 1.2) * EPOCH_S)
    print(network.run_command("case", "list"), network.run_command("case", "list", "--closed"), sep="\n")
    print(network.run_command("relay", "earnings", "--owner-key", "owner.key", "--relay-id", RELAY_ID))
    print("audit warning:", network.query_json("status").get("audit_warning"))
    kept_pay, full_pay = sum_kept_pay(network, epochs), len(epochs) * FULL_PAY_PER_EPOCH
    return kept_pay > full_pay / 5, f"relay {RELAY_ID} served nobody, and kept {kept_pay} of a full pay of {full_pay}"

run_scenario(run)
PYTHON
