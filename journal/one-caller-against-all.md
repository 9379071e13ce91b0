# What one caller may hold

**The problem.** 600 requests deadlocked a controller, 540 followers stopped an agent, and 64 slow uploads stopped all results. Each time, something that the farm needs was held for as long as a caller liked.

## Threads

| option | outcome |
|---|---|
| A larger pool, or a thread for each stream. | Not tried. It moves the limit, and threads count against the limit on processes that guests need. |
| A semaphore before each such route. | Not tried. The leader would live, but stalled callers would hold the permits against every other team. |
| Write each reply to a file first. | Not tried. 2,000 readers of one output would need 2,000 copies. |
| Make each producer an iterator, and each reader able to stop and go on. | Chosen. A thread is taken for one chunk. |

Callers' chunks share eight turns, and hand-ins need none. A chunk runs as a task, since a full socket may stop asking for a stream while that holds a turn. Making a chunk no longer overlaps with sending the last one; that cost was not measured.

## Descriptors and memory

With threads out of the way, descriptors run out next. Callers may have half as many requests open as the controller has descriptors, and a team no more than are left. So one team gets a quarter of the limit, a second an eighth, and there is always some for a newcomer, with no count of teams. Past that a request gets 503 and its connection is closed. Waiting would not do, since a waiting request has a descriptor too. Agents' links, fetches of uploads with the farm's token, and owners' renewals do not count.

A log has three files for each member, so they are opened for each read. Readers of one ended cluster share one unpacked copy. A reply waits in a file from 256 KiB on, since 4 MiB for each of 2,000 stalled readers is 8 GB.

For uploads, holding no room while a sender is slow would need each part for S3 gathered in a file first. A budget for each team was far simpler, and only the operator makes teams.

## Left

Connections that never send a request are not counted. Nor are the kernel's socket buffers, or the disk that many different unpacked outputs take.
