# `cp` mistook descriptors that it had not been given

**Found by** the tester who reviewed the cut of `/logs`, a model, as a lead.

**How it showed.** A copy to `/proc/$$/fd/7` replaced the file behind it. One to an unopened `/dev/fd/10` exited with 0, and one to `/dev/fd/11` never ended, as it appended the download to itself.

**Cause.** Only `/proc/self/fd` counted as descriptors, and the command's own files had those numbers.

**Fix.** Any `fd` folder of procfs counts. A descriptor of this command that closes on exec was not inherited, and is refused. `core --out` shares both rules.

**Test.** `copies::a_pipe_is_written_into_and_a_link_is_followed`. **Cost:** none.
