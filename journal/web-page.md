# A page that opens at any size

**The problem.** `GET /` was 404. A failure had no link, and to see one meant fetching a folder of up to 686 MB. The aim was that each view opens within a second, with 100,000 episodes or a log of 1 GB.
Kubernetes' Triage groups failures by their text, and its TestGrid shows tests across builds. The history has both in one grid, since "which cause?" and "since when?" are asked together.

## Rendering

| option, weighed on paper | why not |
|---|---|
| An application in the browser, on the HTTP API | It needs Node to build, or built files in the repository. The API would need four more routes, and would have to take cookies, though it can also delete. |
| The script of `lockstep timeline` | It is inline, which a strict policy forbids, and takes a sample of the whole log before it draws. |
| **HTML from the controller, by Maud** | Chosen. It escapes by default, the compiler checks it, and each view is a plain link. One script of 150 lines refreshes, goes on with searches, and adds keys. |

The price is that outages and a search's coverage are now drawn twice, here in Rust and for folders in JavaScript.

## Logs

The API's log unpacks the whole archive first. The page reads it in place, as it is a plain tar. An index has each write's length and not its offset, so it is added up from the nearer end.
The end, which people want first, is then nearly free, and the middle of ten million writes costs 55 MB. Offsets in a new index would have sped only the middle, and left stored results slow.
A search reads for half a second and gives a link to the rest, which the script follows.

With a local store [all views were quick](earlier-figures.md#failures-and-the-page) at once. **Wrong guess:** that a few ranges are cheap in S3 too. Against a mock that waits 30 ms, the requests in a row were the cost.
These are single runs of a debug build, with no browser. The changes were measured only together.

| | first | reading behind a seek too, growing reads of an index eightfold, and asking for the status meanwhile |
|---|---|---|
| the end of 1 GB | 0.63 s | 0.39 s |
| its middle | 1.44 s | 0.74 s |
| 8 members on 2 hosts, the first time and again | 1.12 s, 0.55 s | 0.88 s, 0.36 s |

Grouping 100,000 verdicts took 0.24 to 0.30 s there. Walking a tar takes a request for each large file, so the first view of 50 talkative members on one host will take several seconds.
A seal covers a whole object, so lines in view are not checked. Downloads read the whole object for that reason.

## Sessions

| option | why not |
|---|---|
| The token in a cookie | Browsers send cookies to every port of a host, so any other local server would get the operator's token. |
| The token in the browser's storage | No plain link or download would work. |
| Sessions in the farm's state | One more kind of key to expire, and nobody could sign in to a full store. |
| **The token in an encrypted cookie** | Chosen. Any controller can read it, and revoking needs nothing new. Only the page takes it, and the page changes nothing. Signing out cannot end a stolen copy. |

The operator's certificate has a listener of its own. Choosing by the name that a client asks for does not work, since commands dial the same names as browsers.

## What misled a user

A trial in Chromium at 0ff946fc found these. Each has a test in `python/tests/test_page.py`.

| what the page did | cause | now |
|---|---|---|
| It said "busy with other work" of a farm whose hosts were all draining | A drain keeps all room for its moves, so the batch never got the turn at which a reason is recorded | With no open host, it names one and its state |
| One answer of 15 s froze it for 139 s, with no banner | It slept for ten times as long as the last answer took | It sleeps for 10 s at most, and shows the banner once an answer is that late |
| Selected text stopped all updates, silently | That is meant, so that text can be copied | A banner says so |
| A cancelled batch had "149 with no verdict" and "3 with no verdict" | The tile counted inconclusive verdicts under the same words | Those are "inconclusive", and the tiles add up |
| A batch that `--fail-fast` had stopped looked complete | `failed` hides `cancelled` in its one badge | A notice says why it stopped |
| A search in a running log said that it had reached the end | A refresh would have dropped the matches that the script had added | The answer has the place to go on from, and the script keeps asking |
| A link to a line lost `#log` at the sign-in | Browsers send no fragment | The script adds it to the form |
| A draining host's note named another team's cluster | The note was the same for all | Only those who see all teams get it |
