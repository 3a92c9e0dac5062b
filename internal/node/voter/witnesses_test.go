package voter

import (
	"bytes"
	"cmp"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"errors"
	"log/slog"
	"maps"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/sealedsum/sealedsum/internal/node/voter/etcdconn"
	"github.com/sealedsum/sealedsum/internal/node/voter/etcdfiles"
	"github.com/sealedsum/sealedsum/internal/node/voter/recovery"
	"github.com/sealedsum/sealedsum/internal/shared/durable"
	"github.com/sealedsum/sealedsum/internal/shared/identity"
)

// revokedNames stands for signed revocations. That of s was signed after everything else that happens.
type revokedNames struct{ kept, heard []string }

func (r *revokedNames) Encode() json.RawMessage {
	data, _ := json.Marshal(slices.Concat(r.kept, r.heard))
	return data
}

func (r *revokedNames) Learn(data json.RawMessage) {
	var shown []string
	_ = json.Unmarshal(data, &shown)
	r.heard = append(r.heard, shown...)
}

func (r *revokedNames) Count() int { return len(r.kept) }

func (r *revokedNames) HasNode(name string) bool {
	return slices.Contains(r.kept, name) || slices.Contains(r.heard, name)
}

func (r *revokedNames) Check(cert *x509.Certificate) error {
	if r.HasNode(nameOf(cert)) {
		return errors.New("revoked")
	}
	return nil
}

func (r *revokedNames) WereKept(cert *x509.Certificate, before time.Time) bool {
	return (nameOf(cert) != "s" || time.Until(before) > time.Hour) && slices.Contains(r.kept, nameOf(cert))
}

func (r *revokedNames) WereMissed(cert *x509.Certificate, at time.Time) bool {
	return nameOf(cert) != "s" && r.Check(cert) != nil && !r.WereKept(cert, at)
}

// greeters are nodes that have no sockets. Their names are single letters.
type greeters struct {
	*testing.T
	certs map[string]*x509.Certificate
}

func newGreeters(t *testing.T, names string) greeters {
	authority, err := identity.NewAuthority("test")
	must(t, err)
	g := greeters{t, map[string]*x509.Certificate{}}
	for name := range strings.SplitSeq(names, "") {
		dir := t.TempDir()
		must(t, authority.Issue(dir, identity.Subject{Role: identity.Node, Name: name}))
		text, err := os.ReadFile(filepath.Join(dir, identity.CertFile))
		must(t, err)
		g.certs[name], err = identity.ParseCertificate(text)
		must(t, err)
	}
	return g
}

func (g greeters) restart(v *Voter) *Voter {
	cfg := v.cfg
	cfg.Revocations = &revokedNames{kept: cfg.Revocations.(*revokedNames).kept}
	v = &Voter{cfg: cfg, folder: v.folder, log: slog.New(slog.DiscardHandler), markHalted: func() {}}
	must(g.T, v.openFolder())
	v.known.conn = etcdconn.New(&tls.Config{})
	g.Cleanup(func() { v.known.conn.Close() })
	must(g.T, (&driver{Voter: v}).readDisk())
	return v
}

// start gives a node a log with some voters, or an empty disk.
func (g greeters) start(name, voters string, revoked ...string) *Voter {
	v := &Voter{folder: etcdfiles.Folder(g.TempDir())}
	v.cfg = Config{Self: Peer{Name: name}, Revocations: &revokedNames{kept: revoked}}
	var members recovery.Members
	for _, other := range slices.Sorted(maps.Keys(g.certs)) {
		p := Peer{Name: other, ClientURL: "https://127.0.0.1:1", PeerURL: "https://127.0.0.1:1"}
		v.cfg.Seeds = append(v.cfg.Seeds, p)
		if strings.Contains(voters, other) {
			members = append(members, newMember(hashOf(other), p))
		}
	}
	must(g.T, v.folder.Open())
	if len(members) > 0 {
		must(g.T, v.folder.Found(members, name))
		// All are of one ledger. With origins of their own, they would refuse each other for that reason alone.
		first, err := v.folder.Load()
		must(g.T, err)
		first.Header.Origin = 0
		_, err = v.folder.Install(first, name)
		must(g.T, err)
	}
	return g.restart(v)
}

func (g greeters) greets(from, to *Voter) {
	_ = to.hear(g.certs[from.cfg.Self.Name], bytes.NewReader(from.ownGreeting()))
}

func (g greeters) reports(from, to *Voter) error {
	r := sourcedReport{from.idleReport(), from.ownSources(), from.hasPassed(to.ownSeal())}
	source := hearing{Certificate: g.certs[r.Name].Raw, At: time.Now()}
	return cmp.Or(to.learnFrom(r, source), to.known.save())
}

// giveWitnesses lets a node believe that it has had enough of them, and that they knew of a ledger.
func (greeters) giveWitnesses(v *Voter, ledger recovery.Position) {
	v.witnesses.believesAll, v.witnesses.newest = true, ledger
}

func hasLog(v *Voter) bool { return v.copy.Log.Last().Index > 0 }

func TestWhomANodeThatStartsBelieves(t *testing.T) {
	t.Parallel()
	g := newGreeters(t, "abcrs")
	// In a script, "b:rs" is a greeting from b which shows that r and s are revoked, and "B:" is one from b with
	// an empty disk. At "copy", the node takes another's log. At "gone", an operator says that b is gone.
	// "b?" is one from b while that waits for its own witnesses. At "listed", the node knows a, b, c and r as the nodes.
	for _, tc := range []struct {
		voters, script, believed string
		keepsLog                 bool
	}{
		{"abr", "b:", "", true},
		{"abr", "r: r:", "", true},
		{"abr", "b:r", "bcs", true},
		{"abc", "b:r c:", "bcs", true},
		{"abc", "r: b:r", "", true},
		{"abc", "b: restart c: b:", "bcrs", true},
		{"abc", "b: c: r:b", "crs", true},
		{"abc", "r: restart b:r c:r", "bcs", true},
		{"abc", "r: s: b:rs", "", false},
		{"abc", "r: c: b:r", "bcs", true},
		{"abc", "s: c: copy b:s", "bcr", true},
		{"abc", "r: c: copy b:r", "", false},
		{"abc", "r: c: copy restart c: s: copy b:r", "", false},
		{"abr", "r: C: S:", "", true},
		{"abc", "B: C:", "bcrs", true},
		{"abc", "gone c:", "bcrs", true},
		{"abc", "gone r:", "", true},
		{"ac", "c:", "bcrs", true},
		{"ac", "r:", "", true},
		{"abcrs", "r: b?", "", true},
		{"abcrs", "r: b? c? s?", "bcrs", true},
		{"abcrs", "b? c? b: c:", "bcrs", true},
		{"abr", "listed r: b?", "", true},
		{"abr", "listed r: b? c?", "bcrs", true},
		{"ac", "listed c:", "bcrs", true},
		{"ac", "listed c?", "", true},
		// Bug 222. At "noted", a node without a log has noted that b and r are the voters. Only c may know better.
		{"", "noted listed r: b?", "", false},
		{"", "noted listed r: B:", "", false},
		{"", "noted listed r: b? b:", "bcrs", false},
		{"", "noted listed r: b? c?", "bcrs", false},
		{"", "noted listed r: b? c:r", "bcs", false},
		{"", "noted listed gone r:", "bcrs", false},
		{"", "r:", "", false},
		{"", "r: C: S:", "", false},
		{"", "r: C: S: B:", "bcrs", false},
		{"", "b:crs", "b", false},
	} {
		v := g.start("a", tc.voters)
		for step := range strings.FieldsSeq(tc.script) {
			switch from, revoked, _ := strings.Cut(strings.ReplaceAll(step, "?", ":"), ":"); step {
			case "listed":
				v.known.saved.Nodes = v.cfg.Seeds[:4]
			case "noted":
				v.known.saved.Membership = recovery.Membership{
					At: recovery.Genesis, Members: recovery.Members{newMember(1, v.cfg.Seeds[1]), newMember(2, v.cfg.Seeds[3])},
				}
			case "gone":
				v.overriding.Gone = []string{"b"}
			case "copy":
				must(t, v.noteWitnesses())
			case "restart":
				v = g.restart(v)
			default:
				hello := greeting{From: Peer{Name: strings.ToLower(from)}, IsStarting: strings.HasSuffix(step, "?")}
				hello.Revocations, _ = json.Marshal(strings.Split(revoked, ""))
				if from == hello.From.Name {
					hello.Ledger = recovery.Genesis
				}
				body, _ := json.Marshal(hello)
				_ = v.hear(g.certs[hello.From.Name], bytes.NewReader(body))
			}
		}
		believed := ""
		for name := range strings.SplitSeq("bcrs", "") {
			if v.checkBelieved(g.certs[name]) == nil && !v.isRevoked(g.certs[name]) {
				believed += name
			}
		}
		if keepsLog := hasLog(g.restart(v)); believed != tc.believed || keepsLog != tc.keepsLog {
			t.Errorf("after %q, with the voters %q, it believes %q, and keeps its log: %v",
				tc.script, tc.voters, believed, keepsLog)
		}
	}
}

// The node has heard one that runs a ledger, so it must not advise the operator to found another.
func TestTheLogSaysWhichWitnessesANodeWaitsFor(t *testing.T) {
	t.Parallel()
	g := newGreeters(t, "abc")
	var log bytes.Buffer
	empty := g.start("a", "")
	empty.log = slog.New(slog.NewTextHandler(&log, nil))
	g.greets(g.start("b", "b"), empty)
	d := &driver{Voter: empty}
	d.setReason(recovery.NoLedger)
	d.setReason(recovery.NoLedger)
	if said := log.String(); strings.Count(said, "no answer from c:") != 1 || strings.Contains(said, recovery.NoLedger) {
		t.Errorf("its log says %s", said)
	}
}

// Two nodes have missed the revocation of r, which has overridden. Node k has it, and the true ledger.
func TestTheTrueLedgerDoesNotGiveWayToMisledNodes(t *testing.T) {
	t.Parallel()
	g := newGreeters(t, "abckrs")
	overridden := recovery.Position{Term: recovery.OverrideLeap + 2, Index: 9}
	override := func(name string) *Voter {
		v := g.start(name, "abkrs")
		v.known.adopt(recovery.Membership{At: overridden, Members: v.copy.Header.Members}, true)
		return v
	}
	follow := func(name string, source *Voter) *Voter {
		v := g.start(name, "abkrs")
		g.giveWitnesses(v, overridden)
		must(t, g.reports(source, v))
		return g.restart(v)
	}
	filed := follow("a", override("r"))
	filed.cfg.Revocations = &revokedNames{kept: []string{"r"}}
	for name, tc := range map[string]struct {
		other           *Voter
		follows, resets bool
	}{
		"the thief has filed its own revocation": {other: filed},
		"the misled node took no log":            {other: follow("a", override("r")), resets: true},
		"it has only heard other misled nodes":   {other: follow("b", follow("a", override("r"))), resets: true},
		"an honest node has overridden":          {other: follow("a", override("b")), follows: true},
		"one that was revoked only afterwards":   {other: follow("a", override("s")), follows: true},
	} {
		k := g.start("k", "abkrs", "r", "s")
		g.greets(tc.other, k)
		g.giveWitnesses(k, overridden)
		isWitness, err := len(k.witnesses.heard) > 0, g.reports(tc.other, k)
		known, _ := k.known.membership()
		if isWitness != tc.follows || (err == nil) != tc.follows || (known.At == overridden) != tc.follows {
			t.Errorf("%s: it counts as a witness: %v; k is at %v, after the error %v", name, isWitness, known.At, err)
		}
		if why := k.witnesses.obstacle(); strings.Contains(why, "by way of r") == tc.follows {
			t.Errorf("%s: k says %q", name, why)
		}
		empty := g.start("c", "")
		g.greets(k, empty)
		if g.giveWitnesses(empty, overridden); (g.reports(tc.other, empty) != nil) != tc.resets {
			t.Errorf("%s: a node that has only heard of the revocation says %q", name, empty.witnesses.obstacle())
		}
		g.greets(k, tc.other)
		again := g.restart(tc.other)
		if g.greets(again, k); hasLog(again) == tc.resets || tc.resets && k.witnesses.refuses(again.cfg.Self.Name) {
			t.Errorf("%s: the other node keeps its log: %v; k says %q", name, hasLog(again), k.witnesses.obstacle())
		}
	}
}

// Nodes a and b have disks from before r was revoked, and r runs on. Node k knows, and only b can reach it.
func TestAWitnessThatHasOnlyHeardOfARevocationMisleadsNobody(t *testing.T) {
	t.Parallel()
	g := newGreeters(t, "abkr")
	a, b, k, r := g.start("a", "abr"), g.start("b", "abr"), g.start("k", "abk", "r"), g.start("r", "abr")
	a.known.saved.Nodes, b.known.saved.Nodes = a.cfg.Seeds, b.cfg.Seeds
	k.witnesses.believe(true, nil)
	r.witnesses.believe(true, nil)
	g.greets(k, b)
	g.greets(a, b)
	if !b.witnesses.areEnough() || !b.isRevoked(g.certs["r"]) {
		t.Fatalf("b has heard all that it must, and says %q", b.witnesses.obstacle())
	}
	g.greets(b, a)
	g.greets(r, a)
	if a.checkBelieved(g.certs["r"]) == nil && !a.isRevoked(g.certs["r"]) {
		t.Fatal("a believes the revoked node, on the word of one that has been shown the revocation")
	}
	if g.greets(k, a); !a.witnesses.areEnough() || !a.isRevoked(g.certs["r"]) {
		t.Errorf("a has now heard k too, and says %q", a.witnesses.obstacle())
	}
}

// Node a has run since before r was revoked, and has been cut off from k, which knows. Node b starts on an old disk.
func TestANodeThatWasCutOffNeitherFollowsARevokedOneNorVouchesForIt(t *testing.T) {
	t.Parallel()
	g := newGreeters(t, "abkr")
	a, b, k, r := g.start("a", "abkr"), g.start("b", "abkr"), g.start("k", "abk", "r"), g.start("r", "abkr")
	g.giveWitnesses(k, recovery.Genesis)
	g.giveWitnesses(r, recovery.Genesis)
	for _, witness := range []*Voter{g.start("k", "abkr"), g.start("b", "abkr"), r} {
		g.greets(witness, a)
	}
	if !a.witnesses.areEnough() {
		t.Fatalf("a has heard all the voters, and says %q", a.witnesses.obstacle())
	}
	overridden := recovery.Position{Term: recovery.OverrideLeap + 2, Index: 9}
	r.known.adopt(recovery.Membership{At: overridden, Members: r.copy.Header.Members}, true)

	g.greets(a, b)
	if g.greets(r, b); b.witnesses.areEnough() {
		t.Error("b believes the revoked node, on the word of one that knows nothing of its override")
	}
	if a.mayFollow(overridden) || g.reports(r, a) == nil {
		t.Error("a follows the override, on the word of the witnesses at its start")
	}
	g.greets(r, a)
	if g.greets(b, a); a.mayFollow(overridden) || !strings.Contains(a.witnesses.obstacle(), "no answer from k:") {
		t.Errorf("a has not heard k again, and says %q", a.witnesses.obstacle())
	}
	if g.greets(k, a); !a.witnesses.areEnough() || !a.isRevoked(g.certs["r"]) || a.mayFollow(overridden) {
		t.Errorf("a has now heard k too, and says %q", a.witnesses.obstacle())
	}
}

// Bug 183. A node that does not know of the one that overrides is started without the override, and then
// believes nobody. The override waited for its note, and the two pieces of advice led in a circle.
func TestANodeThatBelievesNobodyYetNotesTheOverrideOfOneThatItDoesNotKnow(t *testing.T) {
	t.Parallel()
	g := newGreeters(t, "abcdr")
	v := g.start("a", "abc", "r")
	v.known.saved.Nodes, v.revocation.check = v.cfg.Seeds[:3], v.cfg.Revocations.Check
	for name, want := range map[string]bool{"b": false, "d": true, "r": false} {
		req := httptest.NewRequest(http.MethodGet, "/?term=7&overrider="+name, nil)
		req.TLS = &tls.ConnectionState{PeerCertificates: []*x509.Certificate{g.certs[name]}}
		report := v.idleReport()
		err := v.takeAnnouncement(req, &report)
		if noted := g.restart(v).announcements[name] == 7; noted != want || (err == nil) != want {
			t.Errorf("the override of %s is noted: %v, and the answer is %v", name, noted, err)
		}
	}
}

// The note that a node was misled is there only if it was, so damage to it must not let the node keep its log.
func TestADamagedNoteIsKeptAndReported(t *testing.T) {
	t.Parallel()
	g := newGreeters(t, "abc")
	for _, note := range []string{misledNote, reliedOnNote, peersNote, announcedNote} {
		v := g.start("a", "abc")
		dir := durable.Dir(v.folder)
		must(t, dir.Put(note, []byte("rot")))
		v.cfg.Damage = durable.NewDamage(v.log)
		if keepsLog := hasLog(g.restart(v)); keepsLog != (note != misledNote) {
			t.Errorf("with the note %s damaged, it keeps its log: %v", note, keepsLog)
		}
		kept, _ := dir.Get(note+durable.DamagedSuffix, nil)
		if _, reported := v.cfg.Damage.Report(); string(kept) != "rot" || !slices.Contains(reported, "ledger/"+note) {
			t.Errorf("of the note %s it has kept %q, and it reports %v", note, kept, reported)
		}
	}
}
