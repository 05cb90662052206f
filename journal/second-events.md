# A second restart or restore undid a fix

**Found by** independent tests of the clients and of the core. The stand-in's case was found by reading.

| How it showed | Cause | Fix | Tests |
|---|---|---|---|
| A part of a sale lost, and was repaid while the till was not asking. After a restart the till refused the sale. | A resumed request took only payments whose notes name it, and a repayment has no note. | A repayment of one of its parts counts as naming it. | two `restart_strands…` in `second_events.py` |
| A second restore of one backup showed a final payment as provisional. | The guard's finality serial followed the old folder downwards. | It never falls. The folder's serial is raised to it, once the folder has recorded that it is old. | `second_restore_makes…`, `finality_under_a_root…` |
| So did a first restore on a full node that a stand-in served. | The guard kept the serial only of the light role. | It keeps that of whichever light wallet serves the owner. | `finality_under_a_root…` |
| A backup that ended in a longer dead branch made the guard forget the owner's last block. | The higher sequence number was taken for the later block. | The wallet log's block is the later one only if the folder has the guard's. | `a_backup_with_a_longer_dead_branch…` |

**Cost.** One record and one sync after a restore, and when a stand-in begins to serve.

**What remains.** Until a restored wallet learns that its longer branch is dead, it can sign on that branch, as any cut-off wallet can. Such a payment loses, and is repaid.
