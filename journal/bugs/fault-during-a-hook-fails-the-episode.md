# A fault that ended a `post_start` hook failed the episode

**Found by** the tester of the clients and connectors, a model.

**How it showed.** A `reboot` during a hook gave "a post_start hook of db exited with 143".

**Cause.** The kernel told of every failed hook, without asking whether a shutdown or a `signal` had ended it.

**Fix.** Hooks and health checks are neither started nor judged once a shutdown has begun. A hook that was cut short runs again at the next start, or after a second if a `signal` ended only the hook.

**Test.** `each_hook_runs_to_its_end_once_in_a_container`.

**Cost.** A hook that cannot bear a second run after half of a first still fails the episode.

**What failed, or was rejected.** Counting a cut hook as done would start dependants on a service that was never prepared.
