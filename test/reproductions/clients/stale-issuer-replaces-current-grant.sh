#!/usr/bin/env bash
# Expects that a working subscription survives the outage of its home issuer. The second issuer is cut off from the ledger,
# and misses a change of the publisher key. The subscriber has the new key when the home issuer stops, and then reaches its
# routine renewal. With CONTROL=1 the second issuer stops too. Needs nft.
PYTHONDONTWRITEBYTECODE=1 PYTHONPATH="$(dirname "$0")" exec python3 - <<'PYTHON'
from cluster import *

LEDGER_PORTS, SECOND_ISSUER_GROUP_ID = range(7404, 7410), 12001

def check_promise() -> tuple[bool, str]:
    cluster = Cluster()
    cluster.run_command("sponsor", "register", "--service", cluster.run_command("key", "show", "devnet/service.key"),
                        "--sentinel", "127.0.0.1:7403", "--issuer", "127.0.0.1:7401,127.0.0.1:7302")
    second_issuer = cluster.start_daemon("sponsor-1", [
        "sponsor", "run", "--service-key", "devnet/service.key", "--token-secret", "devnet/token.secret",
        "--issuer-index", "1", "--issuer-listen-address", "127.0.0.1:7302"], 9601, SECOND_ISSUER_GROUP_ID)
    cluster.wait_for_ready(9601)
    cluster.create_stream("unused")
    url = cluster.create_stream("scores")  # Stream 2 has issuer 0 as its home.
    time.sleep(2)
    cluster.block_connections(SECOND_ISSUER_GROUP_ID, LEDGER_PORTS)
    cluster.run_command("stream", "update", "scores", "--publisher", cluster.run_command("key", "generate", "next.key"))
    publisher = cluster.start_publisher("scores", key="next.key")
    time.sleep(2)
    subscriber = cluster.start_subscriber(url).wait_for_start()
    publisher.write_lines(["before"])
    wait_until(lambda: subscriber.messages, 20, "the first line")
    for issuer in [cluster.sponsor] + ([second_issuer] if IS_CONTROL else []):
        issuer.stop()
    time.sleep(75)  # A renewal is due within 68 s.
    publisher.write_lines(["after"])
    if publisher.close_input() != 0:
        raise SetupError("publish failed: " + publisher.read_log())
    has_arrived = wait_until(lambda: len(subscriber.messages) == 2, 30)
    print(subscriber.read_log()[-1000:])
    return not has_arrived, "of 2 confirmed lines the subscriber got %s, and %d gaps" % (subscriber.list_payloads(), len(subscriber.list_gaps()))

run_scenario(check_promise)
PYTHON
