# A shorter manual

A newcomer had to read about 61,900 words to train, operate and judge the system. Old disks and overrides were explained
on four pages. The guides listed every refusal, although each error says what to do, and named about 250 tests.

| words, by `wc -w` | before | after |
| --- | ---: | ---: |
| the manual | 61,900 | 33,700 |
| the reference | 20,800 | 26,500 |
| the lab's pages on workloads and tests | 4,500 | 5,800 |

The counts include code and table marks. They leave out the changelog, the known issues and the page on performance. The
aim was 30,000 for the manual, and **we missed it**.

## What we chose

- **Each topic keeps its page.** A design review proposed twelve longer pages. Error messages, alerts, tests and this
  journal link to the present ones, and merging pages removes no words.
- **We cut what the programs say themselves**: lists of flags, of refusals and of the status page's verdicts. We also
  cut the mechanisms that a guide described but its reader cannot act on.
- **Tables for looking up moved to the reference**, with the argument for the encryption. The names of tests moved to
  [one page of the lab](../lab/promises/tests.md).
- **We did not compress.** [An earlier rewrite](documentation-site.md) found that plainer pages are not shorter.
  Reaching 30,000 would have meant dropping limits or recovery steps, or calling the runbook a reference.

## What it found

Two facts that stood twice had drifted apart: the memory that downloads may take, and whether a site that returns gets
copies of retired rounds. In both cases, the code agreed with the page on architecture.

The model that wrote the manual set up five nodes on one machine from its commands, without systemd, and played a round,
an audit, a backup and a rehearsal. That shows that the commands work, but not that a newcomer understands them.
