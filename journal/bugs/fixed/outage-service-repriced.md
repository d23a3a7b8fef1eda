# Service during a ledger outage was charged at the next epoch's price

Status: fixed

Found by an independent test of the money paths.

**How it showed.** A sponsor raised its pay a hundredfold in epoch 1, and the ledger was down for 9 s of that epoch. The publisher
reported the service in epoch 2. The two epochs cost 1,335,859 instead of 1,010,000.

**Cause.** A report added its time to the current epoch, and the settlement knew only the current price.

**Fix.** Under rules 3, whenever a position's holder or price ends while it has unobserved time that nobody has reported, the
stream keeps that period with its relay and price. A report is matched against those periods first. The settlement charges each
price separately, the older one first, and lists one share for each relay.

**Rejected.** Converting the old time into milliseconds at the new price needs no change to the settlement, but loses up to a
millisecond of the new price for each relay, and overflows when the prices are far apart.

**Cost.** Snapshots of rules 3 hold these periods for about 1.5 epochs after an outage.

**Tests.** `TestReportedServiceKeepsThePriceOfItsEpoch`, `TestDepositCoversEarlierServiceFirst`.
