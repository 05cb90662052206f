sim-title = Kestrel simulator
all-agree = { $count ->
    [one] One full node is running
   *[other] All { $count } running full nodes agree
}
views-differ = { $views } different views

## The map

map = The mesh
valley = Valley { $number }
name-ledger = Ledger
name-gateway = Gateway { $number }
name-phone = Phone { $number }
name-cheat = Cheat { $number }
name-twin = { $person } { $number }
kind-light = light
cut-link = Cut the link between { $a } and { $b }
heal-link = Heal the link between { $a } and { $b }

## The double spend

spend-title = The same money, twice
spend-about = { $cheat } has one key on two phones. The valleys are cut off, and he spends all that he has in both.
spend-stage = Stage a double spend
spend-again = Stage another
spend-staging = First all is healed, and { $cheat } gets some money. Then the flood comes.
spend-failed = It could not be staged: { $why }
was-paid = { $payee } got { $amount }
holds-proof = Proof of the fraud
some-of = { $number } of { $all }
tally-light = Light wallets that have no part in the winning payment, and so never judge it: { $count }
tally-behind = Nodes that are down or have not heard yet: { $count }
lesson-known = { $cheat } has been caught before, so his payees may have been warned. Start the simulator again for a cheat whom nobody knows.
lesson-split = Each side believes the payment that it saw. Heal the ridge, and watch them agree.
lesson-agreed = Nobody voted: the lower hash wins. It stays provisional until an uplink returns.
lesson-final = The ledger has anchored one payment. Nothing can displace it now.

## Links and nodes

links-title = Links
links-slow = Slow, to watch
links-hint = Click any link to cut or heal it. Dots show traffic.
cut-ridge = Cut the ridge
heal-ridge = Heal the ridge
cut-uplinks = Cut the uplinks
heal-uplinks = Heal the uplinks
nodes-title = Phones
nodes-hint = Each is a real process. Click one to open its wallet, or to kill it. Wallets and the console know each person by the code under the name.
node-holds = Holds { $blocks } blocks, { $provisional } of them provisional.
node-holds-light = A light wallet: it judges only its owner's payments. Holds { $blocks } blocks.
node-starting = It is not answering yet.
node-down = Its process is dead. Its disk is kept.
open-wallet = Open the wallet
open-console = Open the console
node-kill = Kill
node-restart = Restart
