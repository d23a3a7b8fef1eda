#!/bin/bash
# Expects that the period that a statement prints contains each movement that it sums.
# created_at_ms is 30 minutes ahead, as from a wrong clock at `genesis create`. CONTROL=1 leaves it unchanged.
PYTHONDONTWRITEBYTECODE=1 PYTHONPATH="$(dirname "$0")" exec python3 - <<'PYTHON'
from court_network import *

def run(network: Network) -> tuple[bool, str]:
    for name in ("admin", "sponsor", *LEDGER_NODES):
        network.generate_key(name)
    for member_id, name in enumerate(LEDGER_NODES, 1):
        network.write_file(f"{name}.json", network.run_command("ledger", "describe", "--node-key", f"{name}.key", "--id", member_id,
                           "--api-address", network.get_address(name, 7100), "--peer-address", network.get_address(name, 7101)))
        network.write_config(name, node_key=f"{name}.key")
    network.run_command("genesis", "create", "--name", "example", "--admin", network.keys["admin"], "--epoch", "20s",
                        f"--account={network.keys['admin']}=1000000", *[f"--member={name}.json" for name in LEDGER_NODES])
    with open(network.get_path("genesis.json")) as file:
        genesis = json.load(file)
    network.write_file("genesis.json", json.dumps(genesis | {"created_at_ms": str(int(genesis["created_at_ms"]) + (0 if IS_CONTROL else 30 * 60 * 1000))}))
    network.run_command("ledger", "init", "-c", "ledger1.toml")
    network.start_daemons(*LEDGER_NODES)
    wait_until(lambda: network.query_json("status")["revealed_round"], 60, "the first round")
    network.run_command("account", "transfer", "--from", "admin.key", "--to", network.keys["sponsor"], "--amount", 1000)
    time.sleep(2)
    line = next(line for line in network.query_json("account", "statement", network.keys["sponsor"]) if line["item"] == "transfer")
    transfer_time = network.query_json("account", "movements", network.keys["sponsor"])[0]["time"]
    return not line["from"] <= transfer_time < line["to"], f"the statement from {line['from']} to {line['to']} sums a transfer of {transfer_time}"

run_scenario(run)
PYTHON
