#!/bin/bash
# Expects that the standby sentinel or the peers eject a dropper while the first sentinel's audit_proxy refuses connections.
# CONTROL=1 leaves audit_proxy out.
PYTHONDONTWRITEBYTECODE=1 PYTHONPATH="$(dirname "$0")" exec python3 - <<'PYTHON'
from court_network import *
from redundant_sponsor import check_ejection, start_redundant_network

def run(network: Network) -> tuple[bool, str]:
    start_redundant_network(network, first_daemon_flags=[] if IS_CONTROL else ["--audit-proxy", "socks5://127.0.0.1:1080"])
    return check_ejection(network)

run_scenario(run)
PYTHON
