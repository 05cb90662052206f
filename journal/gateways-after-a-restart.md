# Sixty gateways after a restart in a backlog

**The question for a separate machine:** what do the ledger and sixty gateways wait for in `stampede.py restart`, at 400,000 accounts?
The run needs 8 cores and 30 GB for ten minutes, which the shared machine cannot spare. One machine of that size answers it, and one more runs the 1,000 phones of `long-outage` and `road`.
