# Grants were paid to accounts that are closed to the agency
**Found by** an independent test of the operator's tools. A recalled account was still in an office's file, and another household shared the phone of an account that was then closed to the agency. Both grants came straight back, and the statement listed them as paid.

**Cause.** No rule looked at where a payee's line of heirs ends.

**Fix.** Such a row is held back as `closed-to-agency`, and the household's page shows that. A closing that is only ordered does not count, since it may lapse.

**Tests.** `recalled_account_is_paid_again` and `guest_of_an_account_closed_to_the_agency_is_called_paid`.

**Cost, and what remains.** A file with such a row needs `--skip-faults` or a confirmation. A grant that was signed before the closing is still `forwarded` in reports, whoever the heir is.
