# Authorities that somebody else has planted

## The problem

[A reading of the code](attack-on-the-main-path.md#new-authorities-by-letter) found that new authorities by letter had made two things weaker than at c092c165.

- A read-only kit believed any files of authorities in its state folder, if they also had the kit's own.
- A kit took a new set only if it had all of the present one. So a thief of the old key could add an authority, and the real letters then changed nothing but the certificate. That member
  worked as usual, looked up to date in `bank list`, and trusted the thief for good.

## The options

| option | verdict |
| --- | --- |
| A letter's set replaces the kit's whole | Needed, but not enough. The thief's authority can sign a last letter that has the real certificate, the thief's set, and an edition that no real letter will reach. The member again looks up to date |
| The same, and a letter must be signed by its certificate's issuer | A node's certificate is from the other authority, which signs no letters |
| Each authority names the hash of its successor's key in advance | The successor's key would be in the same folder, and leak with it. Existing federations have none |
| Keep the signed letters in the state folder | A letter has a bank's sealed keys, and the package that loads credentials is below the one that reads letters |
| **Each certificate names the fingerprint of the whole set** | Chosen. It mends both |

A kit takes a certificate and the set that it names together, or neither. The thief cannot make a certificate of the new authority, and the nodes soon let in no other. So **a member that has the
certificate from `cert retire` has exactly the real set**, and `bank list` already shows who lacks that certificate. The state folder keeps each set with its certificate, and every read walks those
from the kit's own authorities. The ledger needs a plain file, which is written again from the verified set before it starts.

Certificates are as they were until the first replacement, and about 35 bytes longer after it.

## What the first design missed

- A node whose certificate has expired fetched its letter without the authorities. A thief could have let its own certificate expire to get the real one that way. An honest node that missed the
  retirement also kept the old authority until the next letter. The answer now brings them.
- Authorities that were installed by hand can be ahead of the letters. A certificate that names the same set as the one it replaces is therefore taken, and changes nothing.
- When the old certificate was not valid under the new set, the certificate was written first. A running program could read it before the authorities, and never look again. It is now written last too.

## What stays

Until the old key is retired at a member, its thief and the authority look the same there. The thief can retire the real authorities in that kit, or send an edition that is too high, and the real
letters are then refused. So are real letters whose set is an earlier state of the thief's, since an old letter must never take a kit back. Such a member has no real certificate, so it shows.
It must join again. At c092c165 the thief could pose as any node too, but only until the member ran `cert trust`.

Whoever can write to a state folder can still delete the steps, which takes the kit back to the authorities that it was deployed with. If their key has leaked too, both together can add one again. So the manual has the master copy deployed.

The tests are in `internal/bank/inbox/planted_test.go`.
