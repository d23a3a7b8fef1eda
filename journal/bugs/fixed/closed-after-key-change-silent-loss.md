# A subscriber loses all that followed a move or a new publisher key, if the stream then closes

Status: fixed

Found by an independent test of the data path, and in a page by an independent test of the browser subscriber
(`silent-loss-after-move`).

**How it showed:** A slow reader or a frozen tab missed a replacement of the publisher key, or of all relays. 100 lines were
confirmed, and the stream closed. It got none of them, and no gap.

**Cause:** Routes and keys come only with a grant, and a closed stream had none. A relay that was moved, or whose proof
failed under the old key, still counted as the final head.

**Fix:** The issuer keeps a closed stream's last route for the retention time, checks it against the ledger's record, and
attaches a grant of it to its refusal. Only the relays of that route can prove the end, so the messages are now delivered.

**Rejected or wrong:** Letting the relay say whether the stream closed or moved: its view shows only that the route is gone.
Answering with an ordinary grant: released subscribers would never end.

**Cost:** One ledger query for each closed stream. An issuer of the second
release has no such grant, and its subscribers end with an uncertain gap.

**Test:** `TestClosedStreamDeliversWhatFollowedAnUnseenChange` and `TestBrowserGetsWhatFollowedAnUnseenChangeOfAClosedStream`
in test/datapath.
