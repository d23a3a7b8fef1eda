#!/bin/bash
# Expects that a dropper is ejected while one of the sponsor's two issuers cannot reach the ledger.
# A node key's first two bytes select the issuer of its budgets. To be repeatable, the script selects keys that divide 8 to 4.
# CONTROL=1 kills that issuer in place of the partition.
PYTHONDONTWRITEBYTECODE=1 PYTHONPATH="$(dirname "$0")" exec python3 - <<'PYTHON'
from court_network import *
from redundant_sponsor import SPONSOR_GROUP_IDS, check_ejection, start_redundant_network

ISSUER_INDEXES = {f"relay{relay_id}": int(relay_id <= 8) for relay_id in range(1, 13)}

def run(network: Network) -> tuple[bool, str]:
    def generate_selected_key(name: str) -> str:
        while (issuer_index := int(Network.generate_key(network, name)[:4], 16) % 2) != ISSUER_INDEXES.get(name, issuer_index):
            os.remove(network.get_path(f"{name}.key"))
        return network.keys[name]

    network.generate_key = generate_selected_key
    start_redundant_network(network)
    if IS_CONTROL:
        network.kill_daemons("sponsor2")
    else:
        rule = f"meta skgid {SPONSOR_GROUP_IDS['sponsor2']} tcp dport 7100 reject with tcp reset"
        subprocess.run(["nft", f"table ip partition {{ chain output {{ type filter hook output priority 0; {rule}; }}; }}"], check=True)
    return check_ejection(network)

run_scenario(run)
PYTHON
