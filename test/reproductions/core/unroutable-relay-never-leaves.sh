#!/bin/bash
# Expects that the notice of a relay which nobody can reach ends (checked for eight epochs after `relay leave`).
# Relay 8 runs on a dual-stack host, and registers its IPv6 address. Every other host has only IPv4. It leaves once it is suspended.
# CONTROL=1 gives the others a route on which they are refused. Needs ip and nsenter.
MESSAGES_PER_S=${MESSAGES_PER_S:-200} PYTHONDONTWRITEBYTECODE=1 PYTHONPATH="$(dirname "$0")" exec python3 - <<'PYTHON'
from unroutable_network import *

def run(network: Network) -> tuple[bool, str]:
    launched_at = start_unroutable_network(network, has_route=IS_CONTROL)
    wait_until(lambda: time.sleep(1) or network.get_relay(RELAY_ID)["status"] == "suspended", 5 * EPOCH_S, "the suspension")
    network.run_owner_command(RELAY_ID, "leave")
    first_epoch = network.query_json("status")["epoch"] + 1
    sleep_until(launched_at + (first_epoch + 7.2) * EPOCH_S)

    print(network.run_command("case", "list"), network.run_command("case", "list", "--closed"), sep="\n")
    print(network.run_command("relay", "earnings", "--owner-key", "owner.key", "--relay-id", RELAY_ID))
    relay, is_assigned = network.get_relay(RELAY_ID), RELAY_ID in network.list_stream_relays(STREAM_NAMES[0])
    kept_pay = sum_kept_pay(network, range(first_epoch, first_epoch + 6))
    return relay["status"] == "unbonding" and is_assigned, (
        f"after eight epochs relay {RELAY_ID} is {relay['status']} and {'on' if is_assigned else 'off'} its streams; "
        f"in the first six it kept {kept_pay} of a full pay of {6 * FULL_PAY_PER_EPOCH}")

run_scenario(run)
PYTHON
