# A fail-over that stopped settlement for good

**Found by** [the first run of six full catchments](six-catchments.md). The primary's machine was destroyed, the synchronous standby was promoted 16 s later, and the ledger never signed again. Nothing was lost.

## Two causes
1. **The other standby could not follow.** It had received 112 bytes more of the log than the promoted one, so Patroni rewound it. A rewound server replays from where the last common checkpoint began, which was 198 MB back.
   The new primary kept only Patroni's default of 128 MB, and its first checkpoint had just removed the rest. With no standby, no commit is confirmed. `sim failover` had never met this, we infer because it writes too little log.
2. **The synchronous standby may never be promoted.** The test for the first cause found this one. Patroni refuses a standby that lacks over 1 MB of the primary's log, though this one has every confirmed commit, and the other may not be promoted at all.
   A single checkpoint of a backlog writes several megabytes (calculated).

## Options
| Option | |
|---|---|
| Keep `max_wal_size` at 4 GB, and keep as much log | Safe, but `pg_rewind` copies all of it. In the run it took 9 s over 1.1 GB, so a fail-over would take about a minute (calculated). |
| **512 MB between checkpoints, 1 GB kept, and no limit on the lag** | Chosen. `max_wal_size` is a soft limit, so twice as much is kept. A backlog now takes more checkpoints of the database, which was not timed. |
| Quorum commit, which promotes the standby that is further ahead | It would need no rewind. But the fence and the ledger's check of a commit are made for one synchronous standby. Not tried. |

## Every run of `bench/rewound_standby.py`
It stops the synchronous standby's receiver, writes 60 MB that nobody confirms, and kills the primary. The disks were in memory.

| Recipe | Commits resumed |
|---|---|
| As it was | Not in 60 s: nobody was promoted. |
| With no limit on the lag | Not in 60 s: the rewound standby asked for a segment that had been removed. |
| With both changes | After 18 s, three times out of three. |

Earlier forms of the test wrote only 30 MB, which a socket's buffer can hold, or let the checkpoint end before the log had grown. They passed, or rewound nobody, on a recipe that is broken.
