# A log whose polls skipped messages passed

**Found by** a tester, a model.

**How it showed.** A log handed out an offset before its message was visible. Consumers went past it, and the run
passed.

**Cause.** A gap in a poll counted only if its message had been shown before the poll began. The order of sends was
checked only on their own answers.

**Fix.** Any message in a gap is lost, whenever it is shown. Whichever answer first shows a message is checked for its
order. See [one proof for all histories](../one-proof-for-histories.md).

**Test.** `specified::logs`.
