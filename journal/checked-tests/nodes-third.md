# Changed tests: renewals, vouchers and the campaign's options

These changed with the mends of bugs 126 and 127. The check read the differences.

- **`TestANodePicksUpARenewalAtOnce`** moved its setup into a fixture that other tests share. It has the same three pauses, the same limit of 0.1 s and the same comparison. It is as strict.
- **The fakes `changingSigner` and `echo`** got the method `Certificate`, which the interface now needs. The first returns the certificate that it signs with, and nothing calls the second. No assertion changed.
- **`campaign.Local`** refuses a second model with restores or calamities, if an operator gives orders and there is no mail. That campaign could never resume its second model. No test uses those options, and no oracle changed.
- **`TestAVoucherOutlivesTheRenewalOfItsKeysCertificate`** is new. A later commit replaced its count of two writes by a check that no write follows the new voucher. That still catches a node that signs again and again.

## With the wait for orders

These changed with the further mend of bug 135. Another check read them.

- **`TestADrainWaitsForEveryAddedModel`** gives its nodes a store and peers, since a node now greets the others before it takes an order. Its orders and its four expectations are the same. It is as strict.
- **The planted hole "only vouchers miss an order"** also switches off that wait, which is a second defence against the same harm. The oracle, the verdict and the seeds are the same.
  The hole is still found, at seed 12277, which is among the 20,000 of `make simulate`. It is rare: an ordinary search found nothing in seven minutes,
  so the check ran only the seeds in which a node of three forges the ledger often and has the others restart often.
