#!/bin/bash
# Expects that peers flag a relay whose firewall discards every packet to its port. There is no sentinel, every relay audits through a
# working SOCKS5 proxy, and relay 1 registers a host name that everyone resolves. CONTROL=1 registers its IP address. Needs nft and microsocks.
# PROXY=0 leaves out the proxy, and ACTION replaces the nft verdict of the firewall.
PYTHONDONTWRITEBYTECODE=1 PYTHONPATH="$(dirname "$0")" exec python3 - <<'PYTHON'
from court_network import *

EPOCH_S, RELAY_COUNT, RELAY_ID, EPOCH_COUNT, FULL_PAY_PER_EPOCH = int(os.environ.get("EPOCH_S", 60)), 8, 1, int(os.environ.get("EPOCH_COUNT", 2)), 20000

class ProxiedNetwork(Network):
    def write_config(self, name: str, **settings: str) -> None:
        if name.startswith("relay") and os.environ.get("PROXY") != "0":
            settings["audit_proxy"] = "socks5://127.0.0.1:1080"
        Network.write_config(self, name, **settings)

def run(network: Network) -> tuple[bool, str]:
    network.__class__ = ProxiedNetwork
    network.build_tool()
    network.write_file("hosts", f"127.0.2.{RELAY_ID} relay.test\n")
    subprocess.run(["mount", "--bind", network.get_path("hosts"), "/etc/hosts"], check=True)
    network.start_process("proxy", "-i", "127.0.0.1", "-p", 1080, binary="microsocks")
    network.start_network(EPOCH_S, RELAY_COUNT, has_sentinel=False)
    if not IS_CONTROL:
        network.run_owner_command(RELAY_ID, "update", "--address", "relay.test:7200")
    network.create_stream("scores", RELAY_COUNT, pay_per_epoch=RELAY_COUNT * FULL_PAY_PER_EPOCH)
    network.start_process("publisher", "publish", "-key", "scores.key", "-rate", 50, "-size", 4, *["scores"] * 20, binary=network.tool)
    network.start_subscribers("scores", 320, sends_reports=True)
    launched_at, status = network.launch_network(), "active"
    sleep_until(launched_at + EPOCH_S / 2)
    network.block_relay_port(RELAY_ID, os.environ.get("ACTION", "drop"))
    while time.time() < launched_at + (EPOCH_COUNT + 1.2) * EPOCH_S and status == "active":
        time.sleep(0.5)
        status = network.get_relay(RELAY_ID)["status"]
    print(network.run_command("case", "list"), network.run_command("case", "list", "--closed"), sep="\n")
    print("audit warning:", network.query_json("status").get("audit_warning"))
    rows = network.get_earnings(RELAY_ID).values()
    kept_pay = sum(row["pay"] - row["withheld"] - row["downtime_deduction"] - row["forfeited"] for row in rows)
    return status == "active", f"after {time.time() - launched_at:.0f} s relay {RELAY_ID} is {status}, and kept {kept_pay} of a full pay of {len(rows) * FULL_PAY_PER_EPOCH}"

run_scenario(run)
PYTHON
