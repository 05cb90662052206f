## The first screen

wallet-title = Kestrel wallet
balance = Your money
balance-last-known = Last known amount. It may be out of date
balance-confirmed = { $amount } of this is confirmed, but not proved yet. People may accept it only near an agency-approved phone.
balance-undelivered = { $amount } more was confirmed in another place, and its proof has not got here. You cannot spend it here until then, and it may be rejected.
stage-unknown = Not known
unclaimed = { $amount } more is on its way in.
pay = Pay
request = Get paid
history = Payments
history-empty = No payments yet
history-incomplete = Some earlier payments may not be shown yet.
history-undecided = Payments to you that must be checked again, and are not shown here: { $count }
older = Show older
agency = Relief agency
light-in-reach = This phone is a light wallet: it keeps only your own payments. An agency-approved phone is in reach, and checks the payments that you get.
light-uncertified = This phone is a light wallet: it keeps only your own payments. They are not being checked: a full phone is in reach, but the agency has not approved it.
light-cut-off = This phone is a light wallet: it keeps only your own payments. No agency-approved phone is in reach to check them.
phones-near =
    { $count ->
        [0] No phone near
        [one] 1 phone near
       *[other] { $count } phones near
    }

## Notices above every screen

notice-find-a-phone = You cannot pay yet. Go near another Kestrel phone.
notice-find-a-certified-node = You cannot pay yet. Go near an agency-approved phone, such as an aid worker’s or a kiosk.
notice-find-the-ledger = You cannot pay yet. This phone has no record of your latest payments. Go near a kiosk that can reach the agency.
notice-later-payment = You cannot pay yet. This phone is missing your latest payment. Go near a kiosk, or the phone that you last traded with.
notice-earlier-payments = You cannot pay yet. This phone is missing some of your earlier payments. Go near a kiosk that you have used before, or tell the agency.
notice-missing-income = Your balance is not known yet. This phone is missing news of your payments. Go near a kiosk, or the phone that paid you.
income-title = Show the balance without it?
income-warning = Your balance and your earlier payments may be out of date until that news comes back. You lose nothing. New payments may be “Risky” until then, or until you save your limit again.
income-confirm = Show my balance
notice-lost-warnings = This phone has lost its warnings about doubtful money. Payments are “Risky” until they are final, or until it has caught up with a kiosk.
lost-warnings-title = Go on without the warnings?
lost-warnings-warning = This phone may then tell you to hand over goods for money that was already spent elsewhere.
lost-warnings-confirm = Go on without them
overrule-offer = I cannot wait
overrule-title = Pay without waiting?
overrule-last-payment = This is the last payment of yours that this phone knows of:
overrule-not-yours = If you did not make this payment, keep waiting and tell the agency. Going on would make it yours.
overrule-no-payment = This phone knows of no payment of yours.
overrule-warning = If you have paid or been paid since, keep waiting. Otherwise some of your payments can be rejected. This phone then pays them again, and your money counts as risky until it has.
overrule-keep-waiting = Keep waiting
overrule-confirm = I have not traded since. Stop waiting
notice-catching-up = Catching up. You can pay when it is done.
notice-waiting = You cannot pay yet. One of your payments is waiting for its money.
notice-conflict = Your account was used on two phones, and is not cleared yet. Until it is, stalls wait for your payments to be final. Use it on one phone only, and go near a kiosk that has a connection.
notice-arrears = You owe money for a rejected payment. Until that is paid again and final, stalls wait for your payments to be final.
notice-cheat = Your account claimed one payment twice. Stalls will always wait for your payments to be final. If that was not you, tell the agency.
notice-closed = The agency has closed this account. Its money has gone to the account that replaces it. A payment that was not final by then may have been rejected. The new phone shows how it ended.
problem-closed = The agency has closed this account. Nothing was paid.
notice-equivocation = The agency’s records disagree. Tell the agency now.
notice-too-old = Kestrel on this phone is too old to talk to a phone nearby. Ask at an agency kiosk for an update.
notice-peer-too-old = Kestrel on a phone nearby is too old to talk to yours. Its owner needs an update from an agency kiosk.
notice-unanswered = Your payment of { $amount } to { $name } ({ $time }) got no answer. Tap to finish it.
notice-unanswered-paid = Your payment of { $amount } to { $name } ({ $time }) got no answer, but it was made. Tap to see it.

## Paying

code-payment-offer = No signal? Show it to them
code-payment = Your payment
code-payment-means = Let them scan this. Hold it still until their phone shows a receipt.
code-payment-next = Scan their receipt
code-scan-offer = No signal? Scan their payment
code-reading = Reading. Hold still. With photos, take another.
code-receipt = Receipt
code-receipt-means = Let the payer scan this. Then tap Next to see whether to hand over the goods.
code-known = This phone had that payment already. It may be an old one.
code-question-offer = No signal? Catch up with a code
code-question = Catch up
code-question-means = Let another Kestrel phone scan this. Nothing is paid.
code-question-next = Scan their answer
code-answer = Answer
code-answer-means = Their phone needs to catch up. Let them scan this. It is not a payment.
code-answer-read = Their answer has reached this phone.
code-asks = Your phone needs to catch up. When they have scanned this, scan their answer.
problem-not-a-code = That is not a Kestrel payment or receipt.
problem-code-damaged = That code is damaged. Ask them to show it again.
problem-code-too-large = That is too much for a code. Both phones need Wi-Fi for it.
problem-code-other-version = That code is from another version of Kestrel. Ask at an agency kiosk for an update.
problem-code-other-network = That code is not from a phone of your agency. It pays you nothing.
problem-code-not-yours = That code is meant for another phone. It pays you nothing.
problem-code-not-kept = This phone could not check and keep that payment. Do not hand over the goods.
problem-code-unavailable = This phone cannot show that payment as a code.
scan = Scan a code
paste = Or paste a code
past-payees = Paid before
how-much = How much?
too-much = You have only { $balance }.
confirm = Is this right?
pay-amount = Pay { $amount }
pay-part = Only a part
request-part-paid = You have paid a part of this.
request-left = Only { $amount } is left to pay.
words-ask = Add a note, if you like
new-payee = New to you. Is this picture on their phone?
warn-history-incomplete = This phone cannot check all your earlier payments yet. Be sure that you have not made this one already.
warn-may-flip = Your rejected payment of { $amount } may still go through. Then you will have paid twice.
warn-still-sending = Your last payment of { $amount } is still sending. This would be a second one.
last-refunded = Your last payment to them, of { $amount }, was refunded.
warn-repeat = You have just paid them { $amount }. This would be a second payment.
warn-already-paid = You have made this payment already ({ $time }). Pay will show it, and pay nothing more.
warn-paid-unanswered = Your earlier payment of { $amount } ({ $time }) got no answer, but it was made. This would be a second payment.
nothing-paid = Nothing was paid.
try-again-safely = No answer came. Tap Pay again: it cannot pay twice.
maybe-paid = You may have paid this already: you paid them { $amount } before. A rejected payment is paid again by itself. Nothing was paid now.
maybe-paid-unseen = You may have paid this already: you paid them { $amount } ({ $time }), and this page has not shown you that payment. Nothing was paid now.
see-earlier = See that payment
pay-anyway = This is another. Pay { $amount }

## The PIN

joined = You have joined.
pin-title = PIN for paying
pin-means = With a PIN, somebody who picks up your phone cannot pay with it.
pin-present = Your present PIN
pin-phrase = Your 24 words, in order
pin-new = New PIN, of 4 digits or more
pin-again = The same again
pin-differs = The two are not the same.
pin-save = Use this PIN
pin-is-saved = Your PIN is saved.
pin-is-removed = Your PIN is removed.
pin-remove = Use no PIN
pin-not-now = Not now
problem-bad-pin = A PIN has 4 to 12 digits.
problem-wrong-phrase = Those are not this wallet’s words.

## Being paid

show-code = Show my code
any-amount = Let them choose
code = QR code to pay you
not-paid-yet = Not paid yet
other-amount-came = { $amount } came in: not what you asked
maybe-old-came = { $amount } came in, but it may be an old payment or someone else’s. Tap to check.
undecided-came = { $amount } came in. Wait while this phone checks it.
unnamed-came = { $amount } came in, but not by this code. Tap to check.
other-sale-came = { $amount } came in for an earlier sale. Ask for this one only if it is another sale.
unchecked-came = { $amount } came in. This phone must catch up before it can check it. Do not ask for it again.
after-a-start-came = { $amount } came in just after this phone started. Tap to check.
paid-again-came = Someone else has also paid { $amount } by this code. Tap to see it.
code-soon = Your code comes once this phone has caught up. That usually takes a few seconds.
paid-in-part = { $paid } paid so far. { $missing } is still to come.
count-it = It is this customer’s
unfinished-sale = Unfinished sale
see-sale = Go to the sale
once-risky-sale = No longer risky
earlier-sale = Earlier sale
served-accept = “Hand it over” has been shown for this already ({ $time }). Hand over goods only if you have not done so yet.
served-risky = “Risky” has been shown for this already ({ $time }). Hand over goods only if you have not done so yet.
served-maybe = This is not a new payment. Hand over goods for it only if you have not done so yet.
next-customer = Next customer
limit = Your limit
limit-is = Your limit: { $limit }
limit-means = Provisional money can be lost if a payer cheats. Above your limit, Kestrel warns you.
limit-lost = You lost { $lost } to rejected payments, and that counts against your limit. Saving clears the part that is final.
limit-zero = Every payment to you is risky until it is final, because your limit is zero.
problem-request-unread = You have paid a part of this request, and this phone does not know how much is left. Scan the code again.
limit-restored = This phone does not know the limit that you had before, so your limit is zero. Every payment to you is risky until it is final. Tap below to set your limit again.
limit-may-have-lost = Rejected payments of { $lost } may be for sales that this phone has forgotten. They count against your limit. Saving clears the part that is final.
limit-asks = Most provisional money to hold

## Whether to hand over the goods

advice-accept = Hand it over
advice-wait = Wait
advice-risky = Risky: check first
advice-refuse = Do not hand over
advice-unknown = Cannot tell now
check-saved = Saved on both phones
check-unsaved = Not saved on your phone
check-finality = Waiting for the agency to make it final. That usually takes a few seconds. This wait ends in { $seconds } seconds at most.
check-finality-cut-off = The connection to the agency has just dropped. This phone waits { $seconds } more seconds at most for it to come back, and then up to a minute for the agency’s answer.
check-waiting = Still waiting: the payer’s money is not checked yet
check-confirmed = Confirmed: an agency-approved phone says that the payer had this money. Your phone has not seen the proof.
check-proved = Proved: your phone has seen that the payer had this money
check-behind = Your phone is still catching up
check-never-forked = Nothing is known against this payer
check-payer-conflict = This account was used on two phones, and is not cleared yet. Wait until this is final.
check-payer-arrears = This payer still owes money for a rejected payment. Wait until this is final.
check-payer-cheat = This payer has claimed one payment twice. Wait until this is final.
check-payer-closed = The agency has closed this account. Its phone may be stolen.
check-origin-conflict = This money came from an account that was used on two phones, and is not cleared yet
check-origin-arrears = This money came from someone who still owes money for a rejected payment
check-origin-cheat = This money came from someone who has claimed one payment twice
check-origin-closed = This money came from an account that the agency has closed
check-origin-disputed = This money may have been spent somewhere else too. Wait until your phone finds out.
check-origin-untraced = Cannot tell where this money came from
check-passed = Checked by an agency-approved phone
check-failed = An agency-approved phone checked this, and does not confirm the money
check-pending = Checking with other phones
check-delayed = An agency-approved phone is still getting what it needs to check this
check-unchecked = No agency-approved phone has checked that this money is still unspent.
check-proof-age = Its proof is from { $age }.
check-proof-undated = Its proof has no date.
check-unanswered = An agency-approved phone is in reach, but could not check this in time
check-outdated = Its proof is old: the money may be gone
check-maybe-claimed = This may be an old payment that you have had already
check-covered = Backed by final money: { $covered }
check-within-limit = Within your limit: { $held } of { $limit }
check-over-limit = Over your limit: { $held } of { $limit }
check-lacks-a-sale = This may be over your limit: your phone has lost the amount of an earlier sale. If that sale does not come back, tap “I cannot wait” when you see it, and then save your limit again.
check-may-have-lost = That includes { $lost } that you may have lost before this wallet was restored
payers-date = The payer’s phone dated it { $time }
check-lost = That includes { $lost } that you lost
check-other-amount = You asked for { $asked }
check-maybe-old = You may have handed over goods for this already. Look for its mark on the customer’s phone.
check-unnamed = It was not paid by this code. Look for its mark on the customer’s phone.
check-after-a-start = It came just after this phone started, so the phone cannot tell it from an old payment. Look for its mark and its time on the customer’s phone.

## One payment

payment = Payment
paid = Paid
grant = Grant
received-earlier = Received earlier
received-earlier-means = This is in your money already. It is not a new payment.
words-in = The payer wrote:
words-out = You wrote:
paid-before = Already paid
nothing-paid-now = This is your earlier payment ({ $time }). Nothing was paid now.
mark = The other phone shows the same mark
name-them = Your name for them
pay-rest = Pay the missing { $amount }
means-sending = Only on your phone so far. Stay near another phone: it goes by itself. Do not pay again.
means-sending-alone = Only on your phone so far, because no other phone is near. Go near one: it goes by itself. Do not pay again.
means-sending-no-room = Only on your phone so far, because the phones near you have no room for it. Go near other phones or a kiosk: it goes by itself. Do not pay again.
means-saved = It is kept on another phone too. Not collected yet.
means-saved-light = It is kept on another phone too. It becomes final when it reaches the agency.
means-provisional = It becomes final when it reaches the agency.
means-final = It can never change.
means-waiting = It is waiting for money that was paid to you. Do not pay again.
can-flip-until-final = It can change until it is final.
withheld = It is risky, so it is not in your money yet.
withheld-until = It is added by itself if it becomes final.
claim-warning = If you take it now, you can still lose it. So can the people you pay with it, and your own payments can get stuck.
claim-anyway = Take it anyway

## Rejections and flips

why-lost-in = The payer spent the same money twice.
why-lost-out = Your account spent the same money on another phone.
why-lost-mint = The agency’s key was used in two places.
why-unfunded-in = The payer did not have enough money.
why-unfunded-out = Money paid to you was rejected, so you had too little.
why-unfunded-mint = That is more money than can exist.
recovered-in = { $moved } of it was recovered for you. { $missing } is missing.
recovered-out = They got { $moved } of it, all that you had. { $missing } is missing.
recovered-none = Nothing was recovered.
recovered-first = { $moved } of it was recovered.
can-flip = This can still change.
cannot-flip = This will not change.
rejected-can-flip-in = This can still change, but do not count on it.
rejected-can-flip-out = This can still change. If you pay again, you may pay twice.
rejected-can-flip-mint = This can still change.
flip-rejected-in = { $amount } from { $name } was rejected
flip-rejected-out = Your { $amount } to { $name } was rejected
flip-rejected-mint = Minting { $amount } was rejected
flip-restored-in = { $amount } from { $name } went through after all
flip-restored-out = Your { $amount } to { $name } went through after all
flip-restored-mint = Minting { $amount } went through after all
see = See it
ok-more = OK ({ $count } more)

## Takings and refunds

takings = Takings
takings-sales = Sales: { $count }
takings-provisional = { $amount } of it can still change.
takings-refunds = Refunds: { $count }. You gave back { $amount }, which leaves { $left }.
takings-incomplete = This phone lacks some earlier payments, or a clock has been wrong, so these sums may be too low.
takings-earlier = The week before
refund = Refund
refund-in = This is your money back for a purchase. Hand nothing over for it.
refund-offer = Refund this sale
refund-offer-part = Refund this part
refund-part = This is one part of a sale of { $amount }. Each part is refunded by itself.
refund-when-final = You can refund this sale once it is final.
refund-means = This pays { $amount } back to { $name }. You cannot undo it.
refund-paid-since = You have paid this customer { $amount } since this sale ({ $time }). If that gave the money back, do not refund it too.
refund-confirm = Yes, refund { $amount }
refunded = Refunded
refunded-means = You have given this money back.
see-refund = See the refund
see-refunded = See what it was for
problem-no-sale = Only a purchase that has gone through can be refunded. Nothing was paid.
problem-sale-not-final = You can give the money back once this is final. Nothing was paid.

## Debts and repayments

repayment = Repayment
repayment-in = This makes up for a rejected payment. Hand nothing over for it.
repayment-out = This makes up for a rejected payment of yours.
repaid-in-full = { $repaid } has been paid again. Nothing is owed.
repaid-withheld = You still lack { $missing }. A repayment of { $withheld } has been sent, and counts once it is final.
repaid-in-part = { $repaid } has been paid again. { $owed } is still owed.
owed-due-in = They owe you { $amount }. Their phone pays it by itself when it has the money. If it does not come, tell the agency, which may pay you.
owed-excused-in = They owe you { $amount }, and are waiting for that money themselves. Their phone passes it on when it comes. If it does not, tell the agency.
undecided-in = The agency has yet to say whether you are still owed { $amount } for this. If you were never paid it, tell the agency.
debt-due = You owe { $name } { $amount } for a rejected payment. It is paid by itself as soon as you have the money. Do not pay it again.
debt-return = The agency made good a missing payment, which has come since. You owe it { $amount }.
debt-short = You owe { $name } { $amount }, because money paid to you was rejected. It is passed on by itself when you are repaid. You may also pay it now.
debt-inherited-short = Your old account owes { $name } { $amount }.
debt-lost = A payment of { $amount } to { $name } was rejected. Payments of that amount that went through since, or come before this one: { $count }. Did you make more purchases than that?
debt-waived-alike = { $name } has said that nothing is owed for { $count } of those. If that was only because you had paid again with this app, count so many fewer.
debt-inherited-lost = Your old key paid { $name } { $amount }, and that was rejected. Did you make this payment?
debt-unsigned-lost = A payment of { $amount } from your account to { $name } was rejected. This phone cannot check who made it. Did you make it, perhaps on another phone?
debt-no-unsigned-lost = No. I will tell the agency
debt-upheld = The agency has decided that you still owe { $name } { $amount } for a rejected payment.
debt-required = Until you pay, stalls are told to wait before they hand anything over to you.
nothing-owed = Nothing is owed.
waive-offer = They owe me nothing
waive-means = Say this only if you have been paid in another way, or forgive the { $amount }. You cannot take it back.
waive-confirm = Yes, nothing is owed
waived-until-final = You have said that nothing is owed. That counts once you have been near a kiosk that can reach the agency.
waived = You have said that nothing is owed.
sale-unpaid = The payer says that another payment replaced this one, but that one was for another sale. The agency can make them pay.
contest-offer = Tell the agency that this is unpaid
contest-means = Show this code to the agency. It has what the payer wrote with these payments.
contest-text = Or copy this text, and send it to the agency in a message.
problem-repayment-not-final = Part of this has been repaid, but that is not final yet. Wait until it is before you settle the rest in another way. Nothing was changed.
problem-no-lost-income = This is not a payment to you that has been rejected for good.
debt-yes = Yes. Pay { $amount }
debt-no-lost = No, no more
debt-no-inherited-lost = No, it was not me
problem-too-little-final = You have too little final money for this. Nothing was paid.
problem-nothing-owed = This is not owed any more. Nothing was paid.

## Cashing out

cashout = Cash out
paid-ahead = { $amount } more is yours on { $day }. It comes by itself, even with no link.
agency-notice = From the agency
check-after-last-day = It came after the last day for selling. The agency may not cash it, even once it is final.
selling-ended-seller = Selling has ended. The agency may not cash what you are paid now.
selling-ended-buyer = Selling has ended. A stall may refuse this money, and cannot give it back as a refund.
cashout-means = Give final money back to the agency. It pays the same amount into your bank or mobile-money account.
cashout-needs-bank = This is only for stalls that have given the agency their account, at a kiosk.
cashout-too-much = Only { $amount } of your money is final.
cashout-most = You can cash out up to { $amount }.
cashout-last-warning = You get no cash here. Unless the agency has your bank or mobile-money account, it cannot pay you, and you can no longer spend this money.
