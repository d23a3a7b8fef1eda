#!/usr/bin/env bash
# The relays of 200 streams enter maintenance one by one, and new values are confirmed at their substitutes. They return one by one, and a
# publisher starts. Expects the new values. CONTROL=1 restarts each relay before its return, so that it is empty.
# Settings: ABSENT_COUNT (5) relays enter maintenance; CRASH=1 kills the publisher of the new values; PAUSE=1 pauses the other relays while the successor runs.
PYTHONDONTWRITEBYTECODE=1 PYTHONPATH=$(dirname "$(readlink -f "$0")") exec python3 - <<'EOF'
from cluster import *

STREAM_COUNT = 200
ABSENT_COUNT, IS_CRASH, IS_PAUSED = int(os.environ.get("ABSENT_COUNT", 5)), os.environ.get("CRASH") == "1", os.environ.get("PAUSE") == "1"


def run_test():
    cluster = Cluster(relay_count=5 + ABSENT_COUNT, epoch="600s")
    absent_ids, substitute_ids, paused_ids = range(1, ABSENT_COUNT + 1), range(6, ABSENT_COUNT + 6), range(ABSENT_COUNT + 1, 6) if IS_PAUSED else []
    change_maintenance = lambda action, relay_id: cluster.run_command("relay", "maintenance", action, "--node-key", "devnet/relay-%d.key" % relay_id)
    names = ["scores/%d" % index for index in range(STREAM_COUNT)]
    with open(os.path.join(cluster.directory, "streams.csv"), "w") as table:
        table.write("name,pay_per_epoch,funding\n" + "".join("%s,500,10000\n" % name for name in names))
    for relay_id in substitute_ids:  # Every stream then gets relays 1 to 5.
        change_maintenance("start", relay_id)
    cluster.run_command("stream", "import", "streams.csv", "--timeout", "100s")
    url = cluster.run_command("stream", "url", names[0]).replace(names[0], "scores/*")
    list_relay_ids = lambda: sorted(position["relay_id"] or 0 for position in json.loads(cluster.run_command("stream", "show", names[-1], "--json"))["positions"])
    wait_until(lambda: list_relay_ids() == [1, 2, 3, 4, 5], 60, "the assignment of relays 1 to 5")
    for relay_id in substitute_ids:
        change_maintenance("end", relay_id)

    def move_streams(action, relay_id):
        change_maintenance(action, relay_id)
        time.sleep(8)
        cluster.wait_for_ready(9500 + relay_id)

    first_publisher = cluster.start_publisher("scores/*")
    first_publisher.confirm_messages([retain_value("score", "old", stream=name) for name in names])
    time.sleep(3)  # A relay notes its publisher at its next tick.
    first_publisher.close_input()
    for relay_id in absent_ids:
        move_streams("start", relay_id)
    publisher = cluster.start_publisher("scores/*", "--data-directory", "state")
    publisher.confirm_messages([retain_value("score", "new", stream=name) for name in names])
    time.sleep(1)
    publisher.stop(signal.SIGKILL if IS_CRASH else signal.SIGTERM)
    for relay_id in absent_ids:
        if IS_CONTROL:
            cluster.restart_relay(relay_id)
        move_streams("end", relay_id)
    for relay_id in paused_ids:
        cluster.relays[relay_id].send_signal(signal.SIGSTOP)
    successor = cluster.publish_messages("scores/*", [dict(stream=name, payload="next") for name in names], "--data-directory", "state")
    for relay_id in paused_ids:
        cluster.relays[relay_id].send_signal(signal.SIGCONT)
    subscriber = cluster.start_subscriber(url, "--latest").wait_for_start(STREAM_COUNT)
    wait_until(lambda: subscriber.list_payloads().count("next") == STREAM_COUNT, 30)
    payloads = subscriber.list_payloads()
    return payloads.count("new") < STREAM_COUNT, "--latest has the confirmed value of %d of %d streams, %d replaced values and %d gaps; the successor logged %d warnings about values" % (
        payloads.count("new"), STREAM_COUNT, payloads.count("old"), len(subscriber.list_gaps()), successor.read_log().count("retained values"))


run_scenario(run_test)
EOF
