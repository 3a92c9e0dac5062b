# The documentation site, and plainer pages

A new user found 45,000 words in 20 files, with no search and no reference for Python. The reference pages had sentences
such as "It sits out a round whose shares it has lost", and the warnings that decide a design were deep in SECURITY.md.

## The site

We built it with MkDocs, Material and mkdocstrings, and tried no other generator. mkdocstrings reads the Python without
importing it, so the site needs no PyTorch. The commands' reference is the help that the built programs print.

The pages stay where they are in the repository, and a hook hands them to MkDocs under those paths. So one relative link
works both in a clone and on the site. The project has no public address to which links to source files could go, so
each linked file gets a page.

The first build found a real loss. SECURITY.md linked to "What a bank is not shown", and that section had been dropped
by a later commit's merge. So CI now builds the site. We tried a missing page, anchor, file, folder and image, and a
guide, a journal entry and a Python module that were left out of the navigation. Each failed the build.

A look at the built pages, in Chromium at 1,400 and 390 pixels, found what the build did not:

- Three pages had lists that GitHub renders and MkDocs ran together, because it wants deeper indents. The hook adds them.
- Long test names pushed the last column of the table of attacks out of sight, even on a desktop. That was the column
  which says that one bank can change the model. The names are now in a list below it.

## The words

We expected that cutting repetition would shrink the guides, and it did not. A search for sentences that share half of
their words found about 30 pairs, most of them one-line warnings that belong on both pages. A few subjects were explained
in two or three places: the check before a drain, the voters after a power cut, the largest share, the size of a disk and
the key holders' protocol. Each now has one full account, and links to it.

But a riddle is short because it leaves out its subject or its reason, so mending one makes it longer. Together the
rewriting and the cuts added about 500 words. With the pages for new features, `docs/`, the README and SECURITY.md went
from 45,476 words at 69fb31e to about 56,000, counted by `wc -w`.

For each rewritten page we listed the names, numbers and links that had disappeared, and checked that they are still
given elsewhere.

## Following the guides

Before 0.1.0, someone who had not written the guides followed them from a fresh clone, with empty Go and pip caches. They ran the README, the Python on each page,
every example, and a federation's life by hand on one machine: founding by requests, a later bank, a renewal, an expulsion, three added models, a new node,
a drain, new certificate authorities, a restore, and key holders. PyTorch, Flower and FLARE came from an environment that was already installed.

The README, the Python and the examples worked as written. The operator's pages did not:

| what tripped the user | what was done |
| --- | --- |
| The example cluster file named no folder of requests, so the first `deal` failed | It names one |
| The example weights were below the example banks' least weights, and were refused | Corrected |
| A later bank was refused as too light, even with the same cap as the founders. The key is planned for the lightest quorum of the first roster | The guide says to leave room before dealing, and how to enrol with a higher least weight. The planner is unchanged |
| After a drain, the status said that each added model lacked a revocation, and repeating the drain did not help. Those models would still have counted the drained node's signatures | A drain now revokes the name in every model |
| The guide said that the dealer writes a new node into the other nodes' kits. It has no kit of a node that joined by request | The guide says which lines to copy. Letters still do not bring them |
| The table of holders gave sixteen a threshold of 11, and the default is 12 | Corrected |

The scripts that test these commands have their own cluster files and weights, so they could not notice the first three. The drain's script had added models, but
never looked at the status or the log afterwards.
