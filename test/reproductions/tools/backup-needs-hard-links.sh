#!/usr/bin/env bash
# Writes a backup, an export and a salvaged backup to an exFAT volume, the usual format of a USB disk.
# CONTROL=1 writes them to the local disk. Needs the packages exfat-fuse and exfatprogs.
source "$(dirname "$0")/lib.sh"
create_network 3
send_transfers 3 || fail_setup "transfer"
mkdir volume
if ! is_control; then
  truncate -s 16M volume.image && mkfs.exfat volume.image >/dev/null && mount -t exfat-fuse -o loop volume.image volume >/dev/null ||
    fail_setup "mount an exFAT volume"
  trap 'umount "$WORK_DIRECTORY/volume"; clean_up' EXIT
fi
cp genesis.json volume/ || fail_setup "the volume is not writable"
failure_count=0
run_cli ledger backup --out volume/ledger.backup || failure_count=$((failure_count + 1))
run_cli export --out volume/ledger.export || failure_count=$((failure_count + 1))
stop_node 1
run_cli ledger salvage -c host1/ledger.toml --out volume/host1.backup || failure_count=$((failure_count + 1))
[ $failure_count = 0 ] || report_broken "$failure_count of 3 commands failed; the volume holds: $(ls -A volume | xargs)"
report_held "all three files were written"
