#!/bin/bash
# Expects a relay to stay active after `relay maintenance end`. Earlier attempts of `start` timed out while one ledger node
# could not reach its peers. CONTROL=1 gives them the default timeout, within which they fail over. Needs nft.
PYTHONDONTWRITEBYTECODE=1 PYTHONPATH="$(dirname "$0")" exec python3 - <<'PYTHON'
from cluster import *

PARTITION_COUNT, COMMAND_COUNT = 10, 8

def check_promise() -> tuple[bool, str]:
    cluster = Cluster()
    peer_ports = [int(member["peer_address"].rsplit(":", 1)[1]) for member in json.loads(cluster.run_command("status", "--json"))["members"]]
    selector = ["--relay-id", "1", "--owner-key", "devnet/owner.key"]
    command = [BINARY, "relay", "maintenance", "start", *selector, "--timeout", "30s" if IS_CONTROL else "1s", "-c", "devnet/streamjury.toml"]
    for _ in range(PARTITION_COUNT):
        follower_id = next(node["id"] for node in json.loads(cluster.run_command("ledger", "status", "--json")) if node["state"] == "follower")
        cluster.block_connections(11000 + follower_id, peer_ports)
        # Each command selects its nodes at random. One must query a connected node, and submit to the follower.
        attempts = [Process(cluster, "maintenance", command) for _ in range(COMMAND_COUNT)]
        exit_codes = [attempt.wait_for_exit(40) for attempt in attempts]
        cluster.run_command("relay", "maintenance", "start", *selector)
        cluster.run_command("relay", "maintenance", "end", *selector)
        cluster.unblock_all()
        time.sleep(8)
        status = json.loads(cluster.run_command("relay", "show", *selector, "--json"))["status"]
        log_message("exit codes", exit_codes, "status", status)
        if status != "active":
            break
    return status != "active", "8 s after `maintenance end` succeeded, the relay's status is " + status

run_scenario(check_promise)
PYTHON
