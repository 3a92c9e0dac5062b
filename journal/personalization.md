# When private heads help

## The problem

The fraud example trained a shared base with private heads, and a new user noticed that one shared model did as well: 0.376 against 0.364. So it showed
how to personalize, and not why. Only the synthetic data showed a gain, and that was made to.

## Four ways to split real data

Each was run in plaintext with ten banks, 20 rounds and four seeds. The figures are precision-recall areas on held-out rows after the last round.

| how the banks differ | within a bank: shared | private heads | all rows together: shared | private heads |
| --- | --- | --- | --- | --- |
| Give Me Some Credit, dealt by age | 0.368 | 0.361 | 0.382 | 0.363 |
| the same, and each bank lacks three of the ten features | 0.325 | 0.322 | 0.337 | 0.326 |
| the same ages, and a bad customer is 30, 60 or 90 days late | 0.291 | 0.286 | 0.308 | 0.347 |
| PAKDD 2009, by the ten largest shops that the data really names | 0.305 | 0.293 | 0.301 | 0.295 |

Our guess was that different labels would need different rankings. They do not: in none of the four does a private head rank a bank's own rows better. The third
gains only on all rows together, because there each bank's probabilities are on the right level. The example now uses that split, since it is the one in which
personalizing does something, and its README says what it does not do. It reports the first split as well.

## How much should be private

On the third split, with a shared output layer and a private correction to it. Four seeds again.

| private | within a bank | all rows together | log loss |
| --- | --- | --- | --- |
| nothing | 0.288 | 0.303 | 0.291 |
| an intercept | 0.290 | 0.356 | 0.270 |
| a whole layer | 0.287 | 0.356 | 0.269 |
| a whole layer, held near zero at small banks | 0.293 | 0.360 | 0.268 |

The seeds differ by about 0.013, so we take the last three for equal. The example keeps the plain private head, which is the simplest to explain.

The example used to add extra bad rows to every batch. That inflates the probabilities, so it no longer does on the credit data. The first table was made with them, and the second without.
