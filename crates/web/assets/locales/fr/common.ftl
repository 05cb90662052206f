## A payment's stage. These five words are used for nothing else.

stage-sending = En envoi
stage-saved = Enregistré
stage-provisional = Provisoire
stage-final = Définitif
stage-rejected = Rejeté

## Errors. After "problem-" comes the code that the API gives.

problem-no-answer = Kestrel ne répond pas. Ce que vous voyez n’est peut-être plus à jour.
due-on = Disponible le { $day }
selling-ends = Le dernier jour pour acheter et vendre est le { $day }.
selling-ended = Le programme est terminé. Le dernier jour de vente était le { $day }. Ne vendez plus contre cet argent.
cash-out-ends = Le dernier jour pour encaisser est le { $day }.
cash-out-ended = Le dernier jour pour encaisser était le { $day }. Demandez à l’agence avant de remettre de l’argent.
problem-token = Cette page est verrouillée. Il lui faut un nouveau lien à chaque démarrage de Kestrel, et dans chaque nouvel onglet. Rien n’est perdu. Ouvrez le lien qu’affiche « kestrel page ».
problem-not-ready = Ce téléphone doit d’abord se mettre à jour auprès d’un autre.
problem-waiting = Un de vos paiements attend son argent.
problem-storage-full = Ce téléphone est plein. Supprimez quelque chose pour faire de la place.
problem-key-reused = Recommencez ce paiement.
problem-looking-up = Ce téléphone n’a pas ce paiement, et le demande. Réessayez plus tard.
problem-left-history = Ce paiement est ancien, et ce téléphone ne l’affiche plus.
problem-checking-payee = Ce téléphone vérifie que la personne a un compte. Cela peut prendre une minute.
problem-unchecked-payee = Ce téléphone ne peut pas vérifier que la personne a un compte. Scannez son code, ou approchez-vous de son téléphone.
problem-unknown-payee = Ce téléphone ne connaît pas encore cette personne.
problem-payee-behind = Son téléphone ne connaît pas encore votre argent le plus récent. Essayez un montant plus petit, ou attendez qu’il soit à jour.
problem-payee-no-room = Son téléphone n’a pas la place de vérifier votre argent. Réessayez quand quelqu’un sera venu d’un lieu connecté.
problem-too-little = Vous n’avez pas assez d’argent.
problem-not-claimable = Ce paiement ne peut pas être pris maintenant.
problem-bad-address = Ce n’est pas un code Kestrel. Vérifiez-le et réessayez.
problem-own-code = C’est votre propre code.
problem-bad-note = Un message tient sur une ligne de 100 caractères au plus.
problem-bad-id = Ce paiement n’existe pas.
problem-bad-amount = Tapez un montant, comme 12,50.
problem-too-large = Ce montant est trop grand pour être payé ici.
take-photo = Le prendre en photo
qr-code = Code QR
problem-no-code = Aucun code trouvé. Rapprochez le téléphone, et réessayez.

## Buttons

back = Retour
next = Suivant
cancel = Annuler
done = Terminé
save = Enregistrer
ok = OK
copy = Copier
copied = Copié

## The agency's staff

problem-not-with-staff = L’agence a du personnel : personne ne peut faire cela seul.
problem-sign-in = Connectez-vous d’abord à la console de l’agence.

## The PIN

pin-ask = Votre code PIN
pin-forgot = J’ai oublié mon code
problem-wrong-pin = Ce n’est pas votre code PIN.
problem-pin-wait = Trop d’essais faux. Secondes à attendre : { $number }
problem-pin-needed = Il faut votre code PIN pour cela.
