# Two name servers that disagreed counted as a stale answer

**Found by** reading. No release had this.

**Cause.** The kernel remembered the last answer to each question, whichever server gave it. Under `stale = true`, one server's answer then took the place of another's, and that was the fault's evidence though no name had changed.

**Fix.** Answers are remembered by server and question.

**Test.** `two_name_servers_that_disagree_make_no_answer_stale`.
