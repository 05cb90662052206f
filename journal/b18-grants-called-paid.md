# Grants were skipped, or called paid

| Seen | Cause | Fix | Test |
|---|---|---|---|
| One stray quote made `grants` skip the later rows and report success. | The CSV reader lets a quoted field run to the end of the file. | A row is a fault if a field spans lines and its quotes do not pair up, or it has an address in it. | `a_stray_quote_swallows_rows`; `a_quote_that_is_left_open_is_a_fault` |
| Compensation that had lost a fork counted as paid, and such a mint as minted. | The sums and the mint's answer ignored verdicts. | Both are reported as rejected, as a grant is. | `a_rejected_compensation_counts_as_paid`; `a_mint_that_lost_is_not_called_minted` |
| The console said "Minted" of a mint that no other device had. | The page ignored `saved`. | It says so, as the command does. | `browser/console.test.js` |

It cost nothing but new fault codes in the API.
