# `stream import` funds a second stream when an existing name ends with a space

Status: fixed

**Found by.** An independent test of the commands and books.

**Symptom.** `stream create "scores "` succeeded. An import of the quoted name `"scores "` then created `scores` and locked its funding of 1,000,000 too.

**Cause.** `parseRow` (internal/streamlist/streamlist.go) trims each cell, also a quoted one, but `stream create` accepts a name with a trailing space.

A name with decomposed accents, which only the API can create, had the same fault in `stream create` too, and no command could name it.

**Fix.** An import refuses a new name that equals an open stream's after trimming and normalization. The `stream` commands take an open stream of exactly the given name before they normalize it.

**Cost.** Such a stream cannot be a row of an import. `publish` and `sponsor token` work without the ledger, so they still normalize every name.

**Test.** `TestPaddedOrDecomposedNameIsNotFundedTwice` in internal/cli.
