# Crashes of Redis, and messages of several lines, were one cause

**Found by** a model that tested searches and findings. 9b1f49ad had it too.

**How it showed.** Every assertion and panic of Redis went by the last line of its bug report, and `the check failed:` hid what its next line said.

**Cause.** That report has hundreds of lines after its cause. And any indented line after an exception was taken for a frame.

**Fix.** The report's cause counts as a sanitizer's does. A message that ends with a colon goes on with its next line, under pytest too.

**Test.** `a_crash_of_redis_has_its_cause` and `a_message_goes_on_after_a_colon`.

**Cost.** Such a failure is new once. Further lines and single words are still left out, since they are mostly values. A next line of several words that vary makes several causes.
