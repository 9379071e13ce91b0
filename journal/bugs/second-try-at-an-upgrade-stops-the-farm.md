# The runbook's way to undo an upgrade stopped the next one

**Found by** a model that tested the operator's tools.

**How it showed.** After an upgrade from 4f9a60a0 had been undone from a backup, the next was halted by the first agent, as having gone back.

**Cause.** It had: the agent remembered work of the first upgrade that the second import lacked.

**Fix.** An import notes the date of the last batch that the earlier release accepted. Whatever a node saw before that was given up by going on with that release. A mere old copy of the earlier store has no such batch, and is still refused.

**Test.** `an_import_gives_up_only_what_was_done_before_the_earlier_release_last_took_work`.

**Cost and limits.** It still takes `restore --as-it-is` if the earlier release accepted no batch in between, or if the first upgrade was to 9b1f49ad, which dated nothing. The first fix was only that step in the runbook.
An import that begins an epoch by today's date was rejected. It would take any old copy for the farm, and two controllers that import at once would no longer race for one name.
