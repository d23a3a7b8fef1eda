#!/bin/bash
# Expects that a relay which no publisher or subscriber can reach is ejected or loses pay (checked for six epochs).
# Relay 8 runs on a dual-stack host, and registers its IPv6 address. Every other host has only IPv4.
# CONTROL=1 gives the others an IPv6 route on which the connection is refused. Needs ip, nsenter and nft.
PYTHONDONTWRITEBYTECODE=1 PYTHONPATH="$(dirname "$0")" exec python3 - <<'PYTHON'
from court_network import *

EPOCH_S = 20
RELAY_ID = 8
RELAY_IP = "fd00:1::8"
STREAM_NAMES = ["quotes", "scores"]

class TwoHostNetwork(Network):
    def get_address(self, name: str, port: int) -> str:
        if name == f"relay{RELAY_ID}":
            return f"[{RELAY_IP}]:{port}" if port == 7200 else f"10.1.0.2:{port}"
        return Network.get_address(self, name, port).replace("127.", "10.", 1)

def run_shell(script: str, *prefix: str) -> None:
    subprocess.run([*prefix, "sh", "-ec", script], check=True)

def run(network: Network) -> tuple[bool, str]:
    network.__class__ = TwoHostNetwork
    host = network.start_process("host", "--net", "sleep", "infinity", binary="unshare")
    wait_until(lambda: os.readlink(f"/proc/{host.pid}/ns/net") != os.readlink("/proc/self/ns/net"), 10, "the second network namespace")
    enter_host = ["nsenter", f"--net=/proc/{host.pid}/ns/net"]
    run_shell(f"ip address add 10.0.0.0/16 dev lo; ip link add near type veth peer name far netns {host.pid}; "
              "ip address add 10.1.0.1/24 dev near; ip link set near up")
    run_shell(f"ip link set lo up; ip address add 10.1.0.2/24 dev far; ip link set far up; ip route add default via 10.1.0.1; "
              f"ip address add {RELAY_IP}/128 dev lo", *enter_host)
    if IS_CONTROL:
        run_shell(f"ip address add {RELAY_IP}/128 dev lo")

    network.build_tool()
    network.start_network(EPOCH_S, relay_count=RELAY_ID - 1)
    network.start_daemons = lambda name: network.start_process(name, *enter_host[1:], BINARY, "relay", "run", "-c", f"{name}.toml", binary="nsenter")
    network.join_relay(RELAY_ID)
    network.wait_until_ready(f"relay{RELAY_ID}")
    for name in STREAM_NAMES:
        network.create_stream(name, relay_count=RELAY_ID, pay_per_epoch=80000)
        network.start_publisher(name, messages_per_s=60)
    launched_at = network.launch_network()
    for name in STREAM_NAMES:
        network.start_subscribers(name, 160, sends_reports=True)
    sleep_until(launched_at + EPOCH_S)
    print("audit warning:", network.query_json("status").get("audit_warning"))

    while (relay := network.get_relay(RELAY_ID))["status"] != "ejected" and time.time() < launched_at + 6.2 * EPOCH_S:
        time.sleep(2)
    print(network.run_command("case", "list"), network.run_command("case", "list", "--closed"), sep="\n")
    print(network.run_command("relay", "quality", "--relay-id", RELAY_ID))
    print(network.run_command("relay", "earnings", "--owner-key", "owner.key", "--relay-id", RELAY_ID))
    is_paid = relay["status"] == "active" and relay["deducted_pay"] == 0
    return is_paid, (f"{time.time() - launched_at:.0f} s after the launch relay {RELAY_ID} is {relay['status']}, with "
                     f"total_paid {relay['total_paid']} and deducted_pay {relay['deducted_pay']}")

run_scenario(run)
PYTHON
