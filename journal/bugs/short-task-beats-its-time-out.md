# A task of a few milliseconds can beat a shorter time-out

This is what is left of [large-heap-beats-its-time-out](large-heap-beats-its-time-out.md), which has who found it, the cause and the attempts.
A preempted thread can be up to 8 ms ahead of its member's clock. The test is `reproducers/open/short-task-beats-its-time-out.sh`.
