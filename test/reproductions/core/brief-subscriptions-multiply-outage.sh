#!/bin/bash
# Expects that a pause costs an honest relay at most its pay for that time.
# 100 billed accounts each run `subscribe` for 4 s between two ticks of the issuer, and relay 1 is paused for 3 s meanwhile.
# CONTROL=1 starts them half a tick later, so that a tick counts them.
PYTHONDONTWRITEBYTECODE=1 PYTHONPATH="$(dirname "$0")" exec python3 - <<'PYTHON'
from court_network import *
from several_issuers import start_issuer

EPOCH_S = 100
TICK_S = EPOCH_S / 20
PAY_PER_EPOCH = 5 * EPOCH_S * 1000  # 1 for each millisecond of each relay.
ACCOUNT_COUNT = 100

def run(network: Network) -> tuple[bool, str]:
    network.start_network(epoch_s=EPOCH_S, relay_count=5, has_sentinel=False)
    network.create_stream("scores", relay_count=5, pay_per_epoch=PAY_PER_EPOCH)
    network.run_command("stream", "update", "scores", "--deadline-ms", 800, "--sponsor-key", "sponsor.key")  # The default, scaled like the epoch.
    network.kill_daemons("sponsor1")  # The ticks start with the process.
    issuer_start_time = time.time()
    start_issuer(network, 0)
    network.start_publisher("scores", messages_per_s=50)
    url = network.run_command("stream", "url", "scores", "--sponsor-key", "sponsor.key")
    for index in range(ACCOUNT_COUNT):  # The limit is the one that docs/sponsor.md recommends.
        network.write_file(f"{index}.token", network.run_command("sponsor", "token", f"account{index}", "scores", "--token-secret", "token.secret",
                                                                 "--withholding-limit", 5 * PAY_PER_EPOCH // ACCOUNT_COUNT))
    sleep_until(issuer_start_time + 3.2 * TICK_S)  # An issuer's start excuses outages for a presence grace.
    launch_time = network.launch_network()

    start_time = issuer_start_time + ((launch_time - issuer_start_time) // TICK_S + (8.5 if IS_CONTROL else 8)) * TICK_S + 0.3
    sleep_until(start_time)
    subscribers = [network.start_process(f"subscriber{index}", "subscribe", url, "--token-file", f"{index}.token") for index in range(ACCOUNT_COUNT)]
    sleep_until(start_time + 1.2)
    pause_time = time.time()
    network.daemons["relay1"].send_signal(signal.SIGSTOP)
    sleep_until(start_time + 4.1)
    network.daemons["relay1"].send_signal(signal.SIGCONT)
    pause_ms = round(1000 * (time.time() - pause_time))
    for process in subscribers:
        process.terminate()
    if any(process.wait() != 0 for process in subscribers):
        raise SetupError(f"the subscribers exited with {[process.wait() for process in subscribers]}")

    sleep_until(launch_time + 1.85 * EPOCH_S)
    row = network.get_earnings(1)[1]
    return row["withheld"] > pause_ms, f"after a pause of {pause_ms} ms, receipts withheld the pay for {row['withheld']} of {row['pay']} ms"

run_scenario(run)
PYTHON
