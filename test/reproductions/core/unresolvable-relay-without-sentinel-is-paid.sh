#!/bin/bash
# Expects that peers accuse a relay which serves nobody, in a network without a sentinel. Relay 1 registers a name that only its own
# host resolves. CONTROL=1 lets the other hosts resolve it to an address that refuses them.
PYTHONDONTWRITEBYTECODE=1 PYTHONPATH="$(dirname "$0")" exec python3 - <<'PYTHON'
from court_network import *

EPOCH_S, RELAY_COUNT, RELAY_ID, EPOCH_COUNT, FULL_PAY_PER_EPOCH = 20, 8, 1, 6, 20000
HOST_NAME = "relay1.test"

def run(network: Network) -> tuple[bool, str]:
    network.build_tool()
    network.write_file("relay-hosts", f"127.0.2.{RELAY_ID} {HOST_NAME}\n")
    for name, text in {"hosts": f"127.0.2.99 {HOST_NAME}\n" if IS_CONTROL else "", "resolv.conf": "nameserver 127.0.0.1\n"}.items():
        network.write_file(name, text)
        subprocess.run(["mount", "--bind", network.get_path(name), f"/etc/{name}"], check=True)
    network.start_network(EPOCH_S, RELAY_COUNT, has_sentinel=False)
    name = f"relay{RELAY_ID}"
    network.kill_daemons(name)
    network.run_owner_command(RELAY_ID, "update", "--address", f"{HOST_NAME}:7200")
    network.start_process(name, "--mount", "sh", "-c", f'mount --bind relay-hosts /etc/hosts && exec "{BINARY}" relay run -c {name}.toml', binary="unshare")
    network.wait_until_ready(name)
    network.create_stream("scores", RELAY_COUNT, pay_per_epoch=RELAY_COUNT * FULL_PAY_PER_EPOCH)
    network.start_publisher("scores", messages_per_s=200)
    network.start_subscribers("scores", 320, sends_reports=True)
    deadline = network.launch_network() + (EPOCH_COUNT + 0.2) * EPOCH_S
    while time.time() < deadline and network.get_relay(RELAY_ID)["status"] == "active":
        time.sleep(0.5)
    status, rows = network.get_relay(RELAY_ID)["status"], network.get_earnings(RELAY_ID).values()
    print(network.run_command("case", "list"), network.run_command("case", "list", "--closed"), sep="\n")
    return status == "active", f"relay {RELAY_ID} is {status}, and kept {sum(row['amount'] for row in rows)} of a full pay of {len(rows) * FULL_PAY_PER_EPOCH}"

run_scenario(run)
PYTHON
