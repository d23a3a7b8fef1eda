#!/usr/bin/env bash
# Expects that a confirmed message is received or lies in a reported gap. A stream moves during a partition, and each side confirms a run.
# A consumer stops, the partition ends, and one relay restarts. Five copies of the consumer, one for each primary, then resume with --after
# and read until the stream is closed. With CONTROL=1 no relay restarts.
PYTHONDONTWRITEBYTECODE=1 PYTHONPATH="$(dirname "$0")" exec python3 - <<'PYTHON'
from second_run import *

def check_promise() -> tuple[bool, str]:
    cluster, subscriber, standby, _, standby_side, sequence = confirm_second_run()
    url = cluster.run_command("stream", "url", "scores")
    for process in cluster.processes:
        if isinstance(process, Subscriber):
            process.stop()
    cluster.unblock_all()
    flags = ["--after", str(subscriber.messages[0].sequence - 1)]  # The standby's first line, which precedes the hidden one.
    observer = cluster.start_subscriber(url, *flags)
    wait_until(observer.list_gaps, 120, "the exchange of proofs")
    observer.stop()
    if standby.close_input() != 0:
        raise SetupError("the standby's lines are unconfirmed: " + standby.read_log())
    if not IS_CONTROL:
        cluster.restart_relay(standby_side[0])
    time.sleep(20)
    consumers = [cluster.start_subscriber(url, *flags).wait_for_start() for _ in range(5)]
    cluster.publish_lines("scores", ["after"])
    time.sleep(15)
    cluster.run_command("stream", "close", "scores")
    silent_count = 0
    for consumer in consumers:
        exit_code = consumer.wait_for_exit(60)
        gaps = [(int(after), int(through)) for after, through in re.findall(r"after sequence (\d+) through (\d+)", consumer.read_log())]
        silent_count += not any(after < sequence <= through for after, through in gaps)
        log_message("received %s, reported the gaps %s and exited with %s" % (consumer.messages, gaps, exit_code))
    return silent_count > 0, "%d of 5 consumers neither received nor reported the confirmed sequence %d; restarted relays: %s" % (
        silent_count, sequence, [] if IS_CONTROL else standby_side[:1])

run_scenario(check_promise)
PYTHON
