console-title = Kestrel console
role-ledger = Kestrel ledger
role-agency = Kestrel agency
role-registrar = Kestrel kiosk
role-gateway = Kestrel gateway
tab-overview = Overview
tab-grants = Grants
tab-enrol = Enrol
agency = The agency
notice-equivocation = Alarm: the ledger has signed two checkpoints with one number. Nothing more can become final until the agency names a new ledger key.
notice-catching-up = This node has not caught up with another yet, so it shows no figures.
notice-no-uplink = This node has no link to the ledger. Nothing can become final here unless a neighbour has one.
notice-awaits-gateways = Nothing can become final. The ledger has restarted, has no notaries, and waits for a gateway that is cut off. Tell its operator.
notice-awaits-notaries = Nothing can become final. Too few of the ledger’s notaries answer. Tell its operator.
notice-behind = Nothing can become final. The ledger’s database has lost checkpoints, and must get them back first.
notice-unavailable = Nothing can become final. The ledger’s database does not answer. Tell its operator.
notice-disk-full = Nothing can become final. The ledger’s disk is full. Tell its operator.
notice-replaced = This ledger signs no more, because the agency has named a new ledger key.
notice-absent-notaries = These notaries do not answer: { $hosts }.

## Money

issued = Money issued
checkpoint = Checkpoint { $number }
settled = Settled
settled-means = In people’s accounts, and final
provisional = Provisional
provisional-means = In people’s accounts, not final yet
unclaimed = Unclaimed
unclaimed-means = Sent, and no phone has claimed it
forfeited = Forfeited
forfeited-means = Came too late for a rejected payment
reserve = Agency’s reserve
reserve-means = Minted, and not paid out

## Standings

standings = Flagged accounts
column-address = Address
column-standing = Why
no-flagged-accounts = None is known.
standings-mean = Stalls wait for a flagged account’s payments to be final. Flagged: { $flagged }. Cleared by the ledger: { $cleared }.
standing-good = About to be cleared
standing-conflict = Used on two phones, and not cleared yet
standing-arrears = Owes money for a rejected payment
standing-cheat = Claimed one payment twice
standing-closed = Closed by the agency

## Gateways

gateways = Gateways
linked = Linked now
minutes-ago =
    { $minutes ->
        [0] Cut off just now
       *[other] { $minutes } min ago
    }
hours-ago = { $hours } hours ago
no-gateways = No contact between a gateway and the ledger is known here.
backlog-means = A backlog is the blocks that were not final there at its last contact.
own-uplink = This is this node’s own link to the ledger. The ledger’s console lists every gateway.

## Tables

column-gateway = Gateway
column-contact = Last contact
column-backlog = Backlog
column-signer = Signed twice
column-verdict = Stage
column-rejected = Payments
column-owed = Still owed
column-repaid = Paid again
column-payable = To pay
column-payment = Payment
column-account = Account
column-taken = Took
column-recovered = Recovered
column-line = Line
column-fault = Fault
column-programme = Programme
column-mint = Earlier mints
column-date = Date
column-grants = Grants
column-amount = Amount

## Double spends

double-spends = Double spends
no-double-spends = None is known.
losses-total = { $lost } is still owed for the payments that lost. { $repaid } has been paid again.
above-caps = { $above } more is above what the accounts really had. Paying it needs an approval of each payment.
spend-title = A double spend of { $lost }
spend-can-flip = The ledger has not chosen yet. The winner can still flip.
where-it-went = Where the money went
signed-twice = Signed twice
fate-won = Was paid
fate-owed = Is owed { $owed }
fate-repaid = Was paid again
fate-written-off = From before the upgrade
goes-on = and on
who-lost = Who lost how much
nobody-lost = Nobody is known to have lost anything.
loss-means = Whoever spent the bad money on owes that payment in turn, and repays it when her own money comes.
proof = Proof
proof-means = One key signed these different blocks, each as its number { $seq }. Anybody can check that with “kestrel audit”.
branch-won = Wins
branch-lost = Loses
branch-waiting = Waits for its past
pays = Pays { $amount } to
pays-nobody = Pays nobody
fact-block = Block
fact-signed = Signed at
fact-signature = Signature
fact-aggregate = Aggregate signature
fact-account = Account
fact-registrar = Enrolled by
fact-key = Public key
proof-checkpoint = The ledger checked its signature, and anchored it in a checkpoint.
proof-far = A much later block of this branch has the signature.

## Forfeits

forfeits = Forfeits
no-forfeits = Nothing has been forfeited.
forfeit-payer = Payer
forfeit-payee = Meant for
forfeits-means = The ledger rejected these payments before the payer’s money arrived. That money was then taken from the payer, and is in no account. Compensation pays it to the payee. Payments in all: { $all }.

## Export

export = Export
export-postings = Postings, CSV
export-losses = Losses, CSV
export-forfeits = Forfeits, CSV
export-means = For an auditor, “kestrel export” adds the evidence.

## Minting and grants

mint = Mint
mint-amount = Amount to mint
mint-name = Name of this mint
mint-name-means = A donor’s reference, say. One name never mints twice.
mint-confirm = Mint { $amount }? It cannot be taken back.
minted = Minted { $amount }.
mint-unsaved = No other device has it yet. It goes by itself.
minted-before = That name has already minted { $amount }. Nothing new was made.
mint-anyway = It is new money: mint it
name-unknown = Its name is not on this node
programmes = Programmes
choose-programme = Choose one, or create it first
new-programme = New programme
new-programme-means = Create one for each round of grants, such as “May food”.
began = Did it pay anybody before Kestrel was upgraded?
began-after = No, it is new
began-before = Yes, or I am not sure
create = Create
create-anyway = It is another programme: create it
created = Created, and chosen for paying.
created-before = That programme exists already. It is now chosen for paying.
pay-grants = Pay grants
programme = Programme
programme-means = A programme pays each account once. Choose the same one to go on after a break.
file = File
file-means = CSV with a column “address”, and a column “amount” (12.50) or “cents” (1250).
file-changed = The file has changed since you chose it. Choose it again.
read-cents = Read from the columns “{ $address }” and “{ $amount }”. 1250 pays 12.50.
read-units = Read from the columns “{ $address }” and “{ $amount }”. 1250 pays 1,250.00.
spread = Smallest { $smallest }, median { $median }, largest { $largest }.
warning-no-rows = The file has no rows.
warning-ignored-column = The column “{ $column }” is ignored.
warning-note = Skipped as notes, with no address or amount. Lines: { $lines }
warning-exponent = The spreadsheet may have rounded amounts written like 1.25E+05. Lines: { $lines }
warning-large = At least ten times the usual amount in this file. Lines: { $lines }
warning-small = At most a tenth of the usual amount in this file. Lines: { $lines }
warning-shared-account = Several rows pay the same account. Lines: { $lines }
warning-strangers = Grants to accounts that are not in the register: { $count }
warning-repeat = Another programme has paid most of these accounts the same amounts within the last week. Is this really a new round?
check = Check it first
due = To pay
paid-before = Already paid
faults = With faults
faults-means = Left out
fault-columns = It does not have as many columns as the row that names them.
fault-quote = A quote is left open, so the rows after it were read as part of this one. They are not paid either.
fault-address = That is not an address.
fault-amount = The amount must be a number above zero, with no part of a cent.
fault-ambiguous-amount = The amount could mean two things. Write it with no thousands separator, with at most two decimals under “amount”, and as a bare whole number under “cents”.
fault-currency = Its currency is not that of line { $line }.
fault-foreign-currency = Its currency is not the one in the books. Nothing is converted.
fault-total = This total is not the sum of the rows above it. A row may be missing or wrong.
fault-above-header = It stands above the row that names the columns. Move that row to the top.
fault-own-address = That is the agency’s own address.
fault-paid-before = Held back: this programme has already paid this account { $amount }.
fault-paid-before-upgrade = Held back: this account was paid before the upgrade, perhaps by this programme.
fault-paid-other-account = Held back: this programme has already paid { $amount } to an account that was closed to this one, or to this one’s heir.
fault-heir-listed = Held back: this account is closed, and line { $line } is for its heir.
confirm-row = Pay this row as well
confirm-rows = Check again with the ticked rows
fault-duplicate = A duplicate of line { $line }.
fault-unknown-payee = Not enrolled, or its kiosk has not reached the ledger since.
fault-changed = This programme has already paid it a different amount.
fault-rejected = Its payment was rejected: the agency’s key has signed on two machines.
fault-unfunded = It was paid from money that the agency had received and that was then rejected.
fault-void-voucher = It became known only after its kiosk was closed or had used up its quota. Enrol its owner again, with a new key.
fault-send-arrived = That payment has arrived, so anything that it lacks is its payer’s debt.
problem-list-of-losses = A list of losses or forfeits cannot be paid as grants. Use the Compensation page.
more-faults = There are more. “kestrel grants” lists them all.
short = The agency is short by { $amount }. Mint first, and check again.
nothing-due = There is nothing to pay.
nothing-payable = Nothing can be paid: every unpaid row has a fault or is held back.
pay-all = Pay { $amount }
pay-sound = Pay { $amount }, and leave out the faults
progress-signed = Signed: { $done } of { $due }
progress-saved = Saved on a second device: { $done } of { $due }
all-paid = All are paid and saved.
interrupted = It was interrupted. Check the file again and pay the rest: nobody is paid twice.

## Closing

tab-closings = Close accounts
close-title = Close an account
close-means = This stops a lost or stolen phone for good. The account’s money, and all that it is paid later, goes to its heir.
close-account = The address to close
close-heir = The heir’s address
close-heir-means = The owner’s new address. Confirm it with the owner by another channel than the one that brought the request.
close-confirm = Close { $account } for good, and give its money to { $heir }?
close = Close it
closings = Closings
no-closings = No account has been closed.
column-heir = Heir
column-forwarded = Forwarded
closing-closed = Closed
closing-sent = Not closed yet. The ledger has the order.
closing-correcting = Not closed yet. The ledger has yet to record this correction, and may still close the account to the earlier heir.
closing-no-uplink = Not closed yet. The order goes when this node has a link to the ledger.
closing-over-quota = Not closed yet. The ledger’s daily quota is used up, and only its operator can raise it.
closing-in-use = Not closed. The account has been used or paid since the recall, so it keeps its money.
closing-lapsed = Not closed. The order has lapsed, or its heir was closed. Give it again.
problem-own-account = The agency’s own account cannot be closed.
problem-already-closed = That account is closed already, with another heir.
problem-bad-heir = The heir must be another account that is open, and that no closed kiosk has enrolled.
problem-not-enrolled = Both accounts must be enrolled, and their kiosk must have reached the ledger since.

## Compensation

tab-compensation = Compensation
debtors = Accounts that owe money
no-debtors = Nothing is due from anybody.
column-owes-lost = For lost payments
column-owes-short = Not passed on
debtors-mean = An honest owner’s phone repays by itself when it is in reach. Until then, compensation stops at that account. Close only a cheat, or somebody who will not come back. Accounts in all: { $all }.
close-to-agency = Close to the agency
compensate = Pay for closed accounts and forfeits
budget = Total budget
budget-means = The most that the agency ever pays beyond what it inherits. If empty, a hundredth of the money issued.
approve = Payments to repay in full
approve-means = Usually none. Give the id of each payment that you have decided to repay above the cap.
column-inherited = Inherited
column-cap = Cap
forfeits-payable = { $amount } of forfeits is to be paid out.
budget-spent = Of the budget of { $budget }, { $spent } is spent, and this takes { $cost }.
needs-budget = That is over the budget. It needs a total budget of { $amount }.
compensation-unsaved = All are paid. No other device has them yet, and they go by themselves.
problem-over-budget = That is now over the budget. Check it again.
problem-not-a-debt = One of those is not a rejected payment of a closed account.

## Enrolling

enrol-title = Enrol a phone
enrol-means = Ask the person to show you the code on their phone. This needs no internet.
public-key = The phone’s public key
open-file = From a file
enrol = Enrol
voucher-title = Show this to the phone
enrolled = Enrolled.
enrolled-before = This key was enrolled already. Here is its voucher again.
details-ignored = What you typed now was not saved: the first details stay. To change them, tell the agency.
details-maybe-ignored = If another kiosk took its details first, those stay. To change them, tell the agency.
voucher = Voucher
save-voucher = Save as a file

## Errors

problem-catching-up = This node must catch up with the ledger or a peer first. Try again in a few seconds.
problem-bad-key = That is not a whole public key. Copy all of it again.
problem-no-header = Save the file as CSV, with a row near the top that names the columns: “address”, and “amount” or “cents”. Only a currency may follow that word.
problem-no-name = Give it a name.
problem-long-name = That name is too long.
problem-similar-name = That name looks like an earlier one. Look at the list first.
problem-ambiguous-columns = Two columns could hold the address, the amount or the reference. Delete or rename one.
problem-name-used = That name has minted another amount. Choose a new one.
problem-mint-rejected = That name’s mint was rejected: the agency’s key has signed on two machines.
problem-doubtful = A mint from before the upgrade could be this one. Look at the list first.
problem-faults = The file now has faults.
problem-plan-changed = Nothing was paid: the payees or the sums have changed. Check it again.

## The register

tab-households = Households
register = The register
tally-households = Households
tally-people = People in them
tally-stalls = Stalls
tally-doubtful = To decide
find-title = Look somebody up
find = Name, number or address
find-means = The start of a name and a place will do, or a whole ID or phone number.
none-found = Nobody is found. Has the kiosk’s latest list been read?
more-found = There may be more. Type more of the name, or add the place.
open-account = It is not in the register. See the account
column-name = Name
column-place = Place
column-id = ID number
column-status = State
column-actions = Actions
status-ok = In order
status-doubtful = Held until somebody decides
status-excluded = Excluded
status-replaced = Closed or replaced
import-title = Read kiosks’ lists
import-files = Lists from kiosks
import-means = Reading a list again does no harm.
import = Read them
imported = { $file }. New: { $added }, of which to decide: { $doubtful }. Known already: { $known }.
doubtful = Duplicates and lost phones
doubtful-means = These get no grant until you decide. The earlier record is paid as usual.
no-doubtful = Nothing waits for a decision.
doubt-id-number = The same ID number as an earlier record.
doubt-phone = The same phone number as an earlier record.
doubt-name = The same name and place as an earlier record.
doubt-lost-phone = They have lost their phone, and no earlier record matches. Look up the old account, and close it to this one.
doubt-closed-kiosk = Its kiosk is closed, or its certificate has ended. A thief may have made this record.
doubt-shared-phone = Its account is closed, and its money goes to another household’s phone. Exclude it if the two are one household.
doubt-says-lost = They say that they have lost their phone. Call the earlier number, or visit, before you move the money.
earlier-record = The old phone, if they are one
later-record = The new phone, if they are one
enrolled-at = Enrolled: { $time }
choice-replace = A new phone: stop the old one
choice-different = Two households: pay both
choice-pay = Let it have grants
choice-exclude = Exclude it
decided-pay = { $name } will be paid.
decided-exclude = { $name } is excluded.
detail-name = Name
detail-id_number = ID number
detail-phone = Phone number
detail-place = Village or camp
detail-members = People
detail-members-means = 0 for a stall that gets no grants.
detail-bank = Bank account
detail-bank-means = Only to cash out. Mobile money will do.
household = Household
household-grants = Its grants
not-in-register = The register lacks this account. Read its kiosk’s list, or add its details below.
account-balance = It holds { $amount }, as far as the agency knows.
account-unknown = The account has not reached the ledger, so it cannot be paid yet. Its kiosk may be cut off.
account-closed = The account is closed. Its money goes to its heir.
account-void-voucher = It became known only after its kiosk was closed or had used up its quota. Enrol its owner again, with a new key.
replaces = Replaces
no-grants = No programme has paid this account.
grant-sent = Sent
grant-uncollected = Not collected
grant-collected = Collected
grant-forwarded = Passed to the heir
grant-unfunded = Failed
grant-rejected = Rejected
uncollected-means = The grant is safe. The phone has not been near a connected kiosk since, or word of that has yet to come.
left-out = { $programme } left out its { $amount }, on line { $line }.
left-out-other-account = The programme pays this household on its other account.
left-out-paid-before = It may have been paid before.
edit-title = Correct the details
saved = Saved.
stop-title = Stop a lost or stolen phone
stop-means = First enrol the owner’s new phone at any kiosk. This account’s money, and all that it is paid later, then goes there.
source = Whom to pay
source-file = The rows of a file
source-register = The households in the register
each = For each household
per-member = For each member, on top
only-place = Only in this place, if any
fault-doubtful-household = It may be enrolled twice. Decide that on the Households page.
fault-excluded-household = The register excludes this household.

## A kiosk's desk

scan-code = Scan its code
other-code = That is another kind of code.
reason = Why they have come
reason-new = A new household or stall
reason-lost = They have lost their phone, and have a new key
reason-restored = They have restored their wallet from their words
enrolled-for-lost = Tell the agency now, and send it your list. The old phone can spend until the agency has stopped it.
enrolled-twin = This household seems to have another phone already. This one gets no grant until the agency has decided.
enrolled-unknown = This kiosk did not know that wallet. If it is a new one, enrol it again as a new household, or it gets no grants.
next-person = Next person
list-title = The list for the agency
list-means = Only the agency can read it, so send it by any messenger or on a memory stick. It always has everybody.
list-unsent = Households that are in no list yet, and so get no grants: { $count }
list-sent = Nobody has been enrolled since the last list.
list-save = Save the list
list-saved = Now send that file to the agency.
terms-title = This kiosk’s certificate
terms = Enrolled: { $used } of { $quota }. It ends on { $ends }.
terms-none = No quota or end is known
renew-title = Renewal
renew-key = Give the agency this
renew-answer = The agency’s answer
renew = Take the new certificate
renewed = Renewed.

## Kiosks

tab-kiosks = Kiosks
no-kiosks = There is no kiosk yet.
kiosks-mean = If a kiosk has enrolled more than the register has from it, ask it for its list. If it cannot explain them, stop it.
column-kiosk = Kiosk
column-enrolled = Enrolled
column-records = In the register
column-last-list = Last list
rename = Rename
kiosk-stop = Stop it
kiosk-until = Until { $ends }
kiosk-unknown = Not heard from yet
kiosk-ended = Ended: renew or stop it
kiosk-over-quota = Over its quota: its key may be stolen
certify-title = Certify or renew a kiosk
certify-means = A new kiosk shows its code when it is first started. It may then enrol phones, and check their payments.
kiosk-key = The kiosk’s public key
kiosk-name = The kiosk’s name
kiosk-quota = Quota
kiosk-quota-means = How many phones it may enrol in all, those so far included. A thief of its key can get no more heard.
kiosk-days = Days until it ends
certify = Certify
certificate-title = Give this back to the kiosk
certificate = Certificate
certificate-means = Let a new kiosk reach the ledger once before it leaves.

## Reports and backups

tab-books = Reports
rounds = Rounds
rounds-mean = Each file that has been paid comes back with every row’s payment, date and state, as of now.
no-rounds = Nothing has been paid yet.
column-rows = Rows
round-report = Report
statement = A donor’s statement
statement-means = Every final grant between two days, in universal time, with its programme and its household.
first-day = First day
last-day = Last day
statement-save = Save the statement
megabytes = { $count } MB so far
backup-title = Back up the books
backup-means = Names and details are on this machine alone. Back them up each day. Only the agency’s key opens a backup.
backup = Save a backup
restore-file = A backup to restore
restore = Restore it
restore-confirm = Replace the books with that backup? No payment changes.
restored = Restored. Read the kiosks’ latest lists again.
currency = Currency
currency-code = Its code
currency-means = Three letters, such as KES. Reports name it, and nothing is converted.
problem-bad-currency = A currency’s code has three letters.
problem-bad-file = That file is incomplete, has been changed, or is of another kind or agency.
problem-empty-backup = That backup is empty, and the books are not. Choose another.
problem-books-damaged = The books are damaged. Restore a backup on the Reports page. No money is lost.
problem-long-text = Each text must be one line of at most 200 characters.
problem-quota-used = This kiosk has used up its quota. Ask the agency to renew its certificate.
problem-certificate-ended = This kiosk’s certificate has ended. Check this machine’s date, or ask the agency to renew it.
problem-not-a-kiosk = This is no kiosk, or the agency has stopped it.
problem-not-a-certificate = That is no certificate for this kiosk.
problem-kiosk-closed = That key has been stopped. The kiosk needs a new one.

## Cashing out

tab-cash = Cash out
held = Held by people
held-means = In accounts, or on its way to them
owed = Owed
owed-means = Handed in, and in no batch yet
redeemed = Redeemed
redeemed-means = Cashed out, and retired
redeemed-unconfirmed = Retired. Not marked as paid yet: { $amount }
reserve-less-owed = Not paid out, and owed to nobody
owed-title = Owed to stalls
nothing-owed = Nothing is owed.
column-bank = Bank account
held-flagged = Flagged or closed: it may owe others
held-earlier = From before the upgrade: it may have had its cash
choice-settled = Settled otherwise
choice-pay-held = Pay it all the same
settled-confirm = Retire { $amount } for good, and pay nothing through the bank?
pay-held-confirm = Retire { $amount }, and pay it through the bank although it was held back?
batch-settled = Settled otherwise
problem-no-bank = A stall has no bank account in the register, or is not in order. Mend that first.
problem-bank-takes-two = A bank account takes two people. Enrol without it, and then correct the details.
fault-paid-twin = Held back: this programme has already paid an account that looks like the same household.
field-stall = Stall
field-settled = No payment by the bank
held-no-bank = No bank account, or not in order
more-stalls = Stalls in all: { $all }.
retire = Make a batch of { $amount }
retire-confirm = Retire { $amount } for good? The agency then owes it through its bank.
batches = Batches for the bank
batches-mean = Give the bank each file once, and mark it when the bank has paid. After a restart or a restore, ask the bank before you send anything.
no-batches = There is no batch yet.
column-batch = Batch
batch-retiring = Waits for the ledger
batch-ready = Ready
batch-sent = May be at the bank
batch-paid = Paid
take-file = File for the bank
file-taken = Give that file to the bank once.
take-copy = A copy
copy-confirm = This file may have gone to the bank already. Send it only if the bank has no payment whose reference starts with { $prefix }
mark-paid = Mark as paid
paid-confirm = Has the bank paid all { $amount }?
problem-maybe-sent = That file may have gone to the bank already.
problem-owed-changed = What is owed has changed. Look at the list again.

## Ending a programme

ending-title = End a programme
balances-mean = Give people time to spend, and stalls time to cash out. Then save what every account still holds.
balances = Closing balances
recall-days = Days that a grant must have waited
recall-means = Only an account that has never been used gives its grants back. It is closed for good.
recall-check = Find uncollected grants
recall-none = There is nothing to take back.
recall-found = Unused accounts: { $count }. Their grants: { $amount }. The ledger closes 200 a day, unless its operator allows more.
recall = Take back { $amount }
recall-confirm = Close these accounts for good, and take back { $amount }? Accounts: { $count }. Be sure that none is in a valley that is still cut off.
recalled = Ordered closed: { $count }. { $amount } comes back to the reserve.
problem-grants-changed = These accounts have been granted more meanwhile. Check again.
problem-orders-wait = The ledger must be in reach, and first carry out the orders that wait.

## Staff

tab-staff = Staff
sign-in = Sign in
sign-out = Sign out { $name }
staff-name = Name
password = Password
password-means = At least 10 characters.
password-again = The same again
passwords-differ = The two passwords are not the same.
first-staff = Make it take two people
first-staff-means = Until now, whoever has this page’s link can mint and pay. Name two approvers, who each type their own password. From then on one person prepares, and another approves. This cannot be undone. Add a third soon, so that a forgotten password can be replaced.
approver-number = Approver { $number }
first-staff-save = Name these two
column-role = Role
column-action = Did
column-what = What
staff-viewer = Viewer
staff-officer = Officer
staff-approver = Approver
staff-removed = Removed
roles-mean = A viewer reads. An officer keeps the register, and prepares payments. An approver also approves what others have prepared.
change-password-means = The person types it, unseen. Leave it empty to keep the present one.
change-staff = Add or change this person
log = Who did what
log-save = The whole log
log-did = Did
log-prepared = Prepared
log-approved = Approved
log-declined = Declined
log-failed = Failed
notice-proposals = Waiting for approval: { $count }
proposals = Waiting for approval
no-proposals = Nothing waits.
prepared-by = Prepared by { $name }, { $time }
proposal-file = See its file
approve-it = Approve
approved = Approved, and done.
decline = Decline
declined = Declined.
would-pay = It would pay { $amount }.
would-pay-grants = It would pay { $amount }. Grants: { $count }. Left out: { $faults }.
yes = Yes
call-mints = Minting
call-grants = A round of grants
call-compensation = Compensation
call-closings = Closing an account
call-recalls = Taking grants back
call-cash-outs = A batch for the bank
call-kiosks = A kiosk’s certificate or name
call-households = Households’ details
call-staff = A change of staff
call-enrolments = An enrolment
call-programmes = A new programme
call-books = The currency
call-export = Saving a report
call-file = Taking a file for the bank
call-paid = Marking a batch as paid
call-decision = A decision about a household
field-account = Account
field-accounts = Accounts
field-heir = Heir
field-name = Name
field-amount = Amount
field-cents = Amount
field-budget = Budget
field-approve = Repay in full
field-before = Paid before
field-through = Up to block
field-programme = Programme
field-confirm = Held-back lines to pay
field-skip_faults = Leave out faults
field-even_if_doubtful = Even if it may be a repeat
field-key = Key
field-quota = Quota
field-days = Days
field-role = Role
field-new_password = New password
field-id_number = ID number
field-phone = Phone number
field-place = Place
field-members = People
field-bank = Bank account
field-lost_phone = Replaces a lost phone
problem-proposed = Nothing is done yet. It waits for an approver on the Staff page, as number { $number }.
problem-wrong-password = That name or password is wrong.
problem-viewer = A viewer can change nothing.
problem-second-person = An approver who did not prepare it must approve it.
problem-not-waiting = That no longer waits.
problem-two-approvers = There must always be two approvers, with different names.
problem-bad-staff = Each person needs a name, and a new one a password.
problem-bad-password = A password has at least 10 characters.

## Periods

periods = Periods
periods-mean = A period has every payment that has become final since the last one. An auditor checks its files with “kestrel audit”.
no-periods = No period has been exported yet.
period-export = Export a new period
period-payments = Payments, CSV
period-files = Files for an auditor
period-delete = Delete the files
period-delete-confirm = Delete this period’s files from this computer? Save them first if you need them.
job-copying = Copying the payments: { $percent }%
job-writing = Checking them and writing the tables: { $percent }%
job-exported = The period is exported.
job-failed = The export failed: { $why }
column-checkpoints = Checkpoints
column-postings = Postings
column-issued = Issued
problem-job-running = An export is already running.
