"""Delays what a process group sends to a relay. An nftables rule redirects the group's connections to a proxy."""
import contextlib, queue, socket, socketserver, threading, time

from cluster import Cluster, get_relay_ports


def copy_bytes(source: socket.socket, destination: socket.socket, delay_s: float) -> None:
    chunks: queue.Queue[tuple[float, bytes]] = queue.Queue()

    def read_chunks() -> None:
        with contextlib.suppress(OSError):
            while chunk := source.recv(65536):
                chunks.put((time.time() + delay_s, chunk))
        chunks.put((0, b""))

    threading.Thread(target=read_chunks, daemon=True).start()
    with contextlib.suppress(OSError):
        for due_time, chunk in iter(chunks.get, (0, b"")):
            time.sleep(max(0, due_time - time.time()))
            destination.sendall(chunk)
        destination.shutdown(socket.SHUT_WR)


def delay_connections(cluster: Cluster, group_id: int, relay_id: int, delay_s: float) -> None:
    port = get_relay_ports(relay_id)[0]

    class ProxyHandler(socketserver.BaseRequestHandler):
        def handle(self) -> None:
            with contextlib.suppress(OSError), socket.create_connection(("127.0.0.1", port)) as relay:
                threading.Thread(target=copy_bytes, args=(self.request, relay, delay_s), daemon=True).start()
                copy_bytes(relay, self.request, 0)

    server = socketserver.ThreadingTCPServer(("127.0.0.1", 0), ProxyHandler)
    server.daemon_threads = True
    threading.Thread(target=server.serve_forever, daemon=True).start()
    cluster.run_nft("add chain inet faults proxies { type nat hook output priority -90; }; "
                    "add rule inet faults proxies meta skgid %d tcp dport %d redirect to :%d" % (group_id, port, server.server_address[1]))
