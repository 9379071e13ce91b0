# Second readings of the tests of read-only mounts and files' times

| commit | change | ruling |
|---|---|---|
| 57325d5b | The kind file's test also tries three writes to a `readOnly` mount, and may ask for faults | As strict, and more. No earlier line changed, and `set -e` still ends the script at the check that used to be last. Each new check needs the words of EROFS, so another failure does not pass for a refusal |
| 37a6f025 | The test of dating back expects times that are 3, 2 and 1 s before the fixed time, where it expected each file's own less a year | As strict. It still pins every time and the mark exactly, and its files' order by name is not their order by time. The distance between two times is no longer kept, and the manual no longer promises it. The same commit adds a test with `make` as its judge |

37a6f025's message says that the new signature forced the edit. It forced only the call. The expected times changed with the rule, and belonged in a commit of their own.
