# The main job at full scale

[where-the-time-goes](where-the-time-goes.md) has the first run, of one epoch. This file has the runs of three epochs, with every fault.

## The questions for a cluster
1. Does a tenth of the network keep its promises through the partition, the loss of a tenth of the machines and of half of the issuers? With 200,000 separate devices it
   needs about 19 cores that nothing else uses, for 35 minutes, and its answer decides whether the full size is worth its cost.
2. Do joins by datagram carry a tenth of the devices through one issuer host, at once and within 60 s? Only the cluster has the link that collapsed. And how many
   workers does the storm of dials after a publisher's loss need?
3. Does the full size keep every promise for three epochs, and how long does an ejection take? A tenth on 14 workers missed messages under the faults, and on 18 did not, so it gets 180.
4. Do 500,000 devices join one stream within 60 s, and does a tenth of the network deliver all of the `published` load? The first needs 85 GB, and the second about 1.7 million packets a second.
