# Where the time goes at full scale

## The question for a cluster
One machine of 32 cores holds a tenth of the network, with one issuer's share of the joins and a ledger that serves 600 relays. It cannot show whether 2 million
separate devices connect through ten issuers and one counter, what 6,000 relays cost the ledger, or which role limits the whole. A tenth on ten machines
comes first, to check the measurements and to size the full cluster.
