# A move to a host behind a NAT without loopback suspended the relay

Status: fixed

**Found by** a tester who followed the manual's procedure for a move. Release 77964582 has the bug too.

**Cause.** The publisher attached to the new daemon before that had dialed the new address. Its last dial had found the old daemon at the former address, so it ignored the publisher, and never sent a keepalive.

**Fix, cost and tests** are those of [nat-address-is-never-confirmed](nat-address-is-never-confirmed.md).
