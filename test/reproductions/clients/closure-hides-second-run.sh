#!/usr/bin/env bash
# Expects that a confirmed message is received or lies in a reported gap. A stream moves during a partition, and each side confirms a run.
# The subscriber is paused, and the stream is closed. The old majority reaches the ledger again, and 15 s later the other relays. The
# subscriber then resumes, and reaches every relay. With CONTROL=1 the stream is closed after the partition.
PYTHONDONTWRITEBYTECODE=1 PYTHONPATH="$(dirname "$0")" exec python3 - <<'PYTHON'
from second_run import *

def check_promise() -> tuple[bool, str]:
    cluster, subscriber, standby, first_side, standby_side, sequence = confirm_second_run()
    subscriber.send_signal(signal.SIGSTOP)
    standby.write_lines(["after"])
    if standby.close_input() != 0:
        raise SetupError("the standby's line is unconfirmed: " + standby.read_log())
    if not IS_CONTROL:
        cluster.run_command("stream", "close", "scores")
    # One transaction, so that no packet passes between the two sides.
    cluster.run_nft("flush chain inet faults rules; " + "; ".join(
        "add rule inet faults rules ct mark %d meta l4proto tcp ct original proto-dst %d drop" % (cluster.relays[relay_id].group_id, port)
        for sources, targets in [(first_side, standby_side), (standby_side, first_side)] for relay_id in sources for port in get_relay_ports(*targets)))
    time.sleep(15)
    cluster.unblock_all()
    time.sleep(20)
    if IS_CONTROL:
        cluster.run_command("stream", "close", "scores")
    time.sleep(5)
    subscriber.send_signal(signal.SIGCONT)
    exit_code = subscriber.wait_for_exit(60)
    log_message(subscriber.read_log())
    gaps = [(int(after), int(through)) for after, through in re.findall(r"after sequence (\d+) through (\d+)", subscriber.read_log())]
    is_lost = "hidden" not in subscriber.list_payloads() and not any(after < sequence <= through for after, through in gaps)
    return is_lost, "sequence %d is confirmed; the subscriber received %s, reported the gaps %s and exited with %s" % (
        sequence, subscriber.list_payloads(), gaps, exit_code)

run_scenario(check_promise)
PYTHON
