# The promises and overload, late in the round

## The promises
An independent test of the core wrote a load and a checker, which caught all ten lies that were planted in a record.
At 4727a333 it judged 14 records, with about 6,800 saved payments and 600 faults. No money was lost or paid twice, and no final outcome changed.

| Result | Promises |
|---|---|
| Broke, and is fixed | P20 and P32 ([a second part](retry-of-a-second-part.md)), P113 ([an inherited sale](inherited-own-sale.md)), P206 |
| Broke, and is fixed in part | P21 ([a full disk](start-over-a-quota.md)), P47, P52 and P53 ([a closed phone](closed-wallet-answers.md)) |
| Broke in known ways | P203, since notes go with a disk; P132, for a second; P34, while a receive is anchored before its send |
| Held | P1 to P11, P15 to P19, P22 to P31, P33, P35 to P40, P44 to P46, P48, P49, P54, P59, P60, P67, P71, P75, P77, P84, P85, P89, P90, P94, P110 to P112, P116, P117, P120, P121, P130, P131, P143, P160, P162, P164, P213, P214, P225, P229, P238 |
| Not exercised | All others |

Independent tests of the clients and of the operator's tools broke P15, P17, P46, P49, P76, P82, P89, P98, P126, P144, P203, P225, P241 and P244 to P246 with directed cases. Those finds have files of their own.

## Overload
`bench/overload.py --phones 1000 --seed 40713`, release builds.

On an idle machine, with `--warm --phases double`, a973a480 and 1a956fb3 ran three times each in turn. No payment was late in any run, and all balances were right.
Processor time was 434, 464 and 450 s against 464, 448 and 456 s. So twice the peak is no overload there.

At 3d1cdc8b, on a machine that builds kept 95% busy, `double` **missed:** it recovered in 103 s, with 52 misses. `starve` then had no late payment, and all balances were right.
