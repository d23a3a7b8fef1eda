#!/bin/bash
# Expects that a relay whose firewall discards every packet to its port is suspended within 3.7 epochs, with epochs of 20 s and without a sentinel.
# CONTROL=1 resets the connections instead. Needs nft and microsocks.
[ "${CONTROL:-0}" = 1 ] && export ACTION='reject with tcp reset'
CONTROL=1 PROXY=0 EPOCH_S=20 EPOCH_COUNT=3 exec bash "$(dirname "$0")/proxied-peers-ignore-unreachable-relay.sh"
