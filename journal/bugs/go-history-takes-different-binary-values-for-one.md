# Go's library took different binary values for one

**Found by** a tester, a model.

**How it showed.** A read returned the big-endian counter of ten writes before, and passed.

**Cause.** `encoding/json` replaces each byte that is not UTF-8, and leaves out unexported fields, with no error.

**Fix.** `Do` refuses such values, as Python does. Keys are spelled as Python spells them. A `[]byte` stays base64,
which loses nothing. See [one proof for all histories](../one-proof-for-histories.md).

**Test.** `go/values_test.go`, which `go_refuses_what_json_would_alter` runs.
