# Versions

Phones in a flood cannot be updated together, and until now a peer of another build was either refused in silence or
banned for sending bytes that were no message. [docs/versions.md](../docs/versions.md) has what was built.

## Where to agree
| Option | Why or why not |
|---|---|
| ALPN, one name a version | It is the standard way, and costs nothing. But it fails before either end has proved its key, and the alert does not say which end is behind. Any stranger could then put "update your phone" on a page. |
| A first message on the link | It costs half a round trip before anything else can be said, or else the first messages must never change. |
| **A range in the certificate** | Four bytes, no trip, signed by TLS, and read together with the enrolment. |

The dialler finishes its handshake first. If it hung up at once, its own certificate would never leave, and the listener
would learn nothing. So only the listener hangs up.

## Optional messages
Skipping every unknown variant would be simplest, but then garbage is no offence either, and a message that matters could be
dropped in silence. So one variant, `Optional`, has a kind and opaque bytes, and all others belong to the agreed version.

## Golden tests
A list of sample messages goes stale when somebody adds a kind. `serde-reflection` traces a schema, but must be told of each
nested enum, and it knows types by their bare names, of which we have several `Message`. So the test has a deserialiser of
its own that makes up a value for every variant.
