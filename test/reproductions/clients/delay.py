"""Adds a round-trip time to the loopback connections of a process group, through a TUN device.

nftables sends the group's packets to the device. A child process swaps each packet's addresses, which keeps its checksums
valid, and writes it back half a round trip later. TCP handshakes and datagrams are thus delayed too.
"""
import atexit, collections, fcntl, os, select, signal, struct, subprocess, time

TUNSETIFF, IFF_TUN_NO_PI = 0x400454CA, 0x1001
device_count = 0


def reflect_packets(descriptor, delay_s):
    packets = collections.deque()
    while True:
        if select.select([descriptor], [], [], max(packets[0][0] - time.monotonic(), 0) if packets else None)[0]:
            packet = os.read(descriptor, 65536)
            if packet[0] >> 4 == 4:
                packets.append((time.monotonic() + delay_s, packet[:12] + packet[16:20] + packet[12:16] + packet[20:]))
        while packets and packets[0][0] <= time.monotonic():
            os.write(descriptor, packets.popleft()[1])


def delay_connections(cluster, group_id, round_trip_s, ports=None):
    """Applies to the connections that group_id opens from now on to ports, or to any port."""
    global device_count
    device_count += 1
    name, own_address, peer_address = "delay%d" % device_count, "10.9.%d.1" % device_count, "10.9.%d.2" % device_count
    descriptor = os.open("/dev/net/tun", os.O_RDWR)
    fcntl.ioctl(descriptor, TUNSETIFF, struct.pack("16sH", name.encode(), IFF_TUN_NO_PI))
    for command in ("ip address add %s/24 dev %s" % (own_address, name), "ip link set %s up txqueuelen 10000" % name):
        subprocess.run(command.split(), check=True)
    with open("/proc/sys/net/ipv4/conf/%s/route_localnet" % name, "w") as setting:
        setting.write("1")
    if (process_id := os.fork()) == 0:
        try:
            reflect_packets(descriptor, round_trip_s / 2)
        finally:
            os._exit(1)
    atexit.register(os.kill, process_id, signal.SIGKILL)
    selector = "th dport { %s }" % ", ".join(map(str, ports)) if ports else ""
    cluster.run_nft("""add table ip {0}
        add chain ip {0} output {{ type nat hook output priority -90; }}
        add chain ip {0} postrouting {{ type nat hook postrouting priority 100; }}
        add chain ip {0} prerouting {{ type nat hook prerouting priority -100; }}
        add rule ip {0} output meta skgid {1} meta l4proto {{ tcp, udp }} {2} dnat to {3}
        add rule ip {0} postrouting oifname {0} snat to {4}
        add rule ip {0} prerouting iifname {0} dnat to 127.0.0.1""".format(name, group_id, selector, peer_address, own_address))
