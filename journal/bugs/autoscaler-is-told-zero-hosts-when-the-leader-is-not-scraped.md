# The autoscaler is told zero while no leader is scraped

- **Found by:** A tester, a model.
- **How it shows:** A controller that does not lead reports 0 busy cores and 0 queued work, so whenever the leader's samples are missing, the manual's query asks for 0 hosts of a farm that is full, instead of having no value.
- **Cause:** Read. crates/farm/controller/src/http/mod.rs, `metrics`: a controller that does not lead encodes `Gauges::default()`, which are zeros and not absent samples.
- **Why it is open:** No fix has been tried yet. The tester suggested this: what a controller does not know has no sample, so that the sum has none and an autoscaler holds still. The same for `hosts{state}`, `clusters` and `queued_episodes`.
- **Test:** [its reproducer](../../reproducers/open/autoscaler-is-told-zero-hosts-when-the-leader-is-not-scraped.sh).
