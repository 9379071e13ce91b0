# `retry` and `shrink` dropped the `heal` of an aimed partition

**Found by** a tester, a model, at 38a5cfa4.

**How it showed.** A true fix got `still_fails`, since its partition never ended.

**Cause.** The edits did not see that a plain action can end an aimed fault.

**Fix.** They ask what would end each plain fault that it might come to, and give it an end of its own at the earliest time that is lost. See [faults that have an id](../fault-identity.md).

**Test.** `an_aimed_fault_is_over_no_later_than_it_was_whichever_member_it_chose`.
