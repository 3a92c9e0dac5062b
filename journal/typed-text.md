# Zones, numbers and paths that people type

## The problem

An independent check dealt a federation with three slips, and `deal` took each in silence. The zones "north" and "North" counted as two, so two sites passed
the check that demands three. The row `alder,750,000` gave a cap of 750. And `data_dir = "~/sealedsum"` made a folder named `~` in the kit.
It also refused five ordinary forms of the list of banks, and `"1d"`, and a URL with a final slash.

## The choices

| input | options | choice, and why |
| --- | --- | --- |
| zones | write them in lower case everywhere; refuse; compare by a key | The cluster file refuses two spellings, since its author is there to correct it. A node that joins takes the spelling of the first node of its zone (`round.SpellZone`), which also mends a cluster that already has both. Lower case would have changed every operator's names in the status |
| `~` and `$HOME` | expand; refuse | Refuse. The dealer writes the path, and a service's user on another machine reads it. A node that already has data under a folder named `~` would start on an empty disk if we expanded it |
| `750,000` in two cells | refuse every pair of three digits; refuse a leading zero | Refuse a weight of three digits with a leading zero, and any number in a column that is not ours. The first option would refuse `alder,900,100`, which is a right row |
| `750.000` | read as 750; refuse | Refuse, while `750.0` and `7.5E+05` are read |
| other columns | refuse; ignore; ignore text | Ignore text, and refuse numbers. A misspelt `min_wieght` is thus still an error |

## What stays ambiguous

Under `name,cap,min_weight`, the row `alder,750,500` is a right row with a cap of 750, whatever was meant. It needs both a forgotten last comma and
a second group that is from 100 up to the first. The bank's first update with its real weight is then refused, with the cap in the message.
