# B2: a wallet with an empty disk signed over its own saved payment

## How it showed
An owner lost her disk, and signed a sequence number that she had used. Her saved payment ended `lost`, and she was a cheat for good. An automatic claim was enough.

## Causes and fixes
A time-out, or the word of a node that was behind, was taken for an answer. [The rule](../docs/protocol.md#when-an-owner-may-sign) is now one for both roles.

| Cause | Fix |
|---|---|
| A full phone took any neighbour's word. A light wallet took a cut-off certified node's, at once or after 10 or 30 minutes. | A lost chain waits for the ledger's answer to a fresh challenge. Only the owner can overrule that. Three timers are deleted. |
| The wait was in memory, so a restart ended it. | It is an entry of the wallet log, synced before the other log is written. |
| A gateway vouched while it fetched a backlog, and spoke for the ledger before it was level. | It does neither. The first lasts at most 120 s, or a dripped bundle would stop a village. |
| The ledger's answer hid a block that waited at a gateway on the way. | That gateway signs its own answer in the ledger's place. To append its head would have let a later relay strip it. |
| The 12 s of listening ran out while she was alone. | They run from a neighbour's answer. |

The first version passed every head query on to the ledger, so one key could have filled an uplink. A level gateway now answers all beyond one a second.
The new tests also found that a full node's `caught_up` was not synced, so that a power cut could leave a village with no node that vouches.

## Tests
`crates/device/tests/light/waits.rs` runs each case with a light wallet and with a full phone. `known_faults.rs` has the first report, `browser/overrule.test.js` the page,
and `regressions/run KESTREL B2` real processes. A case or a rig that set a wallet up from a bare key with no ledger now overrules first.

## Cost
- A wallet with an empty folder, whose key is not new, cannot sign while the ledger is out of reach, until its owner overrules. With the ledger in reach it takes 12.1 s, as before.
- Each start costs one small query and its report, which may cross the uplink.
- The wallet log has a new kind of entry, which an earlier build cannot read. No message changed its format, but `HeadRequest` and `HeadReply` now cross circuits.

## What no rule can cure
`wiped_wallet_loses_saved_payment` still fails. Take two runs.

1. She pays, a neighbour witnesses it and walks out of range, and her disk is lost.
2. She does not pay, the same neighbour walks out of range, and her disk is lost.

Her disk is empty in both, and every node in reach, the ledger among them, holds the same blocks and gives the same answers. So her device does the same in both.
If it ever signs, it forks in the first run. If it never does, every lost phone ends its account, since any absent device may be a witness.
Calling a payment saved only once the ledger has it would part the two runs, and would end offline payment. The harm is smaller than it was: the payment must now be on no
device in reach, and she pauses for each new link until her first signature.

## What was tried against it
Each finding has a test in `waits.rs` that failed first.
- A chain that had come back was only in the role's log until she next signed. After a change of role, or the loss of that log, the wallet log still said that nothing was missing,
  and she forked beside a stale kiosk. The wallet log now names that block until she signs. If it is then on no disk, she must overrule.
- A ledger that knew that it had lost checkpoints still told a wiped wallet where her chain ended. It now puts head queries off until it has them back. One that is only listening still answers.

## A block that came back before the rest of her chain
The simulation found this, in seed 9942037. A light neighbour gave a wiped wallet her last ten blocks back, and later lost its own disk. A new ledger key then made her drop them with their void leaf, and she signed over the first.

**Invariant.** A signed block of hers that her store has had back is durable there and named in her wallet log, whether or not she can sign after it yet.

The device did both only for her *head*, and a light wallet has none while it still reads the settled part of her chain. So a plain power cut in that time lost the blocks of a second answer too, and she forked.
It now goes by the last block that the store holds (`View::last_block`).

The test is `so_does_a_wiped_wallet_that_still_lacks_her_earlier_blocks` in `device/tests/light/ledger_key.rs`, with a power cut, a new key, and both.
The cost is a sync and an entry in the wallet log for each answer that brings later blocks. If those are then lost everywhere, she must overrule where she used to fork.
