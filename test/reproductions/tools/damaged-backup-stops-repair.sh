#!/usr/bin/env bash
# A late record of a stopped node is damaged. The backup holds it intact, but an earlier block of the backup reads as EIO on Btrfs.
# Expects that `ledger repair` reads past that block, as it does in an export. CONTROL=1 repairs from such an export. Needs btrfs-progs.
source "$(dirname "$0")/lib.sh"
trap '[ "$BASHPID" = $$ ] && umount --lazy "$WORK_DIRECTORY/disk" 2>/dev/null; clean_up' EXIT
create_network 3
add_sponsor
{ echo name,pay_per_epoch,funding; printf '%0100d,3,1000\n' $(seq 6000); } > streams.csv
run_as_sponsor stream import streams.csv >/dev/null 2>&1 && send_transfers 30 || fail_setup "fill the history"
run_cli export --out ledger.export >/dev/null 2>&1 && run_cli ledger backup --out ledger.backup >/dev/null 2>&1 || fail_setup "download"
for id in 1 2 3; do stop_node "$id"; done
# A restore gives a directory whose snapshot covers the records.
run_cli ledger restore --data-directory restored ledger.backup >/dev/null || fail_setup "ledger restore"
printf XXXX | dd of=restored/history/records bs=1 seek=$(($(stat -c %s restored/history/records) - 8000)) conv=notrunc status=none

source_file=ledger.backup
if is_control; then source_file=ledger.export; fi
mkdir disk && truncate -s 128M disk.img && mkfs.btrfs -q disk.img >/dev/null && mount -o loop disk.img disk || fail_setup "mount Btrfs"
cp "$source_file" disk/source && umount disk
python3 -c 'import mmap, sys
source = open(sys.argv[1], "rb").read()
with open("disk.img", "r+b") as file, mmap.mmap(file.fileno(), 0) as image:
    offset = image.find(source[-1000000:-990000])
    assert offset >= 0
    image[offset] ^= 0xff' "$source_file" && mount -o loop disk.img disk || fail_setup "damage a block"
cat disk/source >/dev/null 2>&1 && fail_setup "the source is still readable"
run_cli ledger repair --data-directory restored disk/source && report_held "the repair read past the block"
report_broken "a block 1 MB before the needed record stopped the repair"
