# Releasing 0.1.0

**The problem.** A build took its version from a git tag, so a plain `go build` called itself `development`, and the wheel had another number again.
Nothing was signed. The upgrade test compared this tree with itself, so it could not notice a changed format. The systemd units and the images had never run.

## The number

One constant, `version.Release`, names the release, and the wheel and `make release` read that line. We dropped the tag because an archive of the source
has none. All commits up to the next release share the number, so a program adds its commit where the build knows it, as in `0.1.0+9682c82`.

## The signature

`make release` signs `SHA256SUMS` with `ssh-keygen -Y`. GnuPG, minisign and cosign would do as well, and we tried none of them: OpenSSH is already on the
machines of those who must verify, and needs no keyring or service. A test runs the guide's own commands on an untouched release and on five forged ones.

At 9682c82 we signed a real release with a throwaway key. The guide's commands passed all 26 files, the wheel installed into an empty environment, and
`make release-check` gave the same 26 files from an empty cache. Both builds ran on one machine.

## The fixtures

The simplest fixture is a folder of sample files with a test for each decoder. That shows that a file parses, but not that a node which starts on it
still counts an old receipt. So we keep whole federations, stopped in the middle of a round, and have today's programs carry on with them.

- **Certificates expire.** A setting for the clock would be a test hook in the product, and a long `certificate_lifetime` ends with the authorities' 20 years.
  So the recorder signs every certificate again, for 2000 to 2200. Our first try missed the copies in the authority's register, and a node took in one that
  lasted a year. With Go's clock patched to run 50 years ahead, all six tests now pass, while a newly dealt kit is refused as expired.
- **Size.** The three federations took 10.0 MB with gzip, and take 2.9 MB with `xz -9`, which finds the replicas' copies. The largest files that remain are ciphertexts and shares.
- **Ports.** The ledger records its voters' addresses, so these tests use fixed ports, and take turns.
- **A wrong guess.** We put a warning before the text of each secret key. A bank then refused its next letter, since its key file no longer agreed with the
  authority's. The files now stay as the programs wrote them, and the warning is in the archive's and the federation's names.

**Do they notice anything?** The first recording was made before cae3117 changed the manifest, and all six tests failed on that with `manifest: unknown format`.
We then planted nine changes, one at a time:

| planted change | noticed |
| --- | --- |
| the receipt's magic; a field in the ledger's roster; a field in the authority's register | yes |
| the folder of a bank's last average, of a holder's shares, and of its pledges | yes; without the shares the test times out |
| the folder of a bank's receipts; the file of what a node vouched for | not at first, since both then start afresh. Now they are |
| the field `published` in that file | **no** |

So a field whose loss only weakens a defence can still be renamed unnoticed, and review has to catch that.

## The units and the images

We used three virtual machines with 2 cores each, and the programs that `make release` built at 9682c82 and at the commit that mended the images. They were not booted with
systemd, so each booted a fresh Debian 12 with `systemd-nspawn`, on the machine's own network. Banks sent random updates with the command line, and every
value of every average was checked. Each federation renewed its certificates and changed its key on the way.

| how | what ran | faults, on one machine after another | rounds | largest error |
| --- | --- | --- | --- | --- |
| systemd 252 | three nodes, and three of four key holders, so each was needed | `systemctl restart`, SIGKILL, and a shutdown and boot of the container | 259 | 2.5e-6 |
| containers | the same. One machine built the container files with Docker 20.10, one loaded the release's images into Docker, and one into Podman 4.3 | a restart, and SIGKILL | 97 | 2.5e-6 |
| `docker-compose` 1.29 | three nodes on one machine | a restart of one node | 76 | 1.4e-6 |

The units needed no change. Their processes ran with no capabilities and under the system call filter, and `systemd-analyze security` rates both 1.5, "OK".
Two things tripped us:

- **Docker could not load the release's images.** The guide asked for Docker 25 or later, and Debian 12 has 20.10. The archives now also have the
  `manifest.json` that it looks for, and Podman still loads them. No later Docker has been tried.
- **Nothing said how to install a holder's unit**, or who must own its folders. The holders' guide now has the commands that we ran.

Podman's default runtime, `crun` 1.8, does not support these machines' mix of both kinds of cgroup, so Podman ran with `runc`. Docker ran with `--iptables=false`. The machines capped open files
at 20,000, so the unit's higher limit is untested. We had no Kubernetes, and its manifests still say that they have never run.

## The last trial before 0.1.0

Each of these began from a fresh clone, on a busy machine.

| what | commit | result |
| --- | --- | --- |
| `make build`, `pip install ./python` and `make demo` | ed4ec82b | passed |
| `make test` | ed4ec82b | 3,689 tests passed, and one failed by chance. That was [bug 591](bugs/591-repeated-numbers-as-their-sum-publishes.md), which is fixed. The whole was not run again. It used 55 minutes of processor time, so the aim of 15 minutes on two cores is far off |
| `make wheel`, and an install from a local git URL | 8155d0d1 | With the clone moved away and no Go on the path, each ran both of the README's rounds and trained the trees of their guide |
| `make release`, signed with a throwaway key | 8155d0d1 | The guide's commands passed all 38 files. The wheel for amd64 did the same as those two, and the bare programs ran the round with the command. The images were only unpacked. `make release-check` was not run |
| `make release-fixtures` | ed4ec82b | **Failed.** Its script founded a model from a bare file with a computed table, which is now refused. It now writes a founding file. CI never runs the recorder, so nothing had noticed |

**The upgrade.** Commit c092c165's programs played two rounds, made a backup, and took two of the third round's four updates. After one stop, those of ed4ec82b finished that round and another, and audited the first.
They then restored the old backup on empty disks with `sealedsum restore`, and played a round. Every bank's average was checked against the plaintext.

| cluster | largest error | tolerance |
| --- | --- | --- |
| `standard` on five nodes, with an old upload that was killed halfway | 3.7e-6 | 1e-5 |
| `compact` on three nodes | 2.3e-6 | 1e-5 |
| five nodes and four key holders | 2.3e-6 | 1e-5 |
| differences on four nodes | 7.5e-5 | 1e-3 |

Two more clusters were upgraded in the middle of replacing their certificate authorities, one before the renewal and one after it. Both finished the replacement by letter.

**The breaks.** We compared the two builds' commands, flags, public Python and Go names, JSON fields, metrics, variables and protocol pages. The changelog had every removal that its documents named.
It lacked four steps for a client of one's own, and now has them. The OpenAPI file still had the version 4, and a test now holds it to the release.

**The fixtures and the number.** A changelog that names a release must have that release's fixtures, and the rolling upgrade starts from the commit that added them. So they were first kept under the name of the commit that wrote them, 6b79d0dd.
CI then runs them whether or not there is a release, and the release only renames their folder. No stored format changed in between.

**Untidy files.** `deal` was given 60 variants of a CSV file of banks, and 29 of a cluster file, as spreadsheets and editors save them. It misread none, and refused 42.
