# Six full catchments on many machines

[The last run of the whole valley](whole-valley.md) did not settle. Since then the formats, stamps, roll-ups and a catchment's start have all changed.

## The question
One machine holds one catchment, and can lose neither its power nor its database. So it leaves this open:

**Do the ledger, its notaries and six real catchments of 6,667 phones keep every promise when machines fail at the peak? Does every saved payment settle, and every phone agree, within 300 s of the last fault?**

And a second: what still grows with the number of phones at the ledger and on the uplinks, and so can replayed gateways stand in for the other 360,000?

Half a catchment only just holds on 8 cores, and the machines differ. So each catchment gets 32 to 48 cores, which makes this no test of 400 phones a core.
