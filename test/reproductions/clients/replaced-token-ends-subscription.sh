#!/usr/bin/env bash
# Expects that a subscription continues if its token file is replaced before the token expires. The stream's own issuer is paused, and a second
# one is healthy. The file is replaced 2 s before the expiry. With CONTROL=1 no issuer is paused.
PYTHONDONTWRITEBYTECODE=1 PYTHONPATH="$(dirname "$0")" exec python3 - <<'PYTHON'
import base64
from cluster import *

SUBSCRIBER_COUNT, REPLACEMENT_MARGIN_S = 10, 2

def check_promise() -> tuple[bool, str]:
    cluster = Cluster()
    cluster.run_command("sponsor", "register", "--service", cluster.run_command("key", "show", "devnet/service.key"),
                        "--issuer", "127.0.0.1:7401,127.0.0.1:7301", "--sentinel", "127.0.0.1:7403")
    second_issuer = cluster.start_daemon("sponsor-1", [
        "sponsor", "run", "--service-key", "devnet/service.key", "--token-secret", "devnet/token.secret",
        "--issuer-index", "1", "--issuer-listen-address", "127.0.0.1:7301"], 9601, 12001)
    cluster.wait_for_ready(9601)
    url, token_path = cluster.create_stream("scores"), os.path.join(cluster.directory, "devnet/token")

    def replace_token(lifetime: str) -> int:
        """Returns the new token's expiry in Unix seconds."""
        token = cluster.run_command("sponsor", "token", "alice", "scores", "--lifetime", lifetime)
        with open(token_path + ".next", "w") as token_file:
            token_file.write(token)
        os.replace(token_path + ".next", token_path)
        return json.loads(base64.urlsafe_b64decode(token.split(".")[1] + "=="))["exp"]

    expiry_time, subscribers = replace_token("40s"), []
    for _ in range(SUBSCRIBER_COUNT):
        subscribers.append(cluster.start_subscriber(url).wait_for_start())
        time.sleep(2.5)
    if not IS_CONTROL:
        (cluster.sponsor if "@127.0.0.1:7401/" in url else second_issuer).send_signal(signal.SIGSTOP)
    time.sleep(expiry_time - REPLACEMENT_MARGIN_S - time.time())
    replace_token("1h")
    if time.time() >= expiry_time:
        raise SetupError("the token expired before its replacement")
    time.sleep(15)
    ended = [subscriber for subscriber in subscribers if not subscriber.is_running()]
    for subscriber in ended:
        print(subscriber.read_log())
    return bool(ended), "%d of %d subscribers exited, with codes %s" % (len(ended), SUBSCRIBER_COUNT, [subscriber.popen.poll() for subscriber in ended])

run_scenario(check_promise)
PYTHON
