# Extends lib.sh with a volume for node 3 in which a stored byte can be changed below the file system. Btrfs, like ZFS
# or a disk with a bad sector, then answers a read of that block with EIO. Ext4 returns the changed byte.
source "$(dirname "${BASH_SOURCE[0]}")/lib.sh"

# create_volume FILE_SYSTEM precedes create_network.
create_volume() {
  mkdir volume host3
  truncate -s 200M volume.image && "mkfs.$1" -q volume.image >/dev/null && mount -o loop volume.image volume ||
    fail_setup "mount a $1 volume"
  trap 'umount --lazy "$WORK_DIRECTORY/volume"; clean_up' EXIT
  mkdir volume/data
  ln -s "$PWD/volume/data" host3/data
}

# flip_stored_byte PATH changes one byte in the eleventh sector of a file on the volume, which must not be in use.
flip_stored_byte() {
  dd if="$1" of=block bs=512 skip=10 count=1 status=none && umount volume || fail_setup "read $1"
  python3 -c 'import mmap, sys
block = open("block", "rb").read()
with open("volume.image", "r+b") as file, mmap.mmap(file.fileno(), 0) as image:
    offset = image.find(block)
    if len(block) < 512 or offset < 0:
        sys.exit(1)
    while offset >= 0:
        image[offset + 256] ^= 0xff
        offset = image.find(block, offset + 1)' || fail_setup "find the block of $1"
  mount -o loop volume.image volume || fail_setup "mount the volume again"
}
