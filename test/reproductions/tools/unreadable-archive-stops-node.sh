#!/usr/bin/env bash
# One stored byte of a table in a stopped follower's archive/ changes on Btrfs, which reports the block as EIO, like a bad sector.
# Promises (docs/replication.md, docs/ledger-administrator.md): a node rebuilds a damaged archive/ from the history, and
# catches up from a corrupt directory. CONTROL=1 changes the byte through the file, so that it stays readable. Needs btrfs-progs.
source "$(dirname "$0")/lib.sh"
trap '[ "$BASHPID" = $$ ] && umount --lazy "$WORK_DIRECTORY/host3/data" 2>/dev/null; clean_up' EXIT
mkdir -p host3/data
truncate -s 256M disk.img && mkfs.btrfs -q disk.img >/dev/null && mount -o loop,max_inline=0 disk.img host3/data || fail_setup "mount Btrfs"
create_network 3
launch_network
send_transfers 20 || fail_setup "transfer"
wait_until 90 compgen -G 'host3/data/archive/*.sst' || fail_setup "the archive wrote no table"
sleep 1
stop_node 3
table=$(compgen -G 'host3/data/archive/*.sst' | head -n 1)
cp "$table" table.copy

# change_byte FILE inverts the first byte of the table's content in FILE.
change_byte() {
  python3 -c 'import mmap, sys
with open(sys.argv[1], "r+b") as file, mmap.mmap(file.fileno(), 0) as content:
    offset = content.find(open("table.copy", "rb").read(4096))
    assert offset >= 0
    content[offset] ^= 0xff' "$1" || fail_setup "find the table in $1"
}
if is_control; then
  change_byte "$table"
else
  umount host3/data && change_byte disk.img && mount -o loop disk.img host3/data || fail_setup "remount"
  cat "$table" >/dev/null 2>&1 && fail_setup "the table is still readable"
fi

for _ in 1 2 3 4; do
  start_node 3
  wait_until 8 is_node_ready 3
  send_transfers 1 || fail_setup "transfer"
  run_cli account statement "$RECIPIENT" --members host3/member.json --timeout 3s >/dev/null 2>&1
  sleep 3
  is_node_ready 3 >/dev/null && report_held "node 3 runs"
  stop_node 3
  tail -n 1 node3.log
done
report_broken "node 3 exited after each of 4 starts, and never rebuilt its archive"
