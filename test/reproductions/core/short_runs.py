"""Feeds a stream through consecutive publish commands, each of which exits before its first rate report."""
from court_network import *

RUN_S: float = 0.6


class RepeatedPublisher:
    """Each command gets write_count writes in RUN_S, and must confirm them. CONTROL=1 keeps the first command running."""

    def __init__(self, network: Network, stream_name: str, write_count: int, lines_per_write: int) -> None:
        self.line_count, self.started_at, self.is_stopped = 0, time.time(), False
        self.thread = threading.Thread(target=self.publish_lines, args=(network, stream_name, write_count, lines_per_write), daemon=True)
        self.thread.start()

    def publish_lines(self, network: Network, stream_name: str, write_count: int, lines_per_write: int) -> None:
        publisher = None
        while not self.is_stopped:
            publisher = publisher or network.start_process(f"publisher-{stream_name}", "publish", stream_name, "--publisher-key", f"{stream_name}.key")
            for _ in range(write_count):
                publisher.stdin.write(b"line\n" * lines_per_write)
                time.sleep(RUN_S / write_count)
            self.line_count += write_count * lines_per_write
            if not IS_CONTROL:
                publisher.stdin.close()
                if publisher.wait(60) != 0:
                    raise SetupError(f"publish exited with {publisher.returncode}")
                publisher = None

    def stop_publishing(self) -> float:
        """Returns the mean number of messages a second."""
        self.is_stopped = True
        self.thread.join()
        return self.line_count / (time.time() - self.started_at)


def print_audit(network: Network, relay_id: int) -> None:
    for arguments in (("case", "list"), ("case", "list", "--closed"), ("relay", "quality", "--relay-id", relay_id), ("stream", "list")):
        print(network.run_command(*arguments))
    print("audit warning:", network.query_json("status").get("audit_warning"))
