package guides_test

import (
	"io"
	"net/http"
	"os"
	"regexp"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/sealedsum/sealedsum/internal/admin/devcluster"
	"github.com/sealedsum/sealedsum/internal/admin/devcluster/clustertest"
	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/lab/workload"
)

// firstRound is the one that the guides choose for a recovery.
const firstRound = 5000

// The backup is taken while rounds run. More rounds publish after it, under a new key and new certificates.
func TestRestore(t *testing.T) {
	f := newFederation(t)
	backup := follow(t, "administration.md", "Backup")
	f.run(backup.command("sealedsum backup"), "/backups/federation", "backup")
	newKey := lookUp(t, "credentials.md", "A new key")
	f.run(newKey.command("sealedsum key rotate --authority kits/authority --without"), " --without birch", "")
	f.run(newKey.command("sealedsum publish"))
	f.renew()
	f.roundsGoOn()

	g := follow(t, "administration.md", "Restore")
	g.says("Switch off what is left of the old cluster, for good")
	f.run(g.command("sealedsum restore --rehearse"), "/backups/federation", "backup")
	f.roundsGoOn()
	f.lose("node-1", "node-2", "node-3")
	nodes := []string{"east", "north", "west"}
	for _, node := range nodes {
		f.requestKit(node)
	}
	f.run(g.command("sealedsum deal"))
	for _, node := range nodes {
		f.acceptKit(node)
		f.must(f.cluster().Launch(node))
	}

	g.says("send `kits/authority/federation.json` to every bank, operator and key holder")
	f.run("cp kits/authority/federation.json .")
	for _, kit := range f.kits("banks/*", "operator", "holders/*") {
		f.run(g.command("sealedsum node refresh"), "KIT", kit)
	}
	f.until("the nodes wait for the backup", func() bool {
		_, err := f.try(g.command("sealedsum restore --kit olga /backups/federation --out"), "/backups/federation", "backup")
		return err == nil
	})
	first := f.find(`go on from (\d+)`, f.run(g.command("sealedsum key confirm")))
	f.givesUpBelow.Store(must.Get(strconv.ParseUint(first, 10, 64)))
	g.says("Then restart the key holders, and any bank's program that keeps its kit open")
	f.startBanks() // They call all through the restore, while the cluster still has the old key.
	said := f.run(g.command("sealedsum restore --kit olga /backups/federation --confirmation"),
		"/backups/federation", "backup")
	if strings.Contains(said, "needs a new one") {
		t.Error("the restore has not published the renewal again")
	}
	f.restartInTurn(holders...)

	f.find("resume with round "+first+", from a backup whose latest round is [1-9]", f.run("sealedsum log --kit olga"))
	f.roundsReach(f.givesUpBelow.Load() + 1)
	f.allIsKept()
}

func (f *federation) renew() *guide {
	f.Helper()
	g := lookUp(f.T, "credentials.md", "Renewal")
	f.run(g.command("sealedsum cert renew"))
	f.run(g.command("sealedsum publish"))
	return g
}

func TestNewAuthorities(t *testing.T) {
	f := newFederation(t)
	// The script authority.txtar has the kits that were away.
	g := follow(t, "credentials.md", "Replacing the certificate authorities", "sealedsum cert trust")
	untilNobodyWaits := func() {
		f.until("no certificate is waiting", func() bool {
			said := f.run(g.command("sealedsum bank list") + " --kit olga")
			return !regexp.MustCompile("waiting|not been seen").MatchString(said)
		})
	}
	changes := 0
	trustEverywhere := func() { // Banks and key holders run no command, and are never restarted.
		changes++
		f.run(g.command("sealedsum publish"))
		g.says("Restart each node once its log says that the authorities have changed")
		for _, node := range f.first.Nodes() {
			f.until(node.Name+" has its letter", func() bool {
				return strings.Count(string(must.Get(os.ReadFile(node.LogPath()))), "authorities have changed") == changes
			})
			f.find("not been seen.*node "+node.Name, f.run(g.command("sealedsum bank list")+" --kit olga"))
			f.restartInTurn(node.Name)
		}
		g.says("Go on only once it shows none")
		untilNobodyWaits()
		for _, kit := range f.kits("banks/*", "operator", "nodes/*", "holders/*") {
			f.run("cmp trust/node-ca.pem KIT/node-ca.pem && cmp trust/member-ca.pem KIT/member-ca.pem", "KIT", kit)
		}
	}
	f.run(g.command("sealedsum cert rotate"))
	g.says("Back up `kits/authority` before you send `trust` to anybody")
	trustEverywhere()

	f.renew()
	g.says("again wait until the list shows nobody")
	untilNobodyWaits()
	g.says("let the rounds that are open now publish first")
	f.roundsGoOn()

	fingerprint := f.find(`fingerprint is now ([0-9A-Z-]+)`, f.run(g.command("sealedsum cert retire")))
	g.says("Back up `kits/authority` again")
	f.run("cp -Rp kits/authority authority-backup")
	trustEverywhere()
	g.says("have it read out the authority's fingerprint")
	for _, kit := range f.kits("banks/*") {
		f.find("fingerprint is "+fingerprint, f.run(g.command("sealedsum cert show")+" --kit KIT", "KIT", kit))
	}

	serials := func() [][]string {
		status := f.run(g.command("sealedsum status") + " --kit olga")
		return regexp.MustCompile(`serial ([0-9a-f]+)`).FindAllStringSubmatch(status, -1)
	}
	old := serials()
	if len(old) != 2 {
		t.Fatalf("the status names %d old authorities, want 2", len(old))
	}
	for _, serial := range old {
		f.run(g.command("sealedsum revoke") + " " + serial[1] + " --kit olga")
	}
	f.until("the status no longer warns", func() bool { return len(serials()) == 0 })

	// The authority's disk is lost, and the backup that the guide asked for takes its place.
	f.must(os.RemoveAll(f.path("kits/authority")))
	f.must(os.Rename(f.path("authority-backup"), f.path("kits/authority")))
	f.renew()
	f.roundsGoOn()
	f.allIsKept()
}

// Three holders change their keys, and the fourth needs new ones because it has lost its disk.
func TestNewHolderKeys(t *testing.T) {
	f := newFederation(t)
	lost := must.Get(f.first.Node("holder-4"))
	f.must(f.first.Kill(lost.Name))
	f.must(os.RemoveAll(lost.DataDir))

	g := follow(t, "holders.md", "Replacing a holder, or its keys", "sealedsum deal --add")
	var cards string
	var fingerprints []string
	for _, name := range holders {
		said := f.run(g.command("sealedsum-holder init"), "DIR", "members/holders/"+name, "NAME", name)
		cards, fingerprints = cards+" --holder "+name+".json", append(fingerprints, f.find(`[0-9a-f]{64}`, said))
		g.says("then restart it")
		if name != lost.Name {
			f.restartInTurn(name)
		}
	}
	// It is ready only until two banks have sent it shares under the old key.
	f.must(f.first.Launch(lost.Name))
	f.until(lost.Name+" says that it needs a new key", func() bool {
		return strings.Contains(readyz(lost.AdminURL()), "the banks must make a key with its present card")
	})
	f.run(g.command("sealedsum key new"), " --holder a.json --holder b.json ...", cards)
	id := f.find(`key ([0-9a-f]{32})`, f.run(g.command("sealedsum key rotate")))

	g.says("compares the cards' fingerprints with those that the holders told it, and only then consents")
	for _, kit := range f.kits("banks/*") {
		f.run(g.command("sealedsum join accept"), "KIT", kit)
		f.find(`(?s)`+id+`.*`+strings.Join(fingerprints, `.*`), f.run(g.command("sealedsum key show"), "KIT", kit))
		f.run(g.command("sealedsum key accept"), "KIT", kit, "ID", id)
	}
	g.says("Rounds keep the old key until an operator publishes the file")
	f.roundsGoOn()
	f.run(g.command("sealedsum publish"))

	g.says("Run this, and restart the holder")
	for _, name := range holders {
		f.until(name+" has retired its older key", func() bool {
			_, err := f.try(g.command("sealedsum-holder retire"), "DIR", "members/holders/"+name)
			return err == nil
		})
		if keys := f.kits("holders/" + name + "/data/keys/*"); len(keys) != 1 {
			t.Errorf("%s has the keys %v, want only the new one", name, keys)
		}
		f.restartInTurn(name)
	}
	// The holder that had lost its disk must now stand in for another.
	f.must(f.first.Kill("holder-1"))
	f.roundsGoOn()
	f.allIsKept()
}

// First every disk is full, and is grown. Then one is, and a node is added.
func TestFullDisk(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux can give a process a full disk")
	}
	f := newFederation(t, workload.DiskFull)
	f.listFounders()
	g := follow(t, "runbook.md", "SealedSumDiskLow")
	g.says("Grow the disk or add nodes")
	grow := must.Get(f.rig.Apply(workload.DiskFull))
	for _, node := range f.first.Nodes() {
		f.until(node.Name+" has met its full disk", func() bool {
			return isFull(node.AdminURL()) || strings.Contains(string(must.Get(os.ReadFile(node.LogPath()))), "the ledger failed")
		})
	}
	f.must(grow())
	f.until("the nodes are ready", func() bool {
		f.must(f.rig.Revive()) // as a service manager would
		return !slices.ContainsFunc(f.first.Nodes(), func(n devcluster.Node) bool { return n.Ready(f.Context()) != nil })
	})
	f.roundsGoOn()

	g.says("A full node refuses pieces, and its shards move")
	must.Get(f.rig.Apply(workload.DiskFull, "node-1"))
	f.roundsGoOn()
	f.addNode("node-4")
	operator := clustertest.Operator(t, f.first)
	f.until("the shards have moved", func() bool {
		info, err := operator.Round(clustertest.Context(t), round.Number(f.trainers[0].latest.Load()))
		return err == nil &&
			!slices.ContainsFunc(info.PieceReplicas, func(set round.ReplicaSet) bool { return set.Has("node-1") })
	})
	f.allIsKept()
}

func isFull(admin string) bool { return strings.Contains(readyz(admin), "the disk is full") }

func readyz(admin string) string {
	response, err := http.Get(admin + "/readyz")
	if err != nil {
		return ""
	}
	defer response.Body.Close()
	text, _ := io.ReadAll(response.Body) // then the caller finds nothing in it
	return string(text)
}

func TestLostMachine(t *testing.T) {
	f := newFederation(t)
	f.listFounders()
	g := follow(t, "runbook.md", "SealedSumNodeDown")
	f.lose("node-1")
	f.roundsGoOn()
	g.says("If the machine is gone for good, [add another](operations.md#adding-a-node), and [drain]")
	f.addNode("node-4")
	f.drain("node-1")

	operator := clustertest.Operator(t, f.first)
	f.until("the ledger has three voters again", func() bool {
		status, err := operator.Status(clustertest.Context(t))
		return err == nil && len(status.WithLedgerRole("leader")) == 1 && len(status.WithLedgerRole("voter")) == 2
	})
	// The new node must have all that the lost one had, or this loses a copy too many.
	g.says("If its disk is lost, start it with an empty data folder and without `init`")
	f.must(f.first.Kill("node-2"))
	f.must(os.RemoveAll(must.Get(f.first.Node("node-2")).DataDir))
	f.start("node-2")
	f.roundsGoOn()
	f.allIsKept()
}

// The other two lose their power with it, so the ledger waits for an override.
func TestLostMachineInAPowerCut(t *testing.T) {
	f := newFederation(t)
	f.listFounders()
	f.givesUpBelow.Store(firstRound)
	f.must(f.first.Kill("node-1", "node-2", "node-3"))
	f.lose("node-3")

	g := follow(t, "runbook.md", "SealedSumLedgerUnavailable")
	g.says("Start every node that is left")
	f.must(f.first.Launch("node-1", "node-2"))
	f.until("the status names the next step", func() bool {
		said, err := f.try(g.command("sealedsum status") + " --kit olga --retry-for 1s")
		if err == nil {
			t.Fatal("the ledger goes on without an override")
		}
		return strings.Contains(said, g.command("sealedsum recover --kit olga --gone node-3"))
	})
	g.says("or one of three, the command may do nothing until you add a flag")
	said, err := f.try(g.command("sealedsum recover --kit olga --gone node-3"))
	if err == nil || !strings.Contains(said, "--first-round") {
		t.Fatalf("the command asks for no flag: %v", err)
	}
	f.run(g.command("sealedsum recover --kit olga --gone node-3 --first-round 5000 --out"))
	f.run(g.command("sealedsum key confirm --authority kits/authority --plan"))
	said = f.run(g.command("sealedsum recover --kit olga --gone node-3 --first-round 5000 --permit"))
	id := f.find(`--restore (\d+)`, said)

	f.find("cards", f.run(g.command("sealedsum log")+" --kit olga"))
	f.run(g.command("sealedsum key confirm --authority kits/authority --first-round"), "ID", id)
	f.run(g.command("sealedsum round resume"))
	f.roundsReach(firstRound)

	g.says("[Add](operations.md#adding-a-node) new nodes, and [drain]")
	f.addNode("node-4")
	f.drain("node-3")
	f.roundsGoOn()
}
