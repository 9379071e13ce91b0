# A hold is lost on a slow store (open)

**Found by** a model that tested the store. With 1 s for each request to S3, `hold` stops its command and exits with 3. It takes a busy farm: an idle one kept the hold.

**Cause.** Each reply waits for up to two commits, of two requests each, and the command's lease is 5 s. The reply that grants the hold comes as late.

| tried or weighed | outcome |
|---|---|
| Renewing every 0.5 s, with no wait for the last answer | It was built, and the hold was still lost. It was taken out. |
| A lease of 20 s, as Python has | A command would run on for that long after its hold had gone. Not built. |
| Replies without a reading, which need no commit | It should work, and needs a new form of both requests. Not built. |

No answer is wrong: the command says that the hold was lost.
