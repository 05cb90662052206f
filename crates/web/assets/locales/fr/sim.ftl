sim-title = Simulateur Kestrel
all-agree = { $count ->
    [one] Un nœud complet est en marche
   *[other] Les { $count } nœuds complets en marche sont d’accord
}
views-differ = { $views } vues différentes

## The map

map = Le réseau maillé
valley = Vallée { $number }
name-ledger = Grand livre
name-gateway = Passerelle { $number }
name-phone = Téléphone { $number }
name-cheat = Tricheur { $number }
name-twin = { $person } { $number }
kind-light = léger
cut-link = Couper la liaison entre { $a } et { $b }
heal-link = Rétablir la liaison entre { $a } et { $b }

## The double spend

spend-title = Le même argent, deux fois
spend-about = { $cheat } a une même clé sur deux téléphones. Les vallées sont isolées, et il dépense tout ce qu’il a dans chacune.
spend-stage = Provoquer une double dépense
spend-again = En provoquer une autre
spend-staging = D’abord tout est rétabli, et { $cheat } reçoit de l’argent. Puis vient la crue.
spend-failed = Impossible de la provoquer : { $why }
was-paid = { $payee } a reçu { $amount }
holds-proof = Preuve de la fraude
some-of = { $number } sur { $all }
tally-light = Portefeuilles légers étrangers au paiement gagnant, qui ne le jugent donc jamais : { $count }
tally-behind = Nœuds arrêtés ou pas encore informés : { $count }
lesson-known = { $cheat } a déjà été pris, et ses bénéficiaires ont pu être avertis. Relancez le simulateur pour un tricheur que personne ne connaît.
lesson-split = Chaque côté croit le paiement qu’il a vu. Rétablissez la crête, et regardez-les s’accorder.
lesson-agreed = Personne n’a voté : le plus petit hachage gagne. Cela reste provisoire jusqu’au retour d’une liaison montante.
lesson-final = Le grand livre a ancré un paiement. Rien ne peut plus le déloger.

## Links and nodes

links-title = Liaisons
links-slow = Ralentir, pour observer
links-hint = Cliquez sur une liaison pour la couper ou la rétablir. Les points montrent le trafic.
cut-ridge = Couper la crête
heal-ridge = Rétablir la crête
cut-uplinks = Couper les liaisons montantes
heal-uplinks = Rétablir les liaisons montantes
nodes-title = Téléphones
nodes-hint = Chacun est un vrai processus. Cliquez sur l’un d’eux pour ouvrir son portefeuille, ou pour le tuer. Les portefeuilles et la console connaissent chacun par le code sous son nom.
node-holds = Détient { $blocks } blocs, dont { $provisional } provisoires.
node-holds-light = Un portefeuille léger : il ne juge que les paiements de son titulaire. Détient { $blocks } blocs.
node-starting = Il ne répond pas encore.
node-down = Son processus est mort. Son disque est conservé.
open-wallet = Ouvrir le portefeuille
open-console = Ouvrir la console
node-kill = Tuer
node-restart = Redémarrer
