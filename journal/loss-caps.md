# What one cheat can cost the agency

## The problem
A loss was payable if its payer had the money on the losing branch. But a cheat can sign any number of branches. At `aa378f8`,
one grant of 50.00 and 400 rivals to a friend gave 20,000.00 of payable losses, in a network that had 6,950.00, and the audit passed.
And one double-spent cent bounced a friend's payment of 50.01: he kept his 50.00, and the file listed 50.01.

| On real processes (`crates/kestrel/tests/fraud.rs`) | Payable at `aa378f8` | Now |
|---|---|---|
| 400 rivals to a friend | 20,000.00 | 50.00, and 19,950.00 listed for a person to decide |
| One bad cent | 50.01 | 0.01, since the stall recovers 50.00 |

## What he really had
The options that were not chosen were reasoned about, and each is an attack in `crates/agency/tests/losses.rs`.

| The cap is | How he raises it |
|---|---|
| All that he was ever paid | A friend pays him the same sum back and forth. |
| His highest settled balance | A ring of n keys pools n grants and passes the pool round, for n caps of n grants each. |
| That, less what cheats paid him | A mule stands between each two. |
| **That, but no more than reached him without passing through any cheat** | Chosen. The caps of a ring add up to no more than the money that it had. |

The last uses the search of [provenance](provenance.md), back to the agency instead of to the last checkpoint.
It [once had a limit](b18-exports.md), which lowered the cap of money with a long history.

## Sharing it
The blocks cannot tell a friend from a victim. In proportion to the losses, one friend with 400 claims takes nearly all. In order of
arrival he takes all, since he knows first. So the victims share equally, and each further share costs the cheat an enrolled key.

## A cap in each file is not enough
I first meant to cap each export alone. But a loss moves on: once paid, the friend signs a payment that bounces to a second friend,
and the next file names her, under the same cap. So a row is now a total for one cheat and one victim, and the idempotency keys of these
payments start with a hash of the cheat. The agency's wallet log then adds up what was paid for him, with no new store.

A decision to pay more is a row signed by the agency's key, with a name and a reason, in the export that it was based on. The audit checks it.

## What remains
- A cheat with a friend can still double his money once.
- Compensation is clean money, and a cap that was paid can shrink when an earlier cheat is found. So a ring that spends one key
  for each payout gets more. The blocks do not say which grants were compensation.
- If the agency's disk is lost, so are the sums paid. Every capped row is then [held back](b08-agency-paid-twice.md) for a person.
- A losing branch is believed at the face value of what it received, so that the victim of two cheats in a row is listed. A ring can
  inflate the *listed* loss that way, but not the payable one.
