# The whole valley

Written by someone who wrote none of the product.

## The question
No run has had light wallets on more than one machine. One machine of 32 cores holds one catchment, and cannot lose its power.

**Do one ledger, its notaries and the feed keep their figures and every promise with many real catchments, when machines fail at the peak?**

A catchment of 6,667 phones [does not yet join](whole-catchment.md), and one of 2,500 does. So 40,000 phones are sixteen catchments.
Each needs about 25 GB, which is a machine of 8 cores. The other 44 gateways, three database servers and four notaries need nine small machines more.

A second question needs five small machines for five minutes: does today's code still sync all that it confirms? `kestrel sim power-cuts` last ran before light wallets existed.
