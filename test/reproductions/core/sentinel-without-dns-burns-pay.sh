#!/bin/bash
# Expects that a relay which serves every subscriber keeps its pay while the resolver of the sentinel's host is down.
# Relay 1 registers a host name, and the others IP addresses. CONTROL=1 lets the sentinel's host resolve the name.
PYTHONDONTWRITEBYTECODE=1 PYTHONPATH="$(dirname "$0")" exec python3 - <<'PYTHON'
from court_network import *

EPOCH_S, RELAY_COUNT, RELAY_ID, CHECKED_EPOCHS = 20, 8, 1, [2, 3, 4]
HOST_NAME = "relay1.test"

def run(network: Network) -> tuple[bool, str]:
    network.build_tool()
    hosts = f"127.0.0.1 localhost\n127.0.2.{RELAY_ID} {HOST_NAME}\n"
    for name, text in {"hosts": hosts, "sponsor-hosts": hosts, "resolv.conf": "nameserver 127.0.0.1\n"}.items():
        network.write_file(name, text)
    for name in ("hosts", "resolv.conf"):
        subprocess.run(["mount", "--bind", network.get_path(name), f"/etc/{name}"], check=True)
    network.start_network(EPOCH_S, RELAY_COUNT)
    network.kill_daemons("sponsor1")
    network.start_process("sponsor1", "--mount", "sh", "-c", f'mount --bind sponsor-hosts /etc/hosts && exec "{BINARY}" sponsor run -c sponsor1.toml', binary="unshare")
    network.wait_until_ready("sponsor1")
    network.run_owner_command(RELAY_ID, "update", "--address", f"{HOST_NAME}:7200")
    network.create_stream("scores", RELAY_COUNT, pay_per_epoch=RELAY_COUNT * EPOCH_S * 1000)
    network.start_publisher("scores", messages_per_s=60)
    network.start_subscribers("scores", 320, sends_reports=True)
    launched_at = network.launch_network()

    sleep_until(launched_at + 0.5 * EPOCH_S)
    if not IS_CONTROL:  # The name server of resolv.conf refuses every query.
        network.write_file("sponsor-hosts", "127.0.0.1 localhost\n")
    sleep_until(launched_at + (CHECKED_EPOCHS[-1] + 1.2) * EPOCH_S)
    print(network.run_command("case", "list", "--closed"), network.run_command("relay", "quality", "--relay-id", RELAY_ID), sep="\n")
    earnings = network.get_earnings(RELAY_ID)
    pay, withheld = (sum(earnings[epoch][column] for epoch in CHECKED_EPOCHS) for column in ("pay", "withheld"))
    return withheld > 0, f"the sentinel withheld {withheld} of relay {RELAY_ID}'s pay of {pay} in epochs {CHECKED_EPOCHS}"

run_scenario(run)
PYTHON
