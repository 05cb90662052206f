console-title = Console Kestrel
role-ledger = Grand livre Kestrel
role-agency = Agence Kestrel
role-registrar = Kiosque Kestrel
role-gateway = Passerelle Kestrel
tab-overview = Vue d’ensemble
tab-grants = Aides
tab-enrol = Inscrire
agency = L’agence
notice-equivocation = Alerte : le grand livre a signé deux points de contrôle sous un même numéro. Plus rien ne devient définitif avant que l’agence désigne une nouvelle clé de grand livre.
notice-catching-up = Ce nœud ne s’est pas encore mis à jour auprès d’un autre, et n’affiche donc aucun chiffre.
notice-no-uplink = Ce nœud n’a pas de liaison avec le grand livre. Rien ne devient définitif ici, sauf si un voisin en a une.
notice-awaits-gateways = Rien ne peut devenir définitif. Le grand livre a redémarré, n’a pas de notaires, et attend une passerelle isolée. Prévenez son opérateur.
notice-awaits-notaries = Rien ne peut devenir définitif. Trop peu de notaires du grand livre répondent. Prévenez son opérateur.
notice-behind = Rien ne peut devenir définitif. La base du grand livre a perdu des points de contrôle, et doit d’abord les récupérer.
notice-unavailable = Rien ne peut devenir définitif. La base du grand livre ne répond pas. Prévenez son opérateur.
notice-disk-full = Rien ne peut devenir définitif. Le disque du grand livre est plein. Prévenez son opérateur.
notice-replaced = Ce grand livre ne signe plus, car l’agence a désigné une nouvelle clé.
notice-absent-notaries = Ces notaires ne répondent pas : { $hosts }.

## Money

issued = Argent émis
checkpoint = Point de contrôle { $number }
settled = Réglé
settled-means = Sur les comptes des gens, et définitif
provisional = Provisoire
provisional-means = Sur les comptes des gens, pas encore définitif
unclaimed = Non retiré
unclaimed-means = Envoyé, et aucun téléphone ne l’a retiré
forfeited = Retenu
forfeited-means = Arrivé trop tard pour un paiement rejeté
reserve = Réserve de l’agence
reserve-means = Émis, et non versé

## Standings

standings = Comptes signalés
column-address = Adresse
column-standing = Motif
no-flagged-accounts = Aucun n’est connu.
standings-mean = Les commerçants attendent que les paiements d’un compte signalé soient définitifs. Signalés : { $flagged }. Régularisés par le grand livre : { $cleared }.
standing-good = Sur le point d’être régularisé
standing-conflict = Utilisé sur deux téléphones, pas encore régularisé
standing-arrears = Doit de l’argent pour un paiement rejeté
standing-cheat = A pris deux fois le même paiement
standing-closed = Fermé par l’agence

## Gateways

gateways = Passerelles
linked = Reliée
minutes-ago =
    { $minutes ->
        [0] Coupée à l’instant
       *[other] Il y a { $minutes } min
    }
hours-ago = Il y a { $hours } heures
no-gateways = Aucun contact entre une passerelle et le grand livre n’est connu ici.
backlog-means = L’arriéré compte les blocs qui n’y étaient pas définitifs au dernier contact.
own-uplink = C’est la liaison de ce nœud avec le grand livre. La console du grand livre liste toutes les passerelles.

## Tables

column-gateway = Passerelle
column-contact = Dernier contact
column-backlog = Arriéré
column-signer = A signé deux fois
column-verdict = Étape
column-rejected = Paiements
column-owed = Reste dû
column-repaid = Repayé
column-payable = À payer
column-payment = Paiement
column-account = Compte
column-taken = A pris
column-recovered = Récupéré
column-line = Ligne
column-fault = Erreur
column-programme = Programme
column-mint = Émissions précédentes
column-date = Date
column-grants = Aides
column-amount = Montant

## Double spends

double-spends = Doubles dépenses
no-double-spends = Aucune n’est connue.
losses-total = { $lost } restent dus pour les paiements perdants. { $repaid } ont été repayés.
above-caps = { $above } de plus dépassent ce que les comptes avaient réellement. Pour les payer, il faut approuver chaque paiement.
spend-title = Une double dépense de { $lost }
spend-can-flip = Le grand livre n’a pas encore choisi. Le gagnant peut encore changer.
where-it-went = Où est allé l’argent
signed-twice = A signé deux fois
fate-won = A été payé
fate-owed = On lui doit { $owed }
fate-repaid = A été repayé
fate-written-off = D’avant la mise à niveau
goes-on = et ainsi de suite
who-lost = Qui a perdu combien
nobody-lost = Aucune perte n’est connue.
loss-means = Qui a dépensé le mauvais argent doit ce paiement à son tour, et le rembourse quand son propre argent arrive.
proof = Preuve
proof-means = Une même clé a signé ces blocs différents, chacun sous son numéro { $seq }. Chacun peut le vérifier avec « kestrel audit ».
branch-won = Gagne
branch-lost = Perd
branch-waiting = Attend son passé
pays = Paie { $amount } à
pays-nobody = Ne paie personne
fact-block = Bloc
fact-signed = Signé le
fact-signature = Signature
fact-aggregate = Signature agrégée
fact-account = Compte
fact-registrar = Inscrit par
fact-key = Clé publique
proof-checkpoint = Le grand livre a vérifié sa signature, et l’a ancré dans un point de contrôle.
proof-far = Un bloc bien plus tardif de cette branche porte la signature.

## Forfeits

forfeits = Retenues
no-forfeits = Rien n’a été retenu.
forfeit-payer = Payeur
forfeit-payee = Destiné à
forfeits-means = Le grand livre a rejeté ces paiements avant l’arrivée de l’argent du payeur. Cet argent lui a ensuite été retiré, et n’est sur aucun compte. L’indemnisation le verse au bénéficiaire. Paiements au total : { $all }.

## Export

export = Exporter
export-postings = Écritures, CSV
export-losses = Pertes, CSV
export-forfeits = Retenues, CSV
export-means = Pour un auditeur, « kestrel export » ajoute les preuves.

## Minting and grants

mint = Émettre
mint-amount = Montant à émettre
mint-name = Nom de cette émission
mint-name-means = La référence d’un bailleur, par exemple. Un même nom n’émet jamais deux fois.
mint-confirm = Émettre { $amount } ? C’est irréversible.
minted = { $amount } émis.
mint-unsaved = Aucun autre appareil ne l’a encore. Cela partira tout seul.
minted-before = Ce nom a déjà émis { $amount }. Rien de nouveau n’a été créé.
mint-anyway = C’est de l’argent nouveau : l’émettre
name-unknown = Son nom n’est pas sur ce nœud
programmes = Programmes
choose-programme = Choisissez-en un, ou créez-le d’abord
new-programme = Nouveau programme
new-programme-means = Créez-en un par distribution, comme « Vivres de mai ».
began = A-t-il payé quelqu’un avant la mise à niveau de Kestrel ?
began-after = Non, il est nouveau
began-before = Oui, ou je ne sais pas
create = Créer
create-anyway = C’est un autre programme : le créer
created = Créé, et choisi pour payer.
created-before = Ce programme existe déjà. Il est maintenant choisi pour payer.
pay-grants = Verser des aides
programme = Programme
programme-means = Un programme paie chaque compte une fois. Choisissez le même pour reprendre après une interruption.
file = Fichier
file-means = Un CSV avec une colonne « adresse », et une colonne « montant » (12,50) ou « cents » (1250).
file-changed = Le fichier a changé depuis votre choix. Choisissez-le de nouveau.
read-cents = Lu dans les colonnes « { $address } » et « { $amount } ». 1250 paie 12,50.
read-units = Lu dans les colonnes « { $address } » et « { $amount } ». 1250 paie 1 250,00.
spread = Minimum { $smallest }, médiane { $median }, maximum { $largest }.
warning-no-rows = Le fichier n’a aucune ligne.
warning-ignored-column = La colonne « { $column } » est ignorée.
warning-note = Ignorées comme des notes, sans adresse ni montant. Lignes : { $lines }
warning-exponent = Le tableur a pu arrondir les montants écrits comme 1,25E+05. Lignes : { $lines }
warning-large = Au moins dix fois le montant habituel de ce fichier. Lignes : { $lines }
warning-small = Au plus un dixième du montant habituel de ce fichier. Lignes : { $lines }
warning-shared-account = Plusieurs lignes paient le même compte. Lignes : { $lines }
warning-strangers = Aides à des comptes absents du registre : { $count }
warning-repeat = Un autre programme a versé les mêmes montants à la plupart de ces comptes depuis une semaine. Est-ce vraiment une nouvelle distribution ?
check = Vérifier d’abord
due = À payer
paid-before = Déjà payé
faults = En erreur
faults-means = Écartées
fault-columns = Elle n’a pas autant de colonnes que la ligne qui les nomme.
fault-quote = Un guillemet reste ouvert, si bien que les lignes suivantes ont été lues avec celle-ci. Elles ne sont pas payées non plus.
fault-address = Ce n’est pas une adresse.
fault-amount = Le montant doit être un nombre supérieur à zéro, sans fraction de centime.
fault-ambiguous-amount = Le montant a deux sens possibles. Écrivez-le sans séparateur de milliers, avec deux décimales au plus sous « montant », et en nombre entier sous « cents ».
fault-currency = Sa monnaie n’est pas celle de la ligne { $line }.
fault-foreign-currency = Sa devise n’est pas celle des registres. Rien n’est converti.
fault-total = Ce total n’est pas la somme des lignes au-dessus. Une ligne manque peut-être, ou est fausse.
fault-above-header = Elle est au-dessus de la ligne qui nomme les colonnes. Placez cette dernière tout en haut.
fault-own-address = C’est l’adresse de l’agence elle-même.
fault-paid-before = Retenue : ce programme a déjà payé à ce compte { $amount }.
fault-paid-before-upgrade = Retenue : ce compte a été payé avant la mise à niveau, peut-être par ce programme.
fault-paid-other-account = Retenue : ce programme a déjà payé { $amount } à un compte fermé au profit de celui-ci, ou à l’héritier de celui-ci.
fault-heir-listed = Retenue : ce compte est fermé, et la ligne { $line } est pour son héritier.
confirm-row = Payer aussi cette ligne
confirm-rows = Revérifier avec les lignes cochées
fault-duplicate = Un doublon de la ligne { $line }.
fault-unknown-payee = Non inscrit, ou son kiosque n’a pas joint le grand livre depuis.
fault-changed = Ce programme lui a déjà payé un montant différent.
fault-rejected = Son paiement a été rejeté : la clé de l’agence a signé sur deux machines.
fault-unfunded = Elle a été payée avec de l’argent reçu par l’agence, puis rejeté.
fault-void-voucher = Il n’a été connu qu’après la fermeture de son kiosque ou l’épuisement de son quota. Réinscrivez son titulaire avec une nouvelle clé.
fault-send-arrived = Ce paiement est arrivé : ce qui lui manque est donc une dette de son payeur.
problem-list-of-losses = Une liste de pertes ou de retenues ne se paie pas comme des aides. Utilisez la page Indemnisation.
more-faults = Il y en a d’autres. « kestrel grants » les liste toutes.
short = Il manque { $amount } à l’agence. Émettez d’abord, puis revérifiez.
nothing-due = Il n’y a rien à payer.
nothing-payable = Rien ne peut être payé : chaque ligne impayée est en erreur ou retenue.
pay-all = Payer { $amount }
pay-sound = Payer { $amount }, et écarter les erreurs
progress-signed = Signés : { $done } sur { $due }
progress-saved = Enregistrés sur un second appareil : { $done } sur { $due }
all-paid = Tout est payé et enregistré.
interrupted = Cela a été interrompu. Revérifiez le fichier et payez le reste : personne n’est payé deux fois.

## Closing

tab-closings = Fermer des comptes
close-title = Fermer un compte
close-means = Cela bloque définitivement un téléphone perdu ou volé. L’argent du compte, et tout ce qu’il recevra, va à son héritier.
close-account = L’adresse à fermer
close-heir = L’adresse de l’héritier
close-heir-means = La nouvelle adresse du titulaire. Confirmez-la avec lui par un autre canal que celui de la demande.
close-confirm = Fermer définitivement { $account }, et donner son argent à { $heir } ?
close = Le fermer
closings = Fermetures
no-closings = Aucun compte n’a été fermé.
column-heir = Héritier
column-forwarded = Transmis
closing-closed = Fermé
closing-sent = Pas encore fermé. Le grand livre a l’ordre.
closing-correcting = Pas encore fermé. Le grand livre n’a pas encore enregistré cette correction, et peut encore fermer le compte au profit de l’héritier précédent.
closing-no-uplink = Pas encore fermé. L’ordre partira quand ce nœud sera relié au grand livre.
closing-over-quota = Pas encore fermé. Le quota quotidien du grand livre est épuisé, et seul son opérateur peut l’augmenter.
closing-in-use = Non fermé. Le compte a été utilisé ou payé depuis le rappel, et garde donc son argent.
closing-lapsed = Non fermé. L’ordre a expiré, ou son héritier a été fermé. Donnez-le de nouveau.
problem-own-account = Le compte de l’agence ne peut pas être fermé.
problem-already-closed = Ce compte est déjà fermé, avec un autre héritier.
problem-bad-heir = L’héritier doit être un autre compte ouvert, qu’aucun kiosque fermé n’a inscrit.
problem-not-enrolled = Les deux comptes doivent être inscrits, et leur kiosque doit avoir joint le grand livre depuis.

## Compensation

tab-compensation = Indemnisation
debtors = Comptes qui doivent de l’argent
no-debtors = Personne ne doit rien.
column-owes-lost = Pour des paiements perdants
column-owes-short = Non transmis
debtors-mean = Le téléphone d’un titulaire honnête rembourse tout seul quand il est à portée. D’ici là, l’indemnisation s’arrête à ce compte. Ne fermez qu’un tricheur, ou quelqu’un qui ne reviendra pas. Comptes au total : { $all }.
close-to-agency = Fermer au profit de l’agence
compensate = Payer pour les comptes fermés et les retenues
budget = Budget total
budget-means = Le maximum que l’agence paie en tout, au-delà de ce dont elle hérite. S’il est vide, un centième de l’argent émis.
approve = Paiements à rembourser en entier
approve-means = D’ordinaire aucun. Donnez l’identifiant de chaque paiement que vous avez décidé de rembourser au-delà du plafond.
column-inherited = Hérité
column-cap = Plafond
forfeits-payable = { $amount } de retenues sont à verser.
budget-spent = Sur un budget de { $budget }, { $spent } sont dépensés, et ceci en prend { $cost }.
needs-budget = Cela dépasse le budget. Il faut un budget total de { $amount }.
compensation-unsaved = Tout est payé. Aucun autre appareil n’a encore ces paiements, qui partiront tout seuls.
problem-over-budget = Cela dépasse maintenant le budget. Revérifiez.
problem-not-a-debt = L’un d’eux n’est pas un paiement rejeté d’un compte fermé.

## Enrolling

enrol-title = Inscrire un téléphone
enrol-means = Demandez à la personne de vous montrer le code sur son téléphone. Il ne faut pas d’internet.
public-key = La clé publique du téléphone
open-file = Depuis un fichier
enrol = Inscrire
voucher-title = Montrez ceci au téléphone
enrolled = Inscrit.
enrolled-before = Cette clé était déjà inscrite. Voici de nouveau son attestation.
details-ignored = Ce que vous venez de saisir n’a pas été enregistré : les premières informations restent. Pour les changer, prévenez l’agence.
details-maybe-ignored = Si un autre kiosque a déjà pris ses informations, elles restent. Pour les changer, prévenez l’agence.
voucher = Attestation
save-voucher = Enregistrer dans un fichier

## Errors

problem-catching-up = Ce nœud doit d’abord se mettre à jour auprès du grand livre ou d’un pair. Réessayez dans quelques secondes.
problem-bad-key = Ce n’est pas une clé publique entière. Recopiez-la en entier.
problem-no-header = Enregistrez le fichier en CSV, avec en haut une ligne qui nomme les colonnes : « adresse », et « montant » ou « cents ». Seule une devise peut suivre ce mot.
problem-no-name = Donnez-lui un nom.
problem-long-name = Ce nom est trop long.
problem-similar-name = Ce nom ressemble à un nom antérieur. Regardez d’abord la liste.
problem-ambiguous-columns = Deux colonnes pourraient contenir l’adresse, le montant ou la référence. Supprimez-en une, ou renommez-la.
problem-name-used = Ce nom a émis un autre montant. Choisissez-en un nouveau.
problem-mint-rejected = L’émission de ce nom a été rejetée : la clé de l’agence a signé sur deux machines.
problem-doubtful = Une émission d’avant la mise à niveau pourrait être celle-ci. Regardez d’abord la liste.
problem-faults = Le fichier a maintenant des erreurs.
problem-plan-changed = Rien n’a été payé : les bénéficiaires ou les sommes ont changé. Vérifiez de nouveau.

## The register

tab-households = Ménages
register = Le registre
tally-households = Ménages
tally-people = Personnes
tally-stalls = Commerces
tally-doubtful = À décider
find-title = Chercher quelqu’un
find = Nom, numéro ou adresse
find-means = Le début d’un nom et d’un lieu suffit, ou un numéro d’identité ou de téléphone entier.
none-found = Personne n’est trouvé. La dernière liste du kiosque a-t-elle été lue ?
more-found = Il peut y en avoir d’autres. Complétez le nom, ou ajoutez le lieu.
open-account = Absent du registre. Voir le compte
column-name = Nom
column-place = Lieu
column-id = N° d’identité
column-status = État
column-actions = Actions
status-ok = En règle
status-doubtful = Suspendu en attendant une décision
status-excluded = Exclu
status-replaced = Fermé ou remplacé
import-title = Lire les listes des kiosques
import-files = Listes des kiosques
import-means = Relire une liste est sans danger.
import = Les lire
imported = { $file }. Nouveaux : { $added }, dont à décider : { $doubtful }. Déjà connus : { $known }.
doubtful = Doublons et téléphones perdus
doubtful-means = Ils ne reçoivent aucune aide avant votre décision. La fiche la plus ancienne est payée normalement.
no-doubtful = Rien n’attend de décision.
doubt-id-number = Même numéro d’identité qu’une fiche antérieure.
doubt-phone = Même numéro de téléphone qu’une fiche antérieure.
doubt-name = Même nom et même lieu qu’une fiche antérieure.
doubt-lost-phone = Leur téléphone est perdu, et aucune fiche ne correspond. Cherchez l’ancien compte, et fermez-le au profit de celui-ci.
doubt-closed-kiosk = Son kiosque est fermé, ou son certificat a expiré. Un voleur a pu créer cette fiche.
doubt-shared-phone = Son compte est fermé, et son argent va au téléphone d’un autre ménage. Excluez-le si les deux ne font qu’un ménage.
doubt-says-lost = Ils disent avoir perdu leur téléphone. Appelez l’ancien numéro, ou rendez-leur visite, avant de transférer l’argent.
earlier-record = L’ancien téléphone, s’il s’agit du même ménage
later-record = Le nouveau téléphone, s’il s’agit du même ménage
enrolled-at = Inscription : { $time }
choice-replace = Nouveau téléphone : bloquer l’ancien
choice-different = Deux ménages : payer les deux
choice-pay = Lui accorder les aides
choice-exclude = L’exclure
decided-pay = { $name } sera payé.
decided-exclude = { $name } est exclu.
detail-name = Nom
detail-id_number = Numéro d’identité
detail-phone = Numéro de téléphone
detail-place = Village ou camp
detail-members = Personnes
detail-members-means = 0 pour un commerce sans aides.
detail-bank = Compte bancaire
detail-bank-means = Seulement pour encaisser. L’argent mobile convient.
household = Ménage
household-grants = Ses aides
not-in-register = Ce compte est absent du registre. Lisez la liste de son kiosque, ou ajoutez ses données ci-dessous.
account-balance = Il détient { $amount }, à la connaissance de l’agence.
account-unknown = Le compte n’a pas atteint le grand livre, et ne peut pas encore être payé. Son kiosque est peut-être isolé.
account-closed = Le compte est fermé. Son argent va à son héritier.
account-void-voucher = Il n’a été connu qu’après la fermeture de son kiosque ou l’épuisement de son quota. Réinscrivez son titulaire avec une nouvelle clé.
replaces = Remplace
no-grants = Aucun programme n’a payé ce compte.
grant-sent = Envoyée
grant-uncollected = Non retirée
grant-collected = Retirée
grant-forwarded = Transmise à l’héritier
grant-unfunded = Échouée
grant-rejected = Rejetée
uncollected-means = L’aide est en sécurité. Le téléphone n’a pas approché de kiosque connecté depuis, ou la nouvelle n’est pas encore arrivée.
left-out = { $programme } a écarté ses { $amount }, à la ligne { $line }.
left-out-other-account = Le programme paie ce ménage sur son autre compte.
left-out-paid-before = Il a peut-être déjà été payé.
edit-title = Corriger les données
saved = Enregistré.
stop-title = Bloquer un téléphone perdu ou volé
stop-means = Inscrivez d’abord le nouveau téléphone à un kiosque. L’argent de ce compte, et tout ce qu’il recevra, y sera alors transféré.
source = Qui payer
source-file = Les lignes d’un fichier
source-register = Les ménages du registre
each = Par ménage
per-member = En plus, par personne
only-place = Seulement dans ce lieu, le cas échéant
fault-doubtful-household = Il est peut-être inscrit deux fois. Décidez-en sur la page Ménages.
fault-excluded-household = Le registre exclut ce ménage.

## A kiosk's desk

scan-code = Scanner son code
other-code = C’est un autre type de code.
reason = Motif de leur venue
reason-new = Un nouveau ménage ou commerce
reason-lost = Téléphone perdu, avec une nouvelle clé
reason-restored = Portefeuille récupéré avec leurs mots
enrolled-for-lost = Prévenez l’agence maintenant, et envoyez-lui votre liste. L’ancien téléphone peut dépenser tant qu’elle ne l’a pas bloqué.
enrolled-twin = Ce ménage semble déjà avoir un autre téléphone. Celui-ci ne reçoit aucune aide avant la décision de l’agence.
enrolled-unknown = Ce kiosque ne connaissait pas ce portefeuille. S’il est nouveau, réinscrivez-le comme nouveau ménage, sinon il n’aura pas d’aides.
next-person = Personne suivante
list-title = La liste pour l’agence
list-means = Seule l’agence peut la lire : envoyez-la par messagerie ou sur une clé USB. Elle contient toujours tout le monde.
list-unsent = Ménages encore dans aucune liste, et donc sans aides : { $count }
list-sent = Personne n’a été inscrit depuis la dernière liste.
list-save = Enregistrer la liste
list-saved = Envoyez maintenant ce fichier à l’agence.
terms-title = Le certificat de ce kiosque
terms = Inscrits : { $used } sur { $quota }. Il expire le { $ends }.
terms-none = Ni quota ni échéance connus
renew-title = Renouvellement
renew-key = À donner à l’agence
renew-answer = La réponse de l’agence
renew = Prendre le nouveau certificat
renewed = Renouvelé.

## Kiosks

tab-kiosks = Kiosques
no-kiosks = Il n’y a pas encore de kiosque.
kiosks-mean = Si un kiosque a inscrit plus de comptes que le registre n’en a de lui, demandez sa liste. S’il ne peut pas l’expliquer, bloquez-le.
column-kiosk = Kiosque
column-enrolled = Inscrits
column-records = Au registre
column-last-list = Dernière liste
rename = Renommer
kiosk-stop = Le bloquer
kiosk-until = Jusqu’au { $ends }
kiosk-unknown = Pas encore de nouvelles
kiosk-ended = Expiré : renouvelez-le ou bloquez-le
kiosk-over-quota = Quota dépassé : sa clé est peut-être volée
certify-title = Certifier ou renouveler un kiosque
certify-means = Un nouveau kiosque affiche son code à son premier démarrage. Il pourra ensuite inscrire des téléphones et vérifier leurs paiements.
kiosk-key = La clé publique du kiosque
kiosk-name = Le nom du kiosque
kiosk-quota = Quota
kiosk-quota-means = Le nombre total de téléphones qu’il peut inscrire, y compris ceux déjà inscrits. Un voleur de sa clé ne peut en faire accepter davantage.
kiosk-days = Jours avant l’échéance
certify = Certifier
certificate-title = À remettre au kiosque
certificate = Certificat
certificate-means = Laissez un nouveau kiosque joindre le grand livre une fois avant son départ.

## Reports and backups

tab-books = Rapports
rounds = Distributions
rounds-mean = Chaque fichier payé revient avec le paiement, la date et l’état actuel de chaque ligne.
no-rounds = Rien n’a encore été payé.
column-rows = Lignes
round-report = Rapport
statement = Relevé pour un bailleur
statement-means = Chaque aide définitive entre deux jours, en temps universel, avec son programme et son ménage.
first-day = Premier jour
last-day = Dernier jour
statement-save = Enregistrer le relevé
megabytes = { $count } Mo jusqu’ici
backup-title = Sauvegarder les livres
backup-means = Les noms et les données ne sont que sur cette machine. Sauvegardez-les chaque jour. Seule la clé de l’agence ouvre une sauvegarde.
backup = Enregistrer une sauvegarde
restore-file = Sauvegarde à restaurer
restore = La restaurer
restore-confirm = Remplacer les livres par cette sauvegarde ? Aucun paiement ne change.
restored = Restauré. Relisez les dernières listes des kiosques.
currency = Monnaie
currency-code = Son code
currency-means = Trois lettres, comme XOF. Les rapports l’indiquent, et rien n’est converti.
problem-bad-currency = Le code d’une monnaie a trois lettres.
problem-bad-file = Ce fichier est incomplet, a été modifié, ou est d’un autre type ou d’une autre agence.
problem-empty-backup = Cette sauvegarde est vide, mais pas les registres. Choisissez-en une autre.
problem-books-damaged = Les livres sont endommagés. Restaurez une sauvegarde sur la page Rapports. Aucun argent n’est perdu.
problem-long-text = Chaque texte doit tenir sur une ligne de 200 caractères au plus.
problem-quota-used = Ce kiosque a épuisé son quota. Demandez à l’agence de renouveler son certificat.
problem-certificate-ended = Le certificat de ce kiosque a expiré. Vérifiez la date de cette machine, ou demandez son renouvellement.
problem-not-a-kiosk = Ceci n’est pas un kiosque, ou l’agence l’a bloqué.
problem-not-a-certificate = Ce n’est pas un certificat pour ce kiosque.
problem-kiosk-closed = Cette clé a été bloquée. Il en faut une nouvelle au kiosque.

## Cashing out

tab-cash = Encaissements
held = Détenu par les gens
held-means = Sur des comptes, ou en route
owed = Dû
owed-means = Rendu, et encore dans aucun lot
redeemed = Encaissé
redeemed-means = Encaissé, et retiré de la circulation
redeemed-unconfirmed = Retiré. Pas encore marqué payé : { $amount }
reserve-less-owed = Non versé, et dû à personne
owed-title = Dû aux commerces
nothing-owed = Rien n’est dû.
column-bank = Compte bancaire
held-flagged = Signalé ou fermé : il doit peut-être à d’autres
held-earlier = D’avant la mise à niveau : peut-être déjà payé
choice-settled = Réglé autrement
choice-pay-held = Payer quand même
settled-confirm = Retirer définitivement { $amount }, sans rien verser par la banque ?
pay-held-confirm = Retirer { $amount }, et les verser par la banque bien qu’ils aient été retenus ?
batch-settled = Réglé autrement
problem-no-bank = Un commerce n’a pas de compte bancaire au registre, ou n’est pas en règle. Corrigez cela d’abord.
problem-bank-takes-two = Un compte bancaire exige deux personnes. Inscrivez sans lui, puis corrigez les données.
fault-paid-twin = Retenue : ce programme a déjà payé un compte qui semble être le même ménage.
field-stall = Commerce
field-settled = Aucun versement par la banque
held-no-bank = Pas de compte bancaire, ou pas en règle
more-stalls = Commerces au total : { $all }.
retire = Créer un lot de { $amount }
retire-confirm = Retirer définitivement { $amount } ? L’agence devra alors le verser par sa banque.
batches = Lots pour la banque
batches-mean = Donnez chaque fichier une seule fois à la banque, et marquez-le quand elle a payé. Après un redémarrage ou une restauration, interrogez la banque avant tout envoi.
no-batches = Il n’y a pas encore de lot.
column-batch = Lot
batch-retiring = Attend le grand livre
batch-ready = Prêt
batch-sent = Peut-être à la banque
batch-paid = Payé
take-file = Fichier pour la banque
file-taken = Donnez ce fichier une seule fois à la banque.
take-copy = Une copie
copy-confirm = Ce fichier est peut-être déjà à la banque. Ne l’envoyez que si elle n’a aucun paiement dont la référence commence par { $prefix }
mark-paid = Marquer payé
paid-confirm = La banque a-t-elle versé la totalité des { $amount } ?
problem-maybe-sent = Ce fichier est peut-être déjà à la banque.
problem-owed-changed = Ce qui est dû a changé. Regardez de nouveau la liste.

## Ending a programme

ending-title = Clore un programme
balances-mean = Laissez aux gens le temps de dépenser, et aux commerces celui d’encaisser. Enregistrez ensuite ce que chaque compte détient encore.
balances = Soldes de clôture
recall-days = Jours d’attente minimum d’une aide
recall-means = Seul un compte jamais utilisé rend ses aides. Il est fermé définitivement.
recall-check = Chercher les aides non retirées
recall-none = Il n’y a rien à reprendre.
recall-found = Comptes inutilisés : { $count }. Leurs aides : { $amount }. Le grand livre en ferme 200 par jour, sauf si son opérateur en permet plus.
recall = Reprendre { $amount }
recall-confirm = Fermer définitivement ces comptes et reprendre { $amount } ? Comptes : { $count }. Assurez-vous qu’aucun n’est dans une vallée encore isolée.
recalled = Fermetures ordonnées : { $count }. { $amount } reviennent à la réserve.
problem-grants-changed = Ces comptes ont reçu d’autres aides entre-temps. Vérifiez de nouveau.
problem-orders-wait = Le grand livre doit être joignable, et exécuter d’abord les ordres en attente.

## Staff

tab-staff = Personnel
sign-in = Se connecter
sign-out = Déconnecter { $name }
staff-name = Nom
password = Mot de passe
password-means = Au moins 10 caractères.
password-again = Le même, à nouveau
passwords-differ = Les deux mots de passe diffèrent.
first-staff = Exiger deux personnes
first-staff-means = Jusqu’ici, quiconque a le lien de cette page peut émettre et payer. Nommez deux approbateurs, qui tapent chacun leur mot de passe. Dès lors, une personne prépare et une autre approuve. C’est irréversible. Ajoutez-en vite une troisième, pour pouvoir remplacer un mot de passe oublié.
approver-number = Approbateur { $number }
first-staff-save = Nommer ces deux personnes
column-role = Rôle
column-action = Action
column-what = Objet
staff-viewer = Lecteur
staff-officer = Agent
staff-approver = Approbateur
staff-removed = Retiré
roles-mean = Un lecteur consulte. Un agent tient le registre et prépare les paiements. Un approbateur approuve aussi ce que d’autres ont préparé.
change-password-means = La personne le tape elle-même, à l’abri des regards. Laissez vide pour garder l’actuel.
change-staff = Ajouter ou modifier cette personne
log = Qui a fait quoi
log-save = Tout le journal
log-did = A fait
log-prepared = A préparé
log-approved = A approuvé
log-declined = A refusé
log-failed = A échoué
notice-proposals = En attente d’approbation : { $count }
proposals = En attente d’approbation
no-proposals = Rien n’attend.
prepared-by = Préparé par { $name }, { $time }
proposal-file = Voir son fichier
approve-it = Approuver
approved = Approuvé et exécuté.
decline = Refuser
declined = Refusé.
would-pay = Cela verserait { $amount }.
would-pay-grants = Cela verserait { $amount }. Aides : { $count }. Écartées : { $faults }.
yes = Oui
call-mints = Émission
call-grants = Distribution d’aides
call-compensation = Indemnisation
call-closings = Fermeture d’un compte
call-recalls = Reprise d’aides
call-cash-outs = Lot pour la banque
call-kiosks = Certificat ou nom d’un kiosque
call-households = Données de ménages
call-staff = Changement de personnel
call-enrolments = Inscription
call-programmes = Nouveau programme
call-books = La monnaie
call-export = Enregistrement d’un rapport
call-file = Retrait d’un fichier pour la banque
call-paid = Lot marqué payé
call-decision = Décision sur un ménage
field-account = Compte
field-accounts = Comptes
field-heir = Héritier
field-name = Nom
field-amount = Montant
field-cents = Montant
field-budget = Budget
field-approve = Rembourser en entier
field-before = Versées avant le
field-through = Jusqu’au bloc
field-programme = Programme
field-confirm = Lignes retenues à payer
field-skip_faults = Écarter les erreurs
field-even_if_doubtful = Même si c’est peut-être un doublon
field-key = Clé
field-quota = Quota
field-days = Jours
field-role = Rôle
field-new_password = Nouveau mot de passe
field-id_number = Numéro d’identité
field-phone = Numéro de téléphone
field-place = Lieu
field-members = Personnes
field-bank = Compte bancaire
field-lost_phone = Remplace un téléphone perdu
problem-proposed = Rien n’est encore fait. Cela attend un approbateur sur la page Personnel, sous le numéro { $number }.
problem-wrong-password = Ce nom ou ce mot de passe est incorrect.
problem-viewer = Un lecteur ne peut rien modifier.
problem-second-person = Un approbateur qui ne l’a pas préparé doit l’approuver.
problem-not-waiting = Cela n’est plus en attente.
problem-two-approvers = Il faut toujours deux approbateurs, aux noms différents.
problem-bad-staff = Chacun a besoin d’un nom, et un nouveau venu d’un mot de passe.
problem-bad-password = Un mot de passe a au moins 10 caractères.

## Periods

periods = Périodes
periods-mean = Une période contient tous les paiements devenus définitifs depuis la précédente. Un auditeur vérifie ses fichiers avec « kestrel audit ».
no-periods = Aucune période n’a encore été exportée.
period-export = Exporter une nouvelle période
period-payments = Paiements, CSV
period-files = Fichiers pour un auditeur
period-delete = Supprimer les fichiers
period-delete-confirm = Supprimer de cet ordinateur les fichiers de cette période ? Enregistrez-les d’abord si vous en avez besoin.
job-copying = Copie des paiements : { $percent } %
job-writing = Vérification et écriture des tableaux : { $percent } %
job-exported = La période est exportée.
job-failed = L’export a échoué : { $why }
column-checkpoints = Points de contrôle
column-postings = Écritures
column-issued = Émis
problem-job-running = Un export est déjà en cours.
