#!/bin/bash
# Expects that an honest relay gets its streams back within an epoch after its host name resolves again.
# The name resolves only on the relay's own host until 12 s after its suspension. CONTROL=1 restores it at the suspension.
PYTHONDONTWRITEBYTECODE=1 PYTHONPATH="$(dirname "$0")" exec python3 -u - <<'PYTHON'
from court_network import *

EPOCH_S, RELAY_COUNT, HOSTS = 20, 8, "127.0.2.1 relay1.test\n"
MESSAGES_PER_S, SUBSCRIBER_COUNT = int(os.environ.get("MESSAGES_PER_S", 40)), 160

def run(network: Network) -> tuple[bool, str]:
    network.build_tool()
    for name, text in {"hosts": HOSTS, "resolv.conf": "nameserver 127.0.0.1\n"}.items():
        network.write_file(name, text)
        subprocess.run(["mount", "--bind", network.get_path(name), f"/etc/{name}"], check=True)
    network.start_network(EPOCH_S, RELAY_COUNT)
    network.run_owner_command(1, "update", "--address", "relay1.test:7200")
    network.write_file("own-hosts", HOSTS)
    network.kill_daemons("relay1")
    network.start_process("relay1", "--mount", "sh", "-c", f"mount --bind own-hosts /etc/hosts && exec {BINARY} relay run -c relay1.toml", binary="unshare")
    network.create_stream("scores", RELAY_COUNT, pay_per_epoch=RELAY_COUNT * EPOCH_S * 1000)
    network.start_publisher("scores", MESSAGES_PER_S)
    network.start_subscribers("scores", SUBSCRIBER_COUNT, sends_reports=True)
    network.launch_network()
    time.sleep(3)
    network.write_file("hosts", "127.0.0.1 localhost\n")
    start_time = time.time()
    wait_until(lambda: network.get_relay(1)["status"] == "suspended", 4 * EPOCH_S, "the suspension")
    time.sleep(0 if IS_CONTROL else 12)
    network.write_file("hosts", HOSTS)
    end_time = time.time()
    while time.time() < end_time + 4 * EPOCH_S and network.get_relay(1)["status"] != "active":
        time.sleep(0.5)
    delay_s = time.time() - end_time
    print(network.run_command("case", "list"), network.run_command("case", "list", "--closed"), sep="\n")
    print(network.run_command("relay", "earnings", "--owner-key", "owner.key", "--relay-id", 1))
    return delay_s > EPOCH_S, f"after a DNS outage of {end_time - start_time:.0f} s the relay stayed suspended for another {delay_s:.0f} s"

run_scenario(run)
PYTHON
