# B3: a walker never brought back what a full node had lost

A tester found this on real processes. Two full nodes, joined only by a walker, had merged. One went back to an old or an empty disk. It got the other's blocks again and never its own:
632 of 1,232 after 40 visits. It told a balance of 50.00 for 20.00, and then signed over its saved payment.

**Cause.** Three things that were known of a node outlasted its restart, which may be on another disk. The tester found the first. Reading found the others, and each has been reproduced on virtual time.

| What was remembered | What it did | Fix |
|---|---|---|
| The packer left out the blocks that the reader's bundles had brought. | They never went back. | It leaves them out only while the reader's advertisement has the incarnation of those bundles. |
| A restarted reader took up its old request, which says how much of the packer's log it holds. | It based each later request on that bundle, so it never filled the gap while the packer's log grew. | The bundle of such a request is no base for the next. |
| The packer held the lost disk's advertisement, with a higher serial number. | If a different walker came, the reader's new ones were ignored for up to 90 days. | A full node answers a lower number from another incarnation with the advertisement that it holds, as light wallets do. |

We also read what sessions, gossip, witnesses, errands and a light wallet's watches know of a peer. That ends with the link, or is asked again.

**Tests.** The three in `old_disks`, in the device's `merge` suite. Each fails without its own fix. The tester's cases now merge in three visits, with the right balance and no fork.

**Cost.** A restart cannot be told from an old disk. So after any restart of a reader, one bundle from each packer has all that the reader's checkpoint does not anchor, including what she sent herself,
as after a packer's restart. If that is over 24 MB it cannot be carried. A walker who is new to the reader needs one more round trip. No format changed.

## A request that was still open on the old disk
A review suspected that an old disk can use a request's number again. A search over 36 cases of an old disk found two in which the reader had not got her blocks back after 12 round trips.

**Cause.** The old disk had a request open that the lost one had finished. The packer had dropped that bundle, and packs one request only once a day.

**Fix.** It now packs it once more for each incarnation of the reader. `a_request_that_is_still_open_on_an_old_disk…` failed before.

**Cost.** One more bundle after a reader's restart, if the packer no longer has the first. The reader's budget pays for it. No format changed.

A *new* request can also get a number that the lost disk had used, if both advertisements have the same serial number. The search found no harm from that, so nothing was changed.
