# The merge with phones: where the time goes

## The problem
Every published time to agree was for two bare full nodes. A review added 300 light wallets and a ledger, and 521 s became 774 s.
So the benchmark of the main job now has them: `bench/merges.py KESTREL`. `bench/merge_phones.py` says what each figure means.

## The question for a larger machine
How long does the merge take at full size with no phones, with 300 and with 3,000, and where does the time go?
It needs 32 cores that run nothing else. On a shared machine 3,000 wallets would measure the scheduler.
