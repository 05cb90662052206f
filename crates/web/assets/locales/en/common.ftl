## A payment's stage. These five words are used for nothing else.

stage-sending = Sending
stage-saved = Saved
stage-provisional = Provisional
stage-final = Final
stage-rejected = Rejected

## Errors. After "problem-" comes the code that the API gives.

problem-no-answer = Kestrel is not answering. What you see may be out of date.
due-on = Due on { $day }
selling-ends = The last day for buying and selling is { $day }.
selling-ended = The programme has ended. The last day for selling was { $day }. Do not sell for this money.
cash-out-ends = The last day for cashing out is { $day }.
cash-out-ended = The last day for cashing out was { $day }. Ask the agency before you hand money in.
problem-token = This page is locked. It needs a new link each time Kestrel starts, and in each new tab. Nothing is lost. Open the link that “kestrel page” prints.
problem-not-ready = This phone must catch up with another first.
problem-waiting = One of your payments is waiting for its money.
problem-storage-full = This phone is full. Delete something to make room.
problem-key-reused = Start this payment again.
problem-looking-up = This phone does not have that payment, and is asking for it. Try again later.
problem-left-history = That payment is old, and this phone no longer lists it.
problem-checking-payee = This phone is checking that they have an account. That can take a minute.
problem-unchecked-payee = This phone cannot check that they have an account. Scan their code, or go closer to their phone.
problem-unknown-payee = This phone does not know that person yet.
problem-payee-behind = Their phone has not heard of your newest money yet. Try a smaller amount, or again once their phone has caught up.
problem-payee-no-room = Their phone has no room to check your money. Try again after someone has come from a connected place.
problem-too-little = You do not have enough money.
problem-not-claimable = This payment cannot be taken now.
problem-bad-address = That is not a Kestrel code. Check it and try again.
problem-own-code = This is your own code.
problem-bad-note = A note is one line of at most 100 characters.
problem-bad-id = There is no such payment.
problem-bad-amount = Type an amount, like 12.50.
problem-too-large = That amount is too large to pay here.
take-photo = Take a photo of it
qr-code = QR code
problem-no-code = No code found. Hold the phone closer, and try again.

## Buttons

back = Back
next = Next
cancel = Cancel
done = Done
save = Save
ok = OK
copy = Copy
copied = Copied

## The agency's staff

problem-not-with-staff = The agency has staff, so no one person may do that.
problem-sign-in = Sign in on the agency’s console first.

## The PIN

pin-ask = Your PIN
pin-forgot = I forgot my PIN
problem-wrong-pin = That is not your PIN.
problem-pin-wait = Too many wrong tries. Seconds to wait: { $number }
problem-pin-needed = You need your PIN for this.
