# Named grants

**The problem.** Following the operator's guide paid a round twice. A grant was identified by a hash of its programme, payee and reference, kept only in
the agency's wallet log. So anything that changed the reference made a new grant: adding the column, renaming it, or a spreadsheet turning `00101` into `101`.
So did a programme's name typed again with a full stop or without an accent. After a lost disk, every earlier payee was "doubtful" in every programme for ever.
An agency that was restored while cut off signed grants that were later rejected, and nothing paid them again. A review on real processes showed all of these.

**The decision.** A grant's block carries 32 bytes: 24 for the programme, an ordinal among that payee's grants in it, and how many a person has approved.
It is signed only if the winning chain lacks that programme, payee and ordinal. The same rule signs the agency's named losers again. A row that matches no
payment is held back if the programme has paid its account anything.

## What the name holds
Only the last option was built. The byte counts are arithmetic.

| Option | Bytes of names in a round of 400,000 | Why not |
|---|---|---|
| The old key, a hash of programme, payee and reference | 12.8 MB, or 640 s of a 20 KB/s link | It cannot answer "has this programme paid this account?" |
| Programme, and a hash of the reference | The same whenever a file has references | Two branches with `101` and `00101` would both be paid. A short reference, such as an identity number, can be found from its hash. |
| Programme and ordinal | 32 for each run of equal names | An interrupted file with several rows for one account cannot be told from a file with added rows. |
| **Programme, ordinal and approved count** | The same | |

The first draft had the reference in the name. It was dropped once it was clear that a bundle codes a repeated name once. References stay in the wallet log, under
the same keys as before, which also recognises what earlier versions paid. Where the log has lost a payment's reference, rows are matched by amount.
Matching by amount always would be simpler, but a second file with a real second grant of the same amount would then be called paid.

The review proposed holding a row back only if the file no longer has the reference that was paid. That pays twice when a corrected list is pasted below the old one.

Rows are confirmed by line. A switch that confirms all would repeat the bug: in the guide's own case every row is held back, and only one is new.

## Programmes
Requiring `programmes --create` before every payment would break every script. So the command line still starts a programme from a new name, unless that looks like an earlier one.
Nine bytes of the name on the chain are the kind and a hash of the name without accents or punctuation, so that check survives a lost disk. Treating such names as
equal was rejected earlier, since "gạo bà" and "gạo ba" are different words. Asking costs one flag. A mistyped letter is noticed only while `programmes.json` has the earlier name.
"Juni" and "Juli" are asked about needlessly.

## Payments of earlier versions
Their keys are hashes, so nothing says which programme made them. The code used to try up to 60 spellings of each name for each row, and still missed some. That is deleted.
An account with such a payment is now held back until a person says that the programme is new. This breaks a script's next round on an upgraded network, and the changelog has the step.
The alternative, paying with a warning, would pay `101` again. Only payments before the agency's first named block count, so a new network never sees this.
Format 9 makes every earlier build refuse the folder, so the marker `wallet-keys.log` is gone too.

## The cost
One file of 400,000 rows with references, on a forged network with a ledger, in the dev profile. Three runs of each version went side by side on a
heavily loaded machine, so the times are the agency node's processor seconds. Reading and naming were built together, and were not timed apart.

| | 4dd88e3a | Named |
|---|---|---|
| Dry run | 6.3, 6.1, 6.5 | 6.0, 5.9, 5.9 |
| `--pay` | 63, 65, 57 | 56, 65, 56 |
| The same again, paying nothing | 14.5, 14.5, 14.4 | 14.3, 15.4, 14.0 |
| The agency's heap afterwards, MB | 494, 494, 492 | 408, 456, 408 |
| The agency's folder, MB | 658 | 761 |
| The ledger's folder, MB | 774 | 828 |

The times do not differ. The folders are larger, by about 270 and 140 bytes a grant, which is more than the 32 of a name. That was measured straight after the round,
and was not looked into. The bytes on a link were not measured.

## What remains
- A person who creates an old programme as new, and has also changed its references, pays it again.
- If two branches paid one account from files that list different households for it, the account gets the larger number of grants. Their amounts are right if one file has all the other's rows.
- A row for an heir is held back only once the agency's node has the anchored `close`.
- Compensation, and grants for a send, are not named yet, and still have doubtful rows.

## Tests that changed
| Test | Before | Now, and why it is as strict |
|---|---|---|
| `grants_are_paid_once_whatever_is_killed_or_lost` | After the wipe, the file and the mint are refused. | They succeed and sign nothing. The same total is asserted, and the reserve too. |
| `a_lost_disk_lets_no_cap_be_paid_again_and_no_name_mint_again` | The mint is refused for "no record". | It is refused for "another amount". The reserve is asserted as before. |
| `a_mint_that_lost_is_not_called_minted`, now `…is_made_again_once` | The command reports the rejection. | The ledger has the money once before the command is run, and the command mints nothing. |
| `agency_backup_while_the_ledger_is_away`, an expected failure | The forked block itself must move the money, which the rule forbids. | With the same steps, the final balances of the agency and both residents are exact. |
| Two tests of `wallet-keys.log`, and those of guessed spellings | | Deleted with their mechanisms. A test on a folder that 4dd88e3a wrote replaces them. |
