#!/usr/bin/env bash
# All relays of a stream are in maintenance while a new value is confirmed at their substitutes. They return at once, and a publisher starts.
# Expects the new value, or none. CONTROL=1 lets them return one by one.
PYTHONDONTWRITEBYTECODE=1 PYTHONPATH=$(dirname "$(readlink -f "$0")") exec python3 - <<'EOF'
from cluster import *


def run_test():
    cluster = Cluster(relay_count=10, epoch="600s")
    url = cluster.create_stream("quotes")
    list_relay_ids = lambda: {position["relay_id"] for position in json.loads(cluster.run_command("stream", "show", "quotes", "--json"))["positions"] if position["relay_id"]}
    change_maintenance = lambda action, relay_id: cluster.run_command("relay", "maintenance", action, "--node-key", "devnet/relay-%d.key" % relay_id)
    cluster.publish_messages("quotes", [retain_value("price", "old")])
    relay_ids = list_relay_ids()
    for relay_id in relay_ids:
        change_maintenance("start", relay_id)
        wait_until(lambda: len(list_relay_ids() - {relay_id}) == 5, 60, "a substitute for relay %d" % relay_id)
        time.sleep(4)
    cluster.publish_messages("quotes", [retain_value("price", "new")])
    for relay_id in relay_ids:
        change_maintenance("end", relay_id)
        time.sleep(8 if IS_CONTROL else 0)
    wait_until(lambda: list_relay_ids() == relay_ids, 60, "the return of the relays")
    time.sleep(5)
    successor = cluster.publish_messages("quotes", ["next"])
    subscriber = cluster.read_last_values(url, timeout_s=12)
    return "old" in subscriber.list_payloads(), "--latest prints %s and %d gaps; the successor logged %d warnings about values" % (
        subscriber.list_payloads(), len(subscriber.list_gaps()), successor.read_log().count("retained values"))


run_scenario(run_test)
EOF
