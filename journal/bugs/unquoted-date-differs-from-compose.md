# An unquoted date reached a program unlike under Compose

**Found by** the tester of the clients and connectors, a model.

**How it showed.** `SINCE: 2024-01-01` stayed so, where Compose gives `2024-01-01 00:00:00 +0000 UTC`. `0X1F`, an octal escape in an `env_file`, and a colon in a raw one's name differed too.

**Cause.** The reader knew none of these forms.

**Fix.** A mapping's value in one of the four layouts of Go's YAML parser is spelled as Go prints a time. The other three follow Compose too.

**Test.** `odd_values_are_spelled_as_by_docker_compose`, which asks `docker-compose config`.

**Cost.** Files that relied on the old reading need quotes.

**What failed, or was rejected.** A date as a key or in a list is left as written: Compose refuses those or panics. Go may name a zone that equals its machine's own, and here that is always UTC.
