# `stream import` funds a second stream when an existing name ends with a space

Status: open

**Found by.** An independent test of the commands and books.

**Symptom.** `stream create "scores "` succeeded. An import of the quoted name `"scores "` then created `scores` and locked its funding of 1,000,000 too.

**Cause.** `parseRow` (internal/streamlist/streamlist.go) trims each cell, also a quoted one, but `stream create` accepts a name with a trailing space.

**Test.** [import-duplicates-padded-name.sh](../../test/reproductions/tools/import-duplicates-padded-name.sh).
