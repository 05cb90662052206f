## The first screen

wallet-title = Portefeuille Kestrel
balance = Votre argent
balance-last-known = Dernier montant connu. Il n’est peut-être plus à jour
balance-confirmed = Sur ce total, { $amount } sont confirmés, mais pas encore prouvés. Ils pourraient n’être acceptés que près d’un téléphone agréé.
balance-undelivered = { $amount } de plus a été confirmé ailleurs, et sa preuve n’est pas arrivée ici. Vous ne pouvez pas le dépenser ici avant cela, et il peut être rejeté.
stage-unknown = Inconnu
unclaimed = { $amount } de plus sont en route.
pay = Payer
request = Être payé
history = Paiements
history-empty = Aucun paiement pour l’instant
history-incomplete = Certains anciens paiements ne sont peut-être pas encore affichés.
history-undecided = Paiements reçus à revérifier, et non affichés ici : { $count }
older = Voir les plus anciens
agency = Agence de secours
light-in-reach = Ce téléphone est un portefeuille léger : il ne garde que vos paiements. Un téléphone agréé par l’agence est à portée, et vérifie ceux que vous recevez.
light-uncertified = Ce téléphone est un portefeuille léger : il ne garde que vos paiements. Ils ne sont pas vérifiés : un téléphone complet est à portée, mais l’agence ne l’a pas agréé.
light-cut-off = Ce téléphone est un portefeuille léger : il ne garde que vos paiements. Aucun téléphone agréé n’est à portée pour les vérifier.
phones-near =
    { $count ->
        [0] Aucun téléphone proche
        [one] 1 téléphone proche
       *[other] { $count } téléphones proches
    }

## Notices above every screen

notice-find-a-phone = Vous ne pouvez pas encore payer. Approchez-vous d’un autre téléphone Kestrel.
notice-find-a-certified-node = Vous ne pouvez pas encore payer. Approchez-vous d’un téléphone agréé, comme celui d’un humanitaire, ou d’un kiosque.
notice-find-the-ledger = Vous ne pouvez pas encore payer. Ce téléphone n’a pas trace de vos derniers paiements. Approchez-vous d’un kiosque relié à l’agence.
notice-later-payment = Vous ne pouvez pas encore payer. Il manque votre dernier paiement à ce téléphone. Approchez-vous d’un kiosque, ou du téléphone de votre dernier échange.
notice-earlier-payments = Vous ne pouvez pas encore payer. Il manque d’anciens paiements à ce téléphone. Approchez-vous d’un kiosque déjà utilisé, ou prévenez l’agence.
notice-missing-income = Votre solde n’est pas encore connu. Il manque des nouvelles de vos paiements. Approchez-vous d’un kiosque, ou du téléphone qui vous a payé.
income-title = Afficher le solde sans elles ?
income-warning = Votre solde et vos anciens paiements peuvent ne pas être à jour avant le retour de ces nouvelles. Vous ne perdez rien. D’ici là, les nouveaux paiements peuvent être marqués comme risqués, sauf si vous enregistrez de nouveau votre limite.
income-confirm = Afficher mon solde
notice-lost-warnings = Ce téléphone a perdu ses alertes sur l’argent douteux. Les paiements sont risqués jusqu’à ce qu’ils soient définitifs, ou qu’un kiosque l’ait mis à jour.
lost-warnings-title = Continuer sans les alertes ?
lost-warnings-warning = Ce téléphone pourrait alors vous dire de remettre la marchandise pour de l’argent déjà dépensé ailleurs.
lost-warnings-confirm = Continuer sans elles
overrule-offer = Je ne peux pas attendre
overrule-title = Payer sans attendre ?
overrule-last-payment = Voici votre dernier paiement que ce téléphone connaît :
overrule-not-yours = Si vous n’avez pas fait ce paiement, attendez et prévenez l’agence. Continuer en ferait le vôtre.
overrule-no-payment = Ce téléphone ne connaît aucun paiement de vous.
overrule-warning = Si vous avez payé ou été payé depuis, attendez. Sinon, certains de vos paiements peuvent être rejetés. Ce téléphone les repaie alors, et votre argent compte comme risqué jusque-là.
overrule-keep-waiting = Continuer d’attendre
overrule-confirm = Aucun échange depuis. Ne plus attendre
notice-catching-up = Mise à jour en cours. Vous pourrez payer ensuite.
notice-waiting = Vous ne pouvez pas encore payer. Un de vos paiements attend son argent.
notice-conflict = Votre compte a servi sur deux téléphones, et n’est pas encore régularisé. D’ici là, les commerçants attendent que vos paiements soient définitifs. N’utilisez qu’un téléphone, et approchez-vous d’un kiosque connecté.
notice-arrears = Vous devez de l’argent pour un paiement rejeté. Tant qu’il n’est pas repayé et définitif, les commerçants attendent que vos paiements soient définitifs.
notice-cheat = Votre compte a pris deux fois le même paiement. Les commerçants attendront toujours que vos paiements soient définitifs. Si ce n’était pas vous, prévenez l’agence.
notice-closed = L’agence a fermé ce compte. Son argent est allé au compte qui le remplace. Un paiement qui n’était pas encore définitif a pu être rejeté. Le nouveau téléphone montre ce qu’il est devenu.
problem-closed = L’agence a fermé ce compte. Rien n’a été payé.
notice-equivocation = Les registres de l’agence se contredisent. Prévenez l’agence maintenant.
notice-too-old = Kestrel est trop ancien sur ce téléphone pour parler à un téléphone proche. Demandez une mise à jour à un kiosque de l’agence.
notice-peer-too-old = Kestrel est trop ancien sur un téléphone proche pour parler au vôtre. Son propriétaire doit le mettre à jour à un kiosque de l’agence.
notice-unanswered = Votre paiement de { $amount } à { $name } ({ $time }) est resté sans réponse. Touchez pour le terminer.
notice-unanswered-paid = Votre paiement de { $amount } à { $name } ({ $time }) est resté sans réponse, mais il a été fait. Touchez pour le voir.

## Paying

code-payment-offer = Pas de signal ? Montrez-le-leur
code-payment = Votre paiement
code-payment-means = Laissez-les scanner ceci. Ne bougez pas avant que leur téléphone affiche un reçu.
code-payment-next = Scanner leur reçu
code-scan-offer = Pas de signal ? Scanner leur paiement
code-reading = Lecture en cours. Ne bougez pas. Avec des photos, prenez-en une autre.
code-receipt = Reçu
code-receipt-means = Laissez le payeur scanner ceci. Touchez ensuite Suivant pour savoir s’il faut remettre la marchandise.
code-known = Ce téléphone avait déjà ce paiement. Il est peut-être ancien.
code-question-offer = Pas de signal ? Se mettre à jour par code
code-question = Mise à jour
code-question-means = Laissez un autre téléphone Kestrel scanner ceci. Rien n’est payé.
code-question-next = Scanner leur réponse
code-answer = Réponse
code-answer-means = Leur téléphone doit se mettre à jour. Laissez-les scanner ceci. Ce n’est pas un paiement.
code-answer-read = Leur réponse est arrivée sur ce téléphone.
code-asks = Votre téléphone doit se mettre à jour. Quand ils auront scanné ceci, scannez leur réponse.
problem-not-a-code = Ce n’est ni un paiement ni un reçu Kestrel.
problem-code-damaged = Ce code est abîmé. Demandez qu’on le montre à nouveau.
problem-code-too-large = C’est trop pour un code. Les deux téléphones ont besoin du Wi-Fi.
problem-code-other-version = Ce code vient d’une autre version de Kestrel. Demandez une mise à jour à un kiosque de l’agence.
problem-code-other-network = Ce code ne vient pas d’un téléphone de votre agence. Il ne vous paie rien.
problem-code-not-yours = Ce code est destiné à un autre téléphone. Il ne vous paie rien.
problem-code-not-kept = Ce téléphone n’a pas pu vérifier et garder ce paiement. Ne remettez pas la marchandise.
problem-code-unavailable = Ce téléphone ne peut pas afficher ce paiement en code.
scan = Scanner un code
paste = Ou collez un code
past-payees = Déjà payés
how-much = Combien ?
too-much = Vous n’avez que { $balance }.
confirm = Est-ce correct ?
pay-amount = Payer { $amount }
pay-part = Une partie
request-part-paid = Vous en avez payé une partie.
request-left = Il ne reste que { $amount } à payer.
words-ask = Message (facultatif)
new-payee = Nouveau pour vous. Cette image est-elle sur son téléphone ?
warn-history-incomplete = Ce téléphone ne peut pas encore vérifier tous vos anciens paiements. Assurez-vous de ne pas avoir déjà fait celui-ci.
warn-may-flip = Votre paiement rejeté de { $amount } peut encore passer. Vous auriez alors payé deux fois.
warn-still-sending = Votre dernier paiement de { $amount } est encore en envoi. Celui-ci serait un second.
last-refunded = Votre dernier paiement à cette personne, de { $amount }, vous a été rendu.
warn-repeat = Vous venez de lui payer { $amount }. Ce serait un second paiement.
warn-already-paid = Vous avez déjà fait ce paiement ({ $time }). Payer l’affichera, et ne paiera rien de plus.
warn-paid-unanswered = Votre paiement précédent de { $amount } ({ $time }) est resté sans réponse, mais il a été fait. Ce serait un second paiement.
nothing-paid = Rien n’a été payé.
try-again-safely = Aucune réponse. Touchez de nouveau Payer : cela ne peut pas payer deux fois.
maybe-paid = Vous avez peut-être déjà payé : vous lui avez déjà payé { $amount }. Un paiement rejeté est refait tout seul. Rien n’a été payé maintenant.
maybe-paid-unseen = Vous avez peut-être déjà payé : vous lui avez payé { $amount } ({ $time }), et cette page ne vous a pas montré ce paiement. Rien n’a été payé maintenant.
see-earlier = Voir ce paiement
pay-anyway = C’en est un autre. Payer { $amount }

## The PIN

joined = Vous êtes inscrit.
pin-title = Code PIN pour payer
pin-means = Avec un code PIN, quelqu’un qui prend votre téléphone ne peut pas payer avec.
pin-present = Votre code PIN actuel
pin-phrase = Vos 24 mots, dans l’ordre
pin-new = Nouveau code, de 4 chiffres ou plus
pin-again = Le même, à nouveau
pin-differs = Les deux ne sont pas identiques.
pin-save = Utiliser ce code
pin-is-saved = Votre code est enregistré.
pin-is-removed = Votre code est supprimé.
pin-remove = Ne pas utiliser de code
pin-not-now = Pas maintenant
problem-bad-pin = Un code PIN a de 4 à 12 chiffres.
problem-wrong-phrase = Ce ne sont pas les mots de ce portefeuille.

## Being paid

show-code = Montrer mon code
any-amount = Le client choisit
code = Code QR pour vous payer
not-paid-yet = Pas encore payé
other-amount-came = { $amount } reçus : ce n’est pas ce que vous avez demandé
maybe-old-came = { $amount } reçus, mais c’est peut-être un ancien paiement ou celui d’un autre. Touchez pour vérifier.
undecided-came = { $amount } reçus. Attendez que ce téléphone vérifie.
unnamed-came = { $amount } reçus, mais pas par ce code. Touchez pour vérifier.
other-sale-came = { $amount } reçus pour une vente précédente. Ne demandez celle-ci que si c’est une autre vente.
unchecked-came = { $amount } reçus. Ce téléphone doit se mettre à jour avant de pouvoir vérifier. Ne les redemandez pas.
after-a-start-came = { $amount } reçus juste après le démarrage de ce téléphone. Touchez pour vérifier.
paid-again-came = Quelqu’un d’autre a aussi payé { $amount } par ce code. Touchez pour voir.
code-soon = Votre code apparaîtra quand ce téléphone sera à jour. Cela prend en général quelques secondes.
paid-in-part = { $paid } payés jusqu’ici. Il reste { $missing }.
count-it = C’est celui de ce client
unfinished-sale = Vente inachevée
see-sale = Voir la vente
once-risky-sale = N’est plus risqué
earlier-sale = Vente précédente
served-accept = « Remettez la marchandise » a déjà été affiché pour ceci ({ $time }). Remettez-la seulement si vous ne l’avez pas encore fait.
served-risky = « Risqué » a déjà été affiché pour ceci ({ $time }). Remettez la marchandise seulement si vous ne l’avez pas encore fait.
served-maybe = Ce n’est pas un nouveau paiement. Remettez la marchandise seulement si vous ne l’avez pas encore fait.
next-customer = Client suivant
limit = Votre limite
limit-is = Votre limite : { $limit }
limit-means = L’argent provisoire peut être perdu si un payeur triche. Au-delà de votre limite, Kestrel vous avertit.
limit-lost = Vous avez perdu { $lost } en paiements rejetés, et cela compte dans votre limite. Enregistrer efface la part qui est définitive.
limit-zero = Tout paiement reçu est risqué tant qu’il n’est pas définitif, car votre limite est de zéro.
problem-request-unread = Vous avez payé une partie de cette demande, et ce téléphone ne sait pas combien il reste. Scannez le code à nouveau.
limit-restored = Ce téléphone ne connaît pas la limite que vous aviez, votre limite est donc de zéro. Tout paiement reçu est risqué tant qu’il n’est pas définitif. Touchez ci-dessous pour la fixer à nouveau.
limit-may-have-lost = Des paiements rejetés de { $lost } correspondent peut-être à des ventes que ce téléphone a oubliées. Ils comptent dans votre limite. Enregistrer efface la part qui est définitive.
limit-asks = Argent provisoire à détenir au plus

## Whether to hand over the goods

advice-accept = Remettez la marchandise
advice-wait = Attendez
advice-risky = Risqué : vérifiez d’abord
advice-refuse = Ne remettez rien
advice-unknown = Impossible à dire
check-saved = Enregistré sur les deux téléphones
check-unsaved = Pas enregistré sur votre téléphone
check-finality = En attente que l’agence le rende définitif. Cela prend d’habitude quelques secondes. Cette attente finit dans { $seconds } secondes au plus.
check-finality-cut-off = La liaison avec l’agence vient d’être coupée. Ce téléphone attend son retour encore { $seconds } secondes au plus, puis la réponse de l’agence une minute au plus.
check-waiting = En attente : l’argent du payeur n’est pas encore vérifié
check-confirmed = Confirmé : un téléphone agréé dit que le payeur avait cet argent. Votre téléphone n’en a pas vu la preuve.
check-proved = Prouvé : votre téléphone a vu que le payeur avait cet argent
check-behind = Votre téléphone se met encore à jour
check-never-forked = Rien n’est connu contre ce payeur
check-payer-conflict = Ce compte a servi sur deux téléphones, et n’est pas encore régularisé. Attendez que ce soit définitif.
check-payer-arrears = Ce payeur doit encore de l’argent pour un paiement rejeté. Attendez que ce soit définitif.
check-payer-cheat = Ce payeur a pris deux fois le même paiement. Attendez que ce soit définitif.
check-payer-closed = L’agence a fermé ce compte. Son téléphone est peut-être volé.
check-origin-conflict = Cet argent vient d’un compte qui a servi sur deux téléphones, et n’est pas encore régularisé
check-origin-arrears = Cet argent vient de quelqu’un qui doit encore de l’argent pour un paiement rejeté
check-origin-cheat = Cet argent vient de quelqu’un qui a pris deux fois le même paiement
check-origin-closed = Cet argent vient d’un compte que l’agence a fermé
check-origin-disputed = Cet argent a peut-être aussi été dépensé ailleurs. Attendez que votre téléphone le sache.
check-origin-untraced = Impossible de dire d’où vient cet argent
check-passed = Vérifié par un téléphone agréé
check-failed = Un téléphone agréé a vérifié, et ne confirme pas cet argent
check-pending = Vérification auprès d’autres téléphones
check-delayed = Un téléphone agréé rassemble encore ce qu’il faut pour vérifier
check-unchecked = Aucun téléphone agréé n’a vérifié que cet argent n’est pas déjà dépensé.
check-proof-age = Date de sa preuve : { $age }.
check-proof-undated = Sa preuve n’a pas de date.
check-unanswered = Un téléphone agréé est à portée, mais n’a pas pu vérifier à temps
check-outdated = Sa preuve est ancienne : l’argent est peut-être parti
check-maybe-claimed = C’est peut-être un ancien paiement que vous avez déjà reçu
check-covered = Couvert par de l’argent définitif : { $covered }
check-within-limit = Dans votre limite : { $held } sur { $limit }
check-over-limit = Au-delà de votre limite : { $held } sur { $limit }
check-lacks-a-sale = Votre limite est peut-être dépassée : votre téléphone a perdu le montant d’une vente précédente. Si elle ne revient pas, touchez « Je ne peux pas attendre » quand ce bouton apparaît, puis enregistrez de nouveau votre limite.
check-may-have-lost = Dont { $lost } peut-être perdus avant la récupération de ce portefeuille
payers-date = Le téléphone du payeur l’a daté du { $time }
check-lost = Dont { $lost } que vous avez perdus
check-other-amount = Vous avez demandé { $asked }
check-maybe-old = Vous avez peut-être déjà remis la marchandise pour ceci. Cherchez sa marque sur le téléphone du client.
check-unnamed = Ce n’a pas été payé par ce code. Cherchez sa marque sur le téléphone du client.
check-after-a-start = Il est arrivé juste après le démarrage de ce téléphone, qui ne peut donc pas le distinguer d’un ancien paiement. Cherchez sa marque et son heure sur le téléphone du client.

## One payment

payment = Paiement
paid = Payé
grant = Aide
received-earlier = Reçu plus tôt
received-earlier-means = C’est déjà dans votre argent. Ce n’est pas un nouveau paiement.
words-in = Le payeur a écrit :
words-out = Vous avez écrit :
paid-before = Déjà payé
nothing-paid-now = C’est votre paiement précédent ({ $time }). Rien n’a été payé maintenant.
mark = L’autre téléphone montre la même marque
name-them = Le nom que vous lui donnez
pay-rest = Payer les { $amount } manquants
means-sending = Seulement sur votre téléphone pour l’instant. Restez près d’un autre téléphone : il part tout seul. Ne payez pas de nouveau.
means-sending-alone = Seulement sur votre téléphone, car aucun autre n’est proche. Approchez-vous d’un autre : il part tout seul. Ne payez pas de nouveau.
means-sending-no-room = Seulement sur votre téléphone, car les téléphones proches n’ont pas de place. Approchez-vous d’autres ou d’un kiosque : il part tout seul. Ne payez pas de nouveau.
means-saved = Il est aussi gardé sur un autre téléphone. Pas encore retiré.
means-saved-light = Il est aussi gardé sur un autre téléphone. Il devient définitif quand il atteint l’agence.
means-provisional = Il devient définitif quand il atteint l’agence.
means-final = Il ne peut plus changer.
means-waiting = Il attend de l’argent qui vous a été payé. Ne payez pas de nouveau.
can-flip-until-final = Il peut changer tant qu’il n’est pas définitif.
withheld = Il est risqué, et n’est donc pas encore dans votre argent.
withheld-until = Il s’ajoute tout seul s’il devient définitif.
claim-warning = Si vous le prenez maintenant, vous pouvez encore le perdre. Ceux que vous payez avec aussi, et vos propres paiements peuvent se bloquer.
claim-anyway = Le prendre quand même

## Rejections and flips

why-lost-in = Le payeur a dépensé deux fois le même argent.
why-lost-out = Votre compte a dépensé le même argent sur un autre téléphone.
why-lost-mint = La clé de l’agence a servi à deux endroits.
why-unfunded-in = Le payeur n’avait pas assez d’argent.
why-unfunded-out = De l’argent qu’on vous a payé a été rejeté, et il vous en a donc manqué.
why-unfunded-mint = C’est plus d’argent qu’il ne peut en exister.
recovered-in = { $moved } ont été récupérés pour vous. Il manque { $missing }.
recovered-out = La personne a reçu { $moved }, tout ce que vous aviez. Il manque { $missing }.
recovered-none = Rien n’a été récupéré.
recovered-first = { $moved } ont été récupérés.
can-flip = Cela peut encore changer.
cannot-flip = Cela ne changera plus.
rejected-can-flip-in = Cela peut encore changer, mais n’y comptez pas.
rejected-can-flip-out = Cela peut encore changer. Si vous repayez, vous risquez de payer deux fois.
rejected-can-flip-mint = Cela peut encore changer.
flip-rejected-in = Les { $amount } de { $name } ont été rejetés
flip-rejected-out = Vos { $amount } à { $name } ont été rejetés
flip-rejected-mint = L’émission de { $amount } a été rejetée
flip-restored-in = Les { $amount } de { $name } sont finalement passés
flip-restored-out = Vos { $amount } à { $name } sont finalement passés
flip-restored-mint = L’émission de { $amount } est finalement passée
see = Voir
ok-more = OK (encore { $count })

## Takings and refunds

takings = Recettes
takings-sales = Ventes : { $count }
takings-provisional = Dont { $amount } peuvent encore changer.
takings-refunds = Achats remboursés : { $count }. Vous avez rendu { $amount }, il reste donc { $left }.
takings-incomplete = Il manque d’anciens paiements à ce téléphone, ou une horloge était fausse : ces sommes sont peut-être trop basses.
takings-earlier = La semaine d’avant
refund = Argent rendu
refund-in = On vous rend l’argent d’un achat. Ne remettez rien en échange.
refund-offer = Rendre l’argent
refund-offer-part = Rendre cette partie
refund-part = C’est une partie d’une vente de { $amount }. Chaque partie se rend séparément.
refund-when-final = Vous pourrez rendre l’argent de cette vente quand elle sera définitive.
refund-means = Ceci rend { $amount } à { $name }. Vous ne pourrez pas revenir dessus.
refund-paid-since = Vous avez payé { $amount } à ce client depuis cette vente ({ $time }). Si c’était pour lui rendre son argent, ne le rendez pas une deuxième fois.
refund-confirm = Oui, rendre { $amount }
refunded = Achat remboursé
refunded-means = Vous avez rendu cet argent.
see-refund = Voir l’argent rendu
see-refunded = Voir l’achat
problem-no-sale = Seul un achat qui a abouti peut être remboursé. Rien n’a été payé.
problem-sale-not-final = Vous pourrez rendre l’argent quand ce paiement sera définitif. Rien n’a été payé.

## Debts and repayments

repayment = Remboursement
repayment-in = Ceci compense un paiement rejeté. Ne remettez rien en échange.
repayment-out = Ceci compense un de vos paiements rejetés.
repaid-in-full = { $repaid } ont été repayés. Rien n’est dû.
repaid-withheld = Il vous manque encore { $missing }. Un remboursement de { $withheld } a été envoyé, et comptera une fois définitif.
repaid-in-part = { $repaid } ont été repayés. { $owed } restent dus.
owed-due-in = Cette personne vous doit { $amount }. Son téléphone paie tout seul dès qu’il a l’argent. Si rien ne vient, prévenez l’agence, qui peut vous payer.
owed-excused-in = Cette personne vous doit { $amount }, et attend elle-même cet argent. Son téléphone le transmet dès qu’il arrive. Sinon, prévenez l’agence.
undecided-in = L’agence n’a pas encore dit si on vous doit toujours { $amount } pour ce paiement. Si vous ne les avez jamais reçus, prévenez l’agence.
debt-due = Vous devez { $amount } à { $name } pour un paiement rejeté. Ce sera payé tout seul dès que vous aurez l’argent. Ne le repayez pas.
debt-return = L’agence a remplacé un paiement manquant, qui est arrivé depuis. Vous lui devez { $amount }.
debt-short = Vous devez { $amount } à { $name }, car de l’argent qu’on vous a payé a été rejeté. Ce sera transmis tout seul quand on vous remboursera. Vous pouvez aussi payer maintenant.
debt-inherited-short = Votre ancien compte doit { $amount } à { $name }.
debt-lost = Un paiement de { $amount } à { $name } a été rejeté. Paiements de ce montant passés depuis, ou à régler avant celui-ci : { $count }. Avez-vous fait plus d’achats que cela ?
debt-waived-alike = { $name } a dit que rien n’est dû pour { $count } d’entre eux. Si c’était seulement parce que vous aviez repayé avec cette application, comptez-en autant de moins.
debt-inherited-lost = Votre ancienne clé a payé { $amount } à { $name }, et cela a été rejeté. Avez-vous fait ce paiement ?
debt-unsigned-lost = Un paiement de { $amount } de votre compte à { $name } a été rejeté. Ce téléphone ne peut pas vérifier qui l’a fait. L’avez-vous fait, peut-être sur un autre téléphone ?
debt-no-unsigned-lost = Non. Je vais prévenir l’agence
debt-upheld = L’agence a décidé que vous devez encore { $amount } à { $name } pour un paiement rejeté.
debt-required = Tant que vous n’avez pas payé, les étals sont invités à attendre avant de vous remettre quoi que ce soit.
nothing-owed = Rien n’est dû.
waive-offer = On ne me doit rien
waive-means = Ne le dites que si on vous a payé autrement, ou si vous renoncez aux { $amount }. Vous ne pourrez pas revenir dessus.
waive-confirm = Oui, rien n’est dû
waived-until-final = Vous avez dit que rien n’est dû. Cela comptera quand vous aurez été près d’un kiosque qui peut joindre l’agence.
waived = Vous avez dit que rien n’est dû.
sale-unpaid = Cette personne dit qu’un autre paiement a remplacé celui-ci, mais il était pour une autre vente. L’agence peut la faire payer.
contest-offer = Dire à l’agence que ce n’est pas payé
contest-means = Montrez ce code à l’agence. Il contient ce que cette personne a écrit avec ces paiements.
contest-text = Ou copiez ce texte, et envoyez-le à l’agence dans un message.
problem-repayment-not-final = Une partie a été remboursée, mais ce n’est pas encore définitif. Attendez que ce le soit avant de régler le reste autrement. Rien n’a été modifié.
problem-no-lost-income = Ce n’est pas un paiement à votre nom rejeté définitivement.
debt-yes = Oui. Payer { $amount }
debt-no-lost = Non, pas plus
debt-no-inherited-lost = Non, ce n’était pas moi
problem-too-little-final = Vous n’avez pas assez d’argent définitif pour cela. Rien n’a été payé.
problem-nothing-owed = Ce n’est plus dû. Rien n’a été payé.

## Cashing out

cashout = Encaisser
paid-ahead = { $amount } de plus sera à vous le { $day }. Cela arrive tout seul, même sans connexion.
agency-notice = Message de l’agence
check-after-last-day = Il est arrivé après le dernier jour de vente. L’agence peut refuser de l’encaisser, même s’il est définitif.
selling-ended-seller = La vente est terminée. L’agence peut refuser de rembourser ce que vous recevez maintenant.
selling-ended-buyer = La vente est terminée. Un étal peut refuser cet argent, et ne pourra pas le rendre comme remboursement.
cashout-means = Rendez de l’argent définitif à l’agence. Elle verse la même somme sur votre compte bancaire ou mobile.
cashout-needs-bank = Réservé aux commerces qui ont donné leur compte à l’agence, à un kiosque.
cashout-too-much = Seuls { $amount } de votre argent sont définitifs.
cashout-most = Vous pouvez retirer jusqu’à { $amount }.
cashout-last-warning = Vous ne recevez pas d’espèces ici. Si l’agence n’a pas votre compte bancaire ou mobile, elle ne peut pas vous payer, et vous ne pourrez plus dépenser cet argent.
