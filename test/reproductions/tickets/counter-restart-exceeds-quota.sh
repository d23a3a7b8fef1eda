#!/usr/bin/env bash
# The bug is counter-restart-exceeds-quota in journal/bugs. CONTROL=1 leaves the trigger out.
PYTHONDONTWRITEBYTECODE=1 PYTHONPATH=$(dirname "$(readlink -f "$0")") exec python3 - <<'EOF'
from cluster import *

CAPACITY, RELAY_COUNT = 8, 5
QUOTA = RELAY_COUNT * CAPACITY * 3 // 4


def run_test():
    cluster, subscribers = Cluster(epoch="40s"), []
    for relay_id in cluster.relays:
        cluster.run_command("relay", "update", "--relay-id", relay_id, "--owner-key", "devnet/owner.key", "--capacity", CAPACITY)
    premium_url, free_url = cluster.create_stream("premium"), cluster.create_stream("free")
    cluster.start_feed("premium"), cluster.start_feed("free")
    get_capacity = lambda relay_id: json.loads(cluster.run_command("relay", "show", "--relay-id", relay_id, "--json"))["capacity"]
    wait_until(lambda: time.sleep(1) or all(get_capacity(relay_id) == CAPACITY for relay_id in cluster.relays), 130, "lower capacity")
    time.sleep(5)

    def join_stream(url, count, *token_flags):
        """Returns the number of joins during which the issuer gave no best-effort ticket."""
        count_best_effort, covered_count = lambda: cluster.read_metrics()['streamjury_issuer_tickets_total{outcome="best_effort"}'], 0
        for _ in range(count):
            account, earlier_count = "account-%d" % len(subscribers), count_best_effort()
            subscribers.append(cluster.start_subscriber(url, token=cluster.write_token(account, account, "*", *token_flags)).wait_for_start())
            covered_count += count_best_effort() == earlier_count
            time.sleep(0.1)
        return covered_count

    covered_count = join_stream(premium_url, 2, "--withholding-limit", 1000) + join_stream(free_url, 18)
    time.sleep(12)
    if not IS_CONTROL:
        cluster.sponsors[0].stop()
        cluster.start_sponsor()
        cluster.wait_for_ready(9600)
    time.sleep(8)
    covered_count += join_stream(premium_url, 20, "--withholding-limit", 1000)
    return covered_count > QUOTA, "%d subscribers hold covered tickets; the quota is %d, and the relays' whole capacity %d" % (covered_count, QUOTA, CAPACITY * RELAY_COUNT)


run_scenario(run_test)
EOF
