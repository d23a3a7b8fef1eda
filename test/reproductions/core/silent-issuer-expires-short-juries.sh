#!/bin/bash
# Expects that a dropper is ejected while its stream's home issuer is frozen, and the sponsor's other issuer answers.
# CONTROL=1 kills the home issuer, so that its port refuses connections.
PYTHONDONTWRITEBYTECODE=1 PYTHONPATH="$(dirname "$0")" exec python3 - <<'PYTHON'
from court_network import *
from redundant_sponsor import check_ejection, start_redundant_network

def run(network: Network) -> tuple[bool, str]:
    start_redundant_network(network)
    network.daemons["sponsor2"].send_signal(signal.SIGKILL if IS_CONTROL else signal.SIGSTOP)
    return check_ejection(network)

run_scenario(run)
PYTHON
