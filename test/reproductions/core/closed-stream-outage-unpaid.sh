#!/bin/bash
# Expects that relays are paid for their service during a ledger outage when the sponsor closes the stream just after it.
# CONTROL=1 closes the streams 12 s later.
PYTHONDONTWRITEBYTECODE=1 PYTHONPATH="$(dirname "$0")" exec python3 - <<'PYTHON'
from outage_pay import *

def run(network: Network) -> tuple[bool, str]:
    served_ms, charges = run_outage(network, lambda name: network.run_command("stream", "close", name, "--sponsor-key", "sponsor.key"))
    return min(charges.values()) < served_ms - OUTAGE_S * 1000 / 2, f"each stream was served for {served_ms} ms, and the paid times are {charges}"

run_scenario(run)
PYTHON
