package liar

import (
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/embed"

	"github.com/sealedsum/sealedsum/internal/admin/devcluster"
	"github.com/sealedsum/sealedsum/internal/admin/devcluster/devrestore"
	"github.com/sealedsum/sealedsum/internal/bank/ckks"
	"github.com/sealedsum/sealedsum/internal/node/rules"
	"github.com/sealedsum/sealedsum/internal/shared/clock"
	"github.com/sealedsum/sealedsum/internal/shared/identity"
	"github.com/sealedsum/sealedsum/internal/shared/kit"
	"github.com/sealedsum/sealedsum/internal/shared/knownbug"
	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

func TestANodeThatLostItsDiskAfterARestoreNamesNoOldKey(t *testing.T) {
	newVictim(t, nil).loseADiskAfterARestore(func() {}, "")
}

// Only the embedded ledger's terms say that there was a restore, so here the node must ask the others.
func TestWithAnExistingEtcdANodeThatLostItsDiskAfterARestoreNamesNoOldKey(t *testing.T) {
	t.Parallel()
	v, loseLedger := startWithAnExistingEtcd(t)
	v.loseADiskAfterARestore(loseLedger, "")
}

func TestWithAnExistingEtcdADiskFromBeforeARestoreNamesNoOldKey(t *testing.T) {
	t.Parallel()
	v, loseLedger := startWithAnExistingEtcd(t)
	old := filepath.Join(t.TempDir(), "old")
	must.Do(v.Kill("node-2"))
	must.Do(os.CopyFS(old, os.DirFS(v.Nodes()[1].DataDir)))
	must.Do(v.Start(v.ctx, "node-2"))
	v.loseADiskAfterARestore(loseLedger, old)
}

// The rest of bug 45. With the liar, the two hold just what a cluster that was never restored would hold.
func TestWithAnExistingEtcdTwoDisksFromBeforeARestoreNameNoOldKey(t *testing.T) {
	t.Parallel()
	if knownbug.Stands(t, "bug 45", "the expelled bank's key opened|an honest node names the expelled bank's key") {
		return
	}
	v, loseLedger := startWithAnExistingEtcd(t)
	old := t.TempDir()
	for _, node := range v.Nodes()[1:] {
		must.Do(v.Kill(node.Name))
		must.Do(os.CopyFS(filepath.Join(old, node.Name), os.DirFS(node.DataDir)))
		must.Do(v.Start(v.ctx, node.Name))
	}
	kept, underOldKey := v.restoreFromBeforeAnExpulsion(loseLedger)
	must.Do(v.Kill("node-2", "node-3"))
	for _, node := range v.Nodes()[1:] {
		must.Do(os.RemoveAll(node.DataDir))
		must.Do(os.CopyFS(node.DataDir, os.DirFS(filepath.Join(old, node.Name))))
	}
	must.Do(v.Start(v.ctx, "node-2", "node-3"))
	v.hideTheRestore(kept, underOldKey)
}

// The third node could be lying about a restore, and nobody would know better.
func TestWithAnExistingEtcdTwoEmptyDisksOfThreeNameNoKeyUntilOneIsVouchedFor(t *testing.T) {
	t.Parallel()
	v, _ := startWithAnExistingEtcd(t)
	must.Do(v.Kill("node-2", "node-3"))
	for _, node := range v.Nodes()[1:] {
		must.Do(os.RemoveAll(node.DataDir))
	}
	must.Do(v.Launch("node-2", "node-3"))
	for _, name := range []round.NodeName{"node-2", "node-3"} {
		for conn := remoteOf(v.BankKit(0)).Conn(name); ; clock.Sleep(v.ctx, 100*time.Millisecond) {
			_, err := conn.Mail(v.ctx, 0, 1)
			if err == nil || v.ctx.Err() != nil {
				t.Fatalf("%s does not say that it waits for the others: %v", name, err)
			} else if strings.Contains(err.Error(), "two other nodes") {
				break
			}
		}
	}
	must.Do(os.Remove(filepath.Join(v.Nodes()[1].DataDir, "knows-of-no-restore"))) // as docs/deployment.md says
	must.Do(v.WaitReady(v.ctx))
	v.play(1)
}

// Bug 135. node-1 could be keeping an order out of the ledger, and could make node-2 restart.
func TestANodeWithAnEmptyDiskServesNoBankOnTheWordOfOneOther(t *testing.T) {
	t.Parallel()
	v, _ := startWithAnExistingEtcd(t) // so that the node can join while another is down
	data := v.Nodes()[1].DataDir
	must.Do(v.Kill("node-2", "node-3"))
	must.Do(os.RemoveAll(data))
	conn := remoteOf(v.BankKit(0)).Conn("node-2")
	for range 2 {
		must.Do(v.Launch("node-2"))
		for ; ; clock.Sleep(v.ctx, 100*time.Millisecond) {
			_, err := conn.Status(v.ctx)
			if err == nil || v.ctx.Err() != nil {
				t.Fatalf("promise 10: the node does not wait for a second other: %v", err)
			} else if strings.Contains(err.Error(), "may lack orders") {
				break
			}
		}
		must.Do(v.Kill("node-2"))
	}
	must.Do(v.Start(v.ctx, "node-2", "node-3"))
	v.play(1)
	for ; ; clock.Sleep(v.ctx, 100*time.Millisecond) {
		if _, err := os.Stat(filepath.Join(data, "may-lack-orders")); err != nil {
			break
		} else if v.ctx.Err() != nil {
			t.Fatal("the node has caught up, and would wait for two others at every start")
		}
	}
}

func startWithAnExistingEtcd(t *testing.T, changes ...func(*devcluster.Spec)) (v *victim, loseLedger func()) {
	dir, subject := t.TempDir(), identity.Subject{Role: identity.Node, Name: "etcd", Hosts: []string{"127.0.0.1"}}
	must.Do(must.Get(identity.NewAuthority("someone else")).Issue(dir, subject))
	cert, key := filepath.Join(dir, identity.CertFile), filepath.Join(dir, identity.KeyFile)
	config := embed.NewConfig()
	config.Dir, config.LogOutputs, config.UnsafeNoFsync = t.TempDir(), []string{"/dev/null"}, true
	config.ListenClientUrls = []url.URL{{Scheme: "https", Host: "127.0.0.1:0"}}
	config.ListenPeerUrls = []url.URL{{Scheme: "http", Host: "127.0.0.1:0"}}
	config.ClientTLSInfo.CertFile, config.ClientTLSInfo.KeyFile = cert, key
	etcd := must.Get(embed.StartEtcd(config))
	t.Cleanup(etcd.Close)
	<-etcd.Server.ReadyNotify()
	v = startVictim(t, func(s *devcluster.Spec) {
		s.External = kit.ExternalLedger{
			Endpoints: []string{"https://" + etcd.Clients[0].Addr().String()},
			CertFile:  cert, KeyFile: key, CAFile: filepath.Join(dir, identity.NodeCAFile),
		}
		for _, change := range changes {
			change(s)
		}
	})
	return v, func() {
		must.Get(etcd.Server.DeleteRange(v.ctx, &etcdserverpb.DeleteRangeRequest{Key: []byte{0}, RangeEnd: []byte{0}}))
	}
}

// loseADiskAfterARestore restores a backup from before an expulsion. Before any order to resume, an honest node
// loses its disk and with it the note of the restore. A lying node then takes the restore out of the ledger.
// The honest node comes back with an old disk if one is given, and else with an empty one.
func (v *victim) loseADiskAfterARestore(loseLedger func(), oldDisk string) {
	kept, underOldKey := v.restoreFromBeforeAnExpulsion(loseLedger)
	must.Do(v.Kill("node-2"))
	must.Do(os.RemoveAll(v.Nodes()[1].DataDir))
	if oldDisk != "" {
		must.Do(os.CopyFS(v.Nodes()[1].DataDir, os.DirFS(oldDisk)))
	}
	must.Do(v.Start(v.ctx, "node-2"))
	v.hideTheRestore(kept, underOldKey)
}

// restoreFromBeforeAnExpulsion returns the key that the expelled bank has kept, and a round under it.
func (v *victim) restoreFromBeforeAnExpulsion(loseLedger func()) (*ckks.Key, *round.Round) {
	backup, underOldKey := filepath.Join(v.t.TempDir(), "backup"), v.forger().state().Rounds[1]
	v.wantOutput("backup --out "+backup, v.OperatorKit(), "")
	kept, file, _ := v.expelFourthBank()
	v.wantOutput("publish "+file, v.OperatorKit(), `"next_round":2`)
	must.Do(v.Kill())
	loseLedger()
	for _, node := range v.Nodes() {
		must.Do(os.RemoveAll(node.DataDir))
	}
	must.Do(devrestore.Restore(v.Cluster, backup, 100))
	must.Do(v.Start(v.ctx))
	// The first node lies, so it passes over its own note.
	must.Do(v.Stop(v.ctx, v.Nodes()[0].Name))
	must.Do(os.Remove(filepath.Join(v.Nodes()[0].DataDir, "store", "restored")))
	must.Do(v.Start(v.ctx, v.Nodes()[0].Name))
	return kept, underOldKey
}

func (v *victim) hideTheRestore(kept *ckks.Key, underOldKey *round.Round) {
	f := v.forger()
	f.write(func(_ *rules.State, c *rules.Change) { c.Head.RestoredAt = 0 })
	f.callOpen(2, underOldKey)
	f.wantHiddenFromExpelled(2, kept)
	if mail, err := remoteOf(v.BankKit(0)).Conn("node-2").Mail(v.ctx, 0, 2); err == nil && mail.Key == kept.ID() {
		v.t.Error("before the order to resume, an honest node names the expelled bank's key")
	}
}
