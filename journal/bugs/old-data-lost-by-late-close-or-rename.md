# A close, rename or removal kept data unsafe past 40 s

**Found by** a model that tested what guests store and compute. Data that was 44 s old was lost, after such a call at 39 s.

**Cause.** Those calls leave the dirty pages' fate to a new entry of the journal, which lasts only 6 s later. A truncation did the same.

**Fix.** Before any of them, a file that is due within those 6 s is written back and committed.

**Test.** `no_late_change_puts_off_the_time_at_which_data_is_safe`.

**Cost.** Such a commit also makes other young changes to names safe, as any write-back does.
