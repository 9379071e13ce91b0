# What a farm asks of S3

A model's study of deployments counted requests with a mock, and priced 100,000 verdicts an hour at $85 to $110 a day. Collecting them was $53 of that.

## A verdict's reads

A caller reads the verdict, the record and the output. Each request listed the cluster's folder to find its ending, and so did the checks that the cluster is not removed and is the caller's.

| for each verdict, with a team's token | listings | reads |
|---|---|---|
| before | 6 | 7 |
| with the record, the output and the team kept | 2 | 3 |
| with the check for a removal too | 0 | 1 |

The second row was my first try. The store's own calls looked done, and only a count through the real command showed the rest.

| option | verdict |
|---|---|
| Callers send the verdict's term, so that the ending is read by name | No listing, but still three reads or more, and a change to the API. |
| Send the output in the stream of verdicts | One read, but `--brief` would pay for it, and it is another protocol. |
| The leader keeps what it read for the verdict | Chosen, for two minutes and 64 MiB. An ending that a verdict names never changes. |

Each reading of a verdict goes to the store again, so `collect` still finds damage. Whether a batch is removed is still asked of the farm's state. An output of over 64 KiB still takes a listing. A folder's store keeps nothing.

## The sweep's memory

The daily sweep held the name of every result. With a listing of 1.5 million, a debug build's peak was 176 MiB, and is now 66 MiB.
Grouping a sorted listing would do in one pass, but S3's directory buckets do not list in order, and a mistake deletes results. So it keeps only the names that have an old object, and lists again to drop those that have a new one too.
Results are deleted at their age, so few are old. After a restore, or with a batch that ran for days, more are.

## Deletions

A server without `DeleteObjects` never got a leader. The library has a setting for that, but most deletions are of one to three objects, and a plain `DELETE` is free on S3. So it is now always used.

## Credentials

The library renews five minutes early, holds all requests up while it retries, and then fails them. A fall-back on errors alone would not do, since 15 s of retries outlast the leader's lease of 4 s.
So what it last gave is used for 230 s, and it is asked again in the background. This was tested against a stand-in for the library's provider, and not against a real service.

## Other clouds

`az://` uses the library's own client. On Azurite 3.37, two controllers passed a result of 25 MB, 30 episodes through a killed leader, a backup and a restore. CI has only a mock of its conditional write.
With the emulator the library filters listings itself, so the real service's `startFrom`, on which the log relies, is untried. So are identities other than an account's key, which get no help with a failed refresh.

GCS would take as few lines. It was left out, since no server for the XML API that the library speaks was at hand, and a farm is only as sound as its store's conditional write.
