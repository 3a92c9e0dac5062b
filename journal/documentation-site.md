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
given elsewhere. No new reader has tried the result.
