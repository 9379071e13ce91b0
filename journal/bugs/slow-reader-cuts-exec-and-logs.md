# A reader that paused for 8 s was cut off

- **Found by:** The tester who recorded requests under faults, and the tester of clients and connectors. Both were models.
- **How it showed:** `exec` and `logs` exited with 3 after a tenth of their output, and `forward` gave its client a clean end.
- **Cause:** `TCP_USER_TIMEOUT` was on every connection, and Linux counts a living peer's shut window against it.
- **Fix:** WebSockets and uploads use a pool without that option. Agents and controllers ping each other on each stream, and count silence only while
  they wait to read. An agent no longer closes a stream 60 s after its last frame, and a controller reads on until the caller closes, since an early
  close resets what is still unread.
- **Test:** `streams::readers_and_members_may_stop_reading_for_longer_than_a_dead_peer_is_waited_for`, end to end. It replaces the reproducer, whose
  `spawn` gave `started[-1]` to three threads, so that two could read one process: it once reported 1 byte and exit code 0. With that race removed it
  passed 4 of 4. The second tester of clients, a model, confirmed the replacement.
- **Cost:** A ping a second on an idle stream. A caller that waits for over a second asks a lone controller for `/healthz` each second, and gives up
  once it has taken no connection for 8 s. If only one connection is dropped silently while it has unacknowledged data, its caller waits for TCP to
  give up.
- **Tried, and left:** Credit in frames would have broken callers of the documented socket. Ordinary requests keep the option, since nothing else
  bounds them as well.
