#!/bin/bash
# Expects that relays are paid for their service during a ledger outage when the sponsor replaces the publisher key just after it.
# CONTROL=1 replaces the keys 12 s later.
PYTHONDONTWRITEBYTECODE=1 PYTHONPATH="$(dirname "$0")" exec python3 - <<'PYTHON'
from outage_pay import *

def run(network: Network) -> tuple[bool, str]:
    key = network.generate_key("replacement")
    _, charges = run_outage(network, lambda name: network.run_command("stream", "update", name, "--publisher", key, "--sponsor-key", "sponsor.key"))
    served_ms = 2 * EPOCH_S * 1000
    return min(charges.values()) < served_ms - OUTAGE_S * 1000 / 2, f"each stream's relays were present for {served_ms} ms, and the paid times are {charges}"

run_scenario(run)
PYTHON
