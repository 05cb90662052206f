# A mule could launder a purchase through a send to itself

**Found by** hostile seed 4603 of the model of debts: "goods were taken, and it cost no key".

**How it showed.** A mule claimed a cheat's send, paid it to itself, and signed a worthless send back to the cheat. It then claimed its own send, and bought from a stall. The cheat's send lost, and he repaid the mule.
The purchase was excused by another key's worthless send, so neither was flagged, and the stall stayed unpaid.

**Cause.** A send to one's own account is no debt, so excuses ignored it. The send in between then used up the filled gap, though it could never have moved that money.

**Fix.** Such a send takes the filled gaps that it is short by, and its claim brings them back (`lattice/src/debts/excuses.rs`).

**Test.** The model's `a_mule_cannot_launder_by_parking…`, which the planted `parking` fails. The Rust is compared with the model on it.

**Cost.** An earlier export that has such a chain has another `due` for it, and fails the audit.
