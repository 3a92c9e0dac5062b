package daemon

import (
	"cmp"
	"crypto/rand"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/sealedsum/sealedsum/internal/admin/backup"
	"github.com/sealedsum/sealedsum/internal/node/orders"
	"github.com/sealedsum/sealedsum/internal/node/rules"
	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/durable"
	"github.com/sealedsum/sealedsum/internal/shared/identity"
	"github.com/sealedsum/sealedsum/internal/shared/kit"
	"github.com/sealedsum/sealedsum/internal/shared/policy"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// A node that runs on an empty disk takes a backup from an operator who has the authority's warrant. It only stores
// what it is sent. The restore itself is the first step of its next start, and so is repeated after a crash.

const (
	// vacancyFile is in kit.IncomingDir. See policy.Founder.
	vacancyFile = "vacancy"
	// asideDir has what the node had written while it waited. It is never read.
	asideDir = "before-restore"
)

// hasOnlyWaited reports whether a node has started on an empty data folder, and has never been part of a cluster.
// The caller must also know that it has no log.
func hasOnlyWaited(dataDir string) bool {
	marked, err := markedFounding(dataDir)
	return err == nil && marked == 0 && orders.HasNone(dataDir) &&
		!durable.MayExist(filepath.Join(dataDir, kit.GenesisFile))
}

// setAside makes such a folder unused again. If it is called a second time, it deletes what a restore has begun.
func setAside(dataDir string) error {
	err := durable.MkdirAll(filepath.Join(dataDir, asideDir), 0o700)
	for _, name := range []string{kit.GenesisFile, ledgerDir, storeDir} {
		from, to := filepath.Join(dataDir, name), filepath.Join(dataDir, asideDir, name)
		if _, absent := os.Stat(to); err == nil && absent == nil {
			err = os.RemoveAll(from)
		} else if err == nil && durable.MayExist(from) {
			err = durable.Rename(from, to)
		}
	}
	if err != nil {
		return err
	}
	return cmp.Or(os.RemoveAll(filepath.Join(dataDir, restoringDir)), orders.ForgetEmptyStart(dataDir))
}

func (r *rescue) incoming(name string) string {
	return filepath.Join(r.config.DataDir, kit.IncomingDir, name)
}

// vacancy returns "" unless the node may take a backup.
func (r *rescue) vacancy() (string, error) {
	if !r.isNewcomer() {
		return "", nil
	}
	if r.voter != nil {
		if report := r.voter.Report(); report.Log == nil || report.MayHoldWrites() {
			return "", nil
		}
	}
	r.drawing.Lock()
	defer r.drawing.Unlock()
	text, err := os.ReadFile(r.incoming(vacancyFile))
	if errors.Is(err, fs.ErrNotExist) {
		text = []byte(rand.Text())
		err = cmp.Or(durable.MkdirAll(r.incoming(""), 0o700), durable.WriteFile(r.incoming(vacancyFile), text, 0o600))
	}
	return string(text), err
}

func (r *rescue) checkWarrant(w *policy.Warrant) error {
	vacancy, err := r.vacancy()
	if err = cmp.Or(w.Verify(r.kit.Credentials), err); err != nil {
		return err
	}
	isThisDisk := func(f policy.Founder) bool { return string(f.Name) == r.config.Name && f.Vacancy == vacancy }
	if vacancy == "" || r.isTold() || !slices.ContainsFunc(w.Plan.Founders, isThisDisk) {
		return refusal.New(refusal.BadRequest,
			"%s does not have the empty disk that this restore was planned for; see 'sealedsum status'", r.config.Name)
	}
	return nil
}

// TakeFiles syncs nothing, since the restore audits every file.
func (r *rescue) TakeFiles(files api.BackupFiles) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	if err := r.checkWarrant(files.Warrant); err != nil {
		return err
	}
	for _, part := range files.Parts {
		if !filepath.IsLocal(part.Name) {
			return refusal.New(refusal.BadRequest, "%q is no file of a backup", part.Name)
		}
		if err := writePart(filepath.Join(r.incoming(kit.IncomingBackup), part.Name), part); err != nil {
			return refusal.New(refusal.BadRequest, "cannot store the backup (%v); mend that, and run the command again", err)
		}
	}
	return nil
}

func writePart(path string, part api.FilePart) error {
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return err
	}
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	_, err = file.WriteAt(part.Data, part.Offset)
	return errors.Join(err, file.Truncate(part.Offset+int64(len(part.Data))), file.Close())
}

func (r *rescue) Restore(operator identity.Identity, word api.Restore) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	if err := r.checkWarrant(word.Warrant); err != nil {
		return err
	}
	if err := policy.SetOf(word.Warrant.Out()).CheckAt(operator, round.AtAnyMoment); err != nil {
		return err
	}
	if _, err := warrantedGenesis(r.kit, r.incoming(kit.IncomingBackup), word); err != nil {
		return refusal.New(refusal.BadRequest, "%v", err)
	}
	text, err := durable.EncodeRecord(word)
	if err == nil {
		err = durable.WriteFile(r.incoming(kit.IncomingRestore), text, 0o600)
	}
	if err == nil {
		r.log.Warn("told to restore", "operator", operator.Name, "first_round", word.Warrant.FirstRound)
		close(r.told)
	}
	return err
}

// warrantedGenesis is the start of a ledger in which everybody who must stay out is revoked already.
func warrantedGenesis(k *kit.Kit, backupDir string, word api.Restore) (policy.Genesis, error) {
	g, err := k.Genesis()
	if err != nil {
		return g, err
	}
	whole, err := backup.OpenWhole(backupDir, k)
	if err != nil {
		return g, err
	}
	w := word.Warrant
	if whole.Hash() != w.Plan.Backup {
		return g, errors.New("the authority has confirmed another backup")
	}
	g.Nodes = w.Plan.Nodes()
	g, err = rules.Restore(whole[0].Ledger, g, k.Credentials, whole[0].Orders, w.FirstRound)
	if err != nil {
		return g, err
	}
	g.Past.Orders, g.Past.Warranted = slices.Concat(g.Past.Orders, word.Revocations), w.Restore
	p, err := g.Policy(k.Credentials)
	if err == nil {
		p, err = p.With(g.Past.Orders...)
	}
	if err != nil {
		return g, err
	}
	begins := round.Moment{Newest: g.Past.Head.Newest, Latest: g.Past.Head.Latest}
	for _, signed := range word.Revocations {
		if o := signed.Peek(); o.Revoke == nil || o.At != begins {
			return g, errors.New("a restore may add only revocations to the backup's orders")
		}
	}
	return g, cmp.Or(w.CheckOut(&p), p.Revoked.CheckAt(k.Credentials.Self(), round.AtAnyMoment))
}

// finishRestore carries out the restore that the node was told of before this start, if there is one.
// If that fails, the node waits as before, and tells the operator why.
func (m *machine) finishRestore() error {
	r, dataDir := m.rescue, m.config.DataDir
	text, err := os.ReadFile(r.incoming(kit.IncomingRestore))
	if errors.Is(err, fs.ErrNotExist) {
		if !hasOnlyWaited(dataDir) {
			_ = os.RemoveAll(r.incoming("")) // It only takes room, and the next start tries again.
		}
		return nil
	}
	if err == nil {
		err = setAside(dataDir)
	}
	if err != nil {
		return err
	}
	m.genesis, r.failure = m.restoreAsTold(text)
	if r.failure != nil {
		m.log.Error("cannot restore from the backup that it was sent", "error", r.failure)
		m.genesis, err = nil, setAside(dataDir)
	}
	if err != nil {
		return err
	}
	// The node must never run while this file could come back.
	err = cmp.Or(os.Remove(r.incoming(kit.IncomingRestore)), durable.Sync(r.incoming("")))
	if err != nil || r.failure != nil {
		return err
	}
	return os.RemoveAll(r.incoming(""))
}

func (m *machine) restoreAsTold(text []byte) (*policy.Genesis, error) {
	var word api.Restore
	if !durable.DecodeRecord(text, &word) {
		return nil, errors.New("its note of the restore is damaged")
	}
	dir := m.rescue.incoming(kit.IncomingBackup)
	genesis, err := warrantedGenesis(m.kit, dir, word)
	if err != nil {
		return nil, err
	}
	config := m.config
	config.Ledger.Seeds = nil // The founders are those of the warrant, whichever nodes the kit was dealt with.
	for _, n := range genesis.Nodes {
		config.Ledger.Seeds = append(config.Ledger.Seeds,
			kit.LedgerPeer{Name: string(n.Name), Zone: n.Zone, ClientURL: n.LedgerClientURL, PeerURL: n.LedgerPeerURL})
	}
	return &genesis, fillFromBackup(m.kit, config, dir, genesis)
}
