#!/bin/bash
# Expects that a relay which drops 20% of all its deliveries is ejected within three epochs (checked for four), also when
# the publisher of a busier stream on that relay has exited normally, and that stream belongs to another sponsor.
# CONTROL=1 never publishes to that stream.
PYTHONDONTWRITEBYTECODE=1 PYTHONPATH="$(dirname "$0")" exec python3 - <<'PYTHON'
from court_network import *

EPOCH_S = 20
RELAY_COUNT = 8
DROPPER_ID = 3

def start_second_sponsor(network: Network) -> None:
    """Its account key is other.key, and it has an issuer and a sentinel."""
    network.run_command("account", "transfer", "--to", network.generate_key("other"), "--amount", 100000000, "--from", "admin.key")
    network.run_command("admin", "admit", "other", network.keys["other"], "--admin-key", "admin.key")
    services = {"issuer": network.get_address("sponsor2", 7300), "sentinel": network.get_address("sponsor2", 7301)}
    network.run_command("sponsor", "register", "--sponsor-key", "other.key", "--service", network.generate_key("service2"),
                        *[f"--{role}={address}" for role, address in services.items()])
    network.write_config("sponsor2", service_key="service2.key", token_secret="token.secret",
                         **{f"{role}_listen_address": address for role, address in services.items()})
    network.start_daemons("sponsor2")
    network.wait_until_ready("sponsor2")

def run(network: Network) -> tuple[bool, str]:
    network.build_tool()
    network.start_network(EPOCH_S, RELAY_COUNT)
    start_second_sponsor(network)
    network.kill_daemons(f"relay{DROPPER_ID}")
    dropper = network.start_process("dropper", "drop", "-key", f"relay{DROPPER_ID}.key", "-address", network.get_address(f"relay{DROPPER_ID}", 7200),
                                    "-percent", 20, binary=network.tool)
    network.create_stream("quotes", relay_count=RELAY_COUNT, pay_per_epoch=80000)
    network.run_command("stream", "create", "match", "--pay-per-epoch", 80000, "--funding", 8000000, "--relay-count", RELAY_COUNT,
                        "--sponsor-key", "other.key", "--publisher", network.generate_key("match"))
    network.start_publisher("quotes", messages_per_s=100)
    network.launch_network()
    network.start_subscribers("quotes", 160, sends_reports=True)
    url = network.run_command("stream", "url", "match", "--sponsor-key", "other.key")
    network.start_process("subscribers-match", "subscribe", "-url", url, "-count", 160, "-reports", binary=network.tool)
    time.sleep(3)
    if not IS_CONTROL:
        publisher = network.start_process("publisher-match", "publish", "match", "--publisher-key", "match.key")
        for _ in range(120):
            publisher.stdin.write(b"line\n" * 300)
            time.sleep(0.05)
        publisher.stdin.close()
        if publisher.wait(60) != 0:
            raise SetupError(f"publish exited with {publisher.returncode}")
    time.sleep(2 * EPOCH_S)
    print("audit warning:", network.query_json("status").get("audit_warning"))

    dropper.send_signal(signal.SIGUSR1)
    dropping_at = time.time()
    while (relay := network.get_relay(DROPPER_ID))["status"] != "ejected" and time.time() < dropping_at + 4 * EPOCH_S:
        time.sleep(2)
    print(network.run_command("case", "list"), network.run_command("case", "list", "--closed"), sep="\n")
    print(network.run_command("relay", "quality", "--relay-id", DROPPER_ID))
    return relay["status"] != "ejected", (f"after {time.time() - dropping_at:.0f} s of dropping relay {DROPPER_ID} is {relay['status']}, with "
                                          f"deducted_pay {relay['deducted_pay']}")

run_scenario(run)
PYTHON
