# Teams' tokens, and what belongs to a team

One token granted everything, and also derived the TLS authority's private key. So whoever could submit a test could delete
another team's night, or pose as a node.

## The token

One token and one address had to stay all that a caller needs.

| design | why not |
|---|---|
| Hand out the authority's certificate beside the token | A second thing to copy into every CI job. |
| Put a hash of the authority in the token, as kubeadm's join does | The server would have to send its root, and `--print-ca` could no longer work offline for curl and Python. |
| Put the whole certificate in the token | About 450 characters. |
| Signed tokens with no state | Revoking and listing need state anyway. |
| **The authority's public key and 22 random bytes** | Chosen: 87 characters. |

`--print-ca` rebuilds a certificate around that key with a blank signature. No verifier checks a trust anchor's own signature:
rustls, curl and Python's OpenSSL are tested. The store has only a hash.

Any controller can see that a token names this farm, and so refuses strangers with no leader. Only the leader knows whether it holds. Every
route that carries a team's data goes through the leader, so revoking needs no message to the followers: each token has a cancellation, which ends its
handlers, bodies and WebSockets. The price is that teams' downloads do not use the followers' route to a folder. Signed URLs still serve them.

## Rights

One `match` gives each route's need, and a route that it lacks is the operator's. So a forgotten route is closed. The two extractors of a batch's and a cluster's
id check whose it is, and a handler cannot get either without them. A test has the whole table, and fails if the API's description has a route that it lacks.

## Names

A team's batch has the key `NAME@TEAM`, and the operator's keep their bare names. So no stored key changed, nothing is migrated, and a verdict's team follows from its batch.
Letting the operator's bare name fall back on the only team that has it was dropped: a second `cancel night --delete` would have deleted a team's.

## Uploads

A digest is no secret: it is in reports, and a short file's can be guessed. One copy for each team would have meant a team in every object's name, in the agents' caches and in the swarm.
Instead the store lists each file's holders, and a team becomes one by sending the bytes. That is why a team's uploads go through the leader: with a signed URL, "it is there now" would not
show who had sent it.

## Trunks

A trunk's key has the digests of its files, so another team could not have named it without them. But it has the guests' random keys, and its 50 branches would be a budget that others could spend. The team is
hashed into each key at the two places where keys enter the farm. A field of the episode would have done that in one, but it would have gone into results and recordings, which must replay for any team.

## Found on the way

A restored backup brought revoked tokens back. `restore` now drops those that the store no longer has. If the store is lost too, nothing knows.
