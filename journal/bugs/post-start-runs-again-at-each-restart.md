# `post_start` hooks ran again at each restart

**Found by** the tester of the clients and connectors, a model.

**How it showed.** A hook `mkdir /database` failed the episode after `restart: always` had acted once.

**Cause.** Each start of the command ran all hooks. In Compose's source the client runs them, and the engine, which restarts containers, has never heard of them. No engine was run.

**Fix.** The kernel counts the hooks that have ended with 0, and only a `wipe` clears the count.

**Test.** `each_hook_runs_to_its_end_once_in_a_container`.

**Cost.** As under Docker, nothing makes up for what a hook wrote to a tmpfs, or had not flushed at a power loss.

**What failed, or was rejected.** Running them at each boot, as `docker compose start` would. A fault's restart stands for a machine that comes back, where only the engine acts.
