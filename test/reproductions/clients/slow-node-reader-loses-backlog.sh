#!/usr/bin/env bash
# The bug is slow-node-reader-loses-backlog in journal/bugs. CONTROL=1 reads with `subscribe --websocket` at the same rate.
PYTHONDONTWRITEBYTECODE=1 PYTHONPATH=$(dirname "$(readlink -f "$0")") exec python3 - <<'EOF'
from cluster import *

MESSAGE_COUNT, PAYLOAD_SIZE, MESSAGES_PER_S = 24000, 16000, 300


def read_slowly(command, events):
    for index, _ in enumerate(command.popen.stdout):
        events.append({"kind": "message"})
        if index % 10 == 9:
            time.sleep(10 / MESSAGES_PER_S)


def run_test():
    cluster = Cluster(epoch="600s")
    url = cluster.create_stream("files")
    if IS_CONTROL:
        events = []
        reader = Process(cluster, "subscribe", [BINARY, "subscribe", url, "--token-file", "devnet/token", "--websocket"], stdout=subprocess.PIPE)
        wait_until(lambda: "subscribed" in reader.read_log(), 40, "start of the subscriber")
        threading.Thread(target=read_slowly, args=(reader, events), daemon=True).start()
    else:
        reader = cluster.start_node("read_slowly.mjs", BROWSER_URL, "devnet/token", "files", MESSAGES_PER_S)
        events = reader.lines
        wait_until(lambda: events, 40, "start of the subscriber")
    publisher, started_at = cluster.start_publisher("files"), time.time()
    for _ in range(MESSAGE_COUNT):
        publisher.write_messages(["x" * PAYLOAD_SIZE])
    if publisher.close_input(200) != 0:
        raise SetupError("publish failed: " + publisher.read_log())
    duration_s = time.time() - started_at
    count_messages = lambda: sum(event["kind"] == "message" for event in events)
    count_lost = lambda: sum(event.get("lost_count", 0) for event in events)
    wait_until(lambda: count_messages() + count_lost() >= MESSAGE_COUNT, 120)
    return count_messages() < MESSAGE_COUNT, "%d of %d confirmed messages arrived, and %d lie in gaps; publishing took %.0f s" % (
        count_messages(), MESSAGE_COUNT, count_lost(), duration_s)


run_scenario(run_test)
EOF
