# Grouping a night's failures

**The problem.** A night of 2,000 episodes had 53 failures of four causes. `collect` detailed five, one cause never appeared, and every JUnit message was "driver exited with 1".
[The rule](naming-failures.md) that names a failure ran only in searches, and nothing could say what was new.

**Who reads the output.** The agent does, when a part ends, and only for members whose command failed in an episode that did not pass. Reading on the leader would fetch
every failure's archive, of which one was 686 MB. Reading in the command would leave the API and the page with nothing.

**Where the groups are.** These were weighed on paper, and the last was built.

| option | why not |
|---|---|
| Read each failure's report when asked | One request of the store for each: 3,000 at 30 ms and 32 at once take 2.8 s, and a broken commit has 100,000. |
| Keep the groups in the batch's key | That key is written with every chunk and is in every snapshot, so it needs a cap. One cause with a random word would fill the cap, and hide the others. |
| A key for each group | The same cap, or 100,000 keys for a week. |
| **Each failing verdict carries its causes** | Verdicts are [packed by the thousand](verdict-storage.md), so 100,000 take 100 reads. The sums stay in memory for the last 128 batches, and a later question adds only the new verdicts. |

Nothing but the verdicts has to outlive a leader, and a pass's verdict has not changed by a byte. Its stored report gains its id.

**What is new.** Adding up every earlier batch would read ten million verdicts after a change of leader. So a batch's key has a 96-bit hash of each kind of failure, up to 500.
Only a batch with more is added up. The hash of the line's number is kept apart, since an edit moves lines. To ignore the line would hide a second bare assertion in the same file, so an
earlier line stands for a moved one only if it no longer fails itself.

**A driver's tests.** No key turns them on: any XML among a member's `results` whose root is a test suite counts, and so does the output of `go test`. The tests that passed are
read by the command as it writes JUnit. In the record they would add some 30 KB to each pass of a suite of 500.

**Measured.** 100,000 real episodes, of which 3,034 failed from five causes with drawn numbers and ids, gave five groups in 0.15 s from a leader that had just started. Their drivers printed
each language's form from a shell. That was a debug build with its store in memory; with 30 ms for each request it took 0.3 s. The leader's cost for a pass was not measured.

**Costs and limits.** A driver that fails after 64 MiB of output takes 2 s longer in a debug build. History ends with the farm's retention, so a failure that was last seen eight days ago is new again. A change to the rule makes each failure new once.
Verdicts of earlier releases have no causes, and form one group for each outcome; their folders are read in full. Timeouts are grouped only by the member that was waited for.
