# An empty path setting means the working directory

Status: open

Found by an independent test of the operator's tools.

**Promise:** a missing or invalid setting is an error with exit code 2 that names it, and an optional one may be left unset.

**How it showed:** with `STREAMJURY_DATA_DIRECTORY=` in the environment, as a template leaves an undefined variable,
`ledger run -c ledger.toml` ignored the configured directory without a warning, and stored the ledger in its working
directory. In a container that is not the persistent volume. With `previous_token_secret = ""` in the file, `sponsor run`
exits with `read <working directory>: is a directory`.

**Cause:** the `path` mapper of kong expands the empty string to the working directory, so the checks for `""` in
internal/cli/settings.go and internal/cli/sponsor_token.go never see it.

**Script:** `test/reproductions/tools/empty-path-selects-working-directory.sh`. `CONTROL=1` leaves both settings out.
