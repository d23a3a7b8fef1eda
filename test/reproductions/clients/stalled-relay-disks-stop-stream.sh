#!/usr/bin/env bash
# Expects that a stream flows wherever its publisher, relays and subscriber reach one another. The relays' data directories are
# on one file system, which is frozen, as in an outage of shared storage. A publisher then starts, and sends one line.
# With CONTROL=1 the file system is not frozen. Needs a loop device, mkfs.ext4 and fsfreeze.
PYTHONDONTWRITEBYTECODE=1 PYTHONPATH="$(dirname "$0")" exec python3 - <<'PYTHON'
from cluster import *

def check_promise() -> tuple[bool, str]:
    cluster = Cluster()
    image, volume = os.path.join(cluster.directory, "volume.img"), os.path.join(cluster.directory, "volume")
    os.mkdir(volume)
    for command in (["truncate", "-s", "32M", image], ["mkfs.ext4", "-q", image], ["mount", "-o", "loop", image, volume]):
        subprocess.run(command, check=True)
    try:
        for relay_id in cluster.relays:
            cluster.relays[relay_id].stop()
            data_directory = os.path.join(cluster.directory, "devnet", "relay-%d" % relay_id)
            os.symlink(shutil.move(data_directory, volume), data_directory)
            cluster.start_relay(relay_id)
            cluster.wait_for_ready(9500 + relay_id)
        subscriber = cluster.start_subscriber(cluster.create_stream("scores")).wait_for_start()
        cluster.publish_lines("scores", ["first"])
        if not IS_CONTROL:
            subprocess.run(["fsfreeze", "--freeze", volume], check=True)
        publisher = cluster.start_publisher("scores")
        publisher.write_lines(["second"])
        is_delivered = wait_until(lambda: "second" in subscriber.list_payloads(), 45)
        for relay_id in cluster.relays:
            cluster.wait_for_ready(9500 + relay_id)
        log_message("publisher:", publisher.read_log(), "relay 1:", cluster.relays[1].read_log())
        return not is_delivered, "all relays are ready, and within 45 s the subscriber got %s" % subscriber.list_payloads()
    finally:
        subprocess.run(["fsfreeze", "--unfreeze", volume], stderr=subprocess.DEVNULL)
        subprocess.run(["umount", "--lazy", volume])

run_scenario(check_promise)
PYTHON
