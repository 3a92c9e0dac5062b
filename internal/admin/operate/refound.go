package operate

import (
	"context"
	"slices"
	"strings"
	"time"

	"github.com/sealedsum/sealedsum/internal/bank/remote"
	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/clock"
	"github.com/sealedsum/sealedsum/internal/shared/policy"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/internal/shared/timing"
)

// Founders returns the nodes that wait for a backup. It refuses unless all others are among those that are gone.
func (s Survey) Founders(gone []string) (founders []policy.Founder, err error) {
	if err := s.CheckGone(gone); err != nil {
		return nil, err
	}
	if used := s.Where(func(s *api.Standing) bool { return s.Vacancy == "" }); len(used) > 0 {
		return nil, refusal.New(refusal.BadRequest, "the disks of %s are not empty, and may have more than the backup: "+
			"see 'sealedsum status'. To give them up, stop all those nodes, move their data folders away, and start them. "+
			"If the ledger is in an existing etcd, delete its keys there too", used)
	}
	silent := s.Silent()
	if slices.ContainsFunc(silent.Names(), func(n string) bool { return !slices.Contains(gone, n) }) {
		return nil, refusal.New(refusal.BadRequest, "start %s with an empty data folder and no init or, to go on "+
			"without, give --gone %s", silent, strings.Join(silent.Names(), ","))
	}
	for _, row := range s.Heard() {
		if row.Standing.Node.Name != row.Name {
			return nil, refusal.New(refusal.BadRequest, "%s gives another node's name; add --revoke %[1]s", row.Name)
		}
		founders = append(founders, policy.Founder{Node: row.Standing.Node, Vacancy: row.Standing.Vacancy})
	}
	if len(founders) < round.Replicas {
		return nil, refusal.New(refusal.BadRequest, "a cluster needs at least %d nodes, and %d answer; start more",
			round.Replicas, len(founders))
	}
	return founders, nil
}

// Backup is what package backup opens.
type Backup interface {
	Ledger() *policy.Snapshot
	CopyEssentials(put func(name string, data []byte) error) error
}

// Refound sends a backup to those of a warrant's founders that still wait for it, and returns the restored cluster.
// It may be repeated. Nothing is sent while another cluster answers at one of the former addresses.
func Refound(
	ctx context.Context, first *remote.Cluster, whole Backup, w *policy.Warrant, former []round.Address,
	waiting func(string),
) (*remote.Cluster, error) {
	founders, vacant, err := findFounders(awaitFounders(ctx, first, w, former, waiting), w)
	if err != nil {
		return nil, err
	}
	var addresses []round.Address
	for _, row := range founders {
		addresses = append(addresses, row.Address)
	}
	restored := At(first, addresses...)
	restored.Patience = first.Patience
	old, head := whole.Ledger(), round.Head{Nodes: w.Plan.Nodes(), RestoredAt: w.FirstRound, Restore: w.Restore}
	former = round.JoinAddresses(former, AddressesIn(first.Federation().Nodes))
	if err := CheckAlone(ctx, shunning(first, addresses, w.OutBeforeResuming()), head, former); err != nil {
		return nil, err
	}
	revocations, err := signRevocations(first.Credentials(), old, w)
	if err == nil && len(vacant) > 0 {
		err = vacant.sendBackup(ctx, whole, w)
	}
	if err == nil {
		err = vacant.each(func(row NodeRow) error {
			return row.Conn.Restore(ctx, api.Restore{Warrant: w, Revocations: revocations})
		})
	}
	if err == nil {
		err = vacant.awaitLedger(ctx, first.Patience, waiting)
	}
	for _, r := range old.Admitted(w.Out()) {
		if err == nil {
			err = revokeInModels(ctx, restored, r, &api.Outcome{Models: old.Models})
		}
	}
	return restored, err
}

// awaitFounders waits for any that are silent, since an earlier run of the command may have had them start afresh.
func awaitFounders(
	ctx context.Context, first *remote.Cluster, w *policy.Warrant, former []round.Address, waiting func(string),
) Survey {
	for began, awaited := time.Now(), round.NodeName(""); ; {
		nodes := TakeSurvey(ctx, first, slices.Concat(round.AddressesOf(w.Plan.Nodes()), former))
		silent := awaitedFounders(nodes, w)
		if len(silent) == 0 || time.Since(began) >= first.Patience || !clock.Sleep(ctx, timing.Retry) {
			return nodes
		}
		if name := silent[0]; name != awaited {
			awaited = name
			waiting(string(name) + " to answer. If it is lost, stop this, and see 'sealedsum status'")
		}
	}
}

// awaitedFounders names those that are silent. Once the restored ledger runs, as it does after a recovery without them,
// none is awaited, unless they could be all the replicas of a shard. They then catch up like any other node.
func awaitedFounders(nodes Survey, w *policy.Warrant) (silent []round.NodeName) {
	for _, f := range w.Plan.Founders {
		if !slices.Contains(nodes.Heard().Names(), string(f.Name)) {
			silent = append(silent, f.Name)
		}
	}
	running := nodes.Where(func(s *api.Standing) bool { return s.HasLedger && s.Restore == w.Restore })
	if len(running) >= round.VouchersNeeded && len(silent) < round.Replicas {
		return nil
	}
	return silent
}

func findFounders(nodes Survey, w *policy.Warrant) (founders, vacant Survey, err error) {
	if silent := awaitedFounders(nodes, w); len(silent) > 0 {
		return nil, nil, refusal.New(refusal.Unavailable, "%s does not answer; start it and run this again, or go on "+
			"without it as 'sealedsum status' says, or make a new plan without it", silent[0])
	}
	hasBegun := len(nodes.Where(func(s *api.Standing) bool { return s.Restore == w.Restore })) > 0
	for _, f := range w.Plan.Founders {
		i := slices.Index(nodes.Heard().Names(), string(f.Name))
		if i < 0 {
			continue
		}
		row := nodes.Heard()[i]
		if founders = append(founders, row); row.Standing.Vacancy == f.Vacancy {
			vacant = append(vacant, row)
		} else if !hasBegun {
			return nil, nil, refusal.New(refusal.BadRequest, "%s no longer has the empty disk that the authority has "+
				"confirmed; see 'sealedsum status', and make a new plan if the cluster is lost again", f.Name)
		}
	}
	return founders, vacant, nil
}

// signRevocations continues a backup's chain of orders, so that the restored ledger never lets anybody back in.
func signRevocations(operator round.Signer, old *policy.Snapshot, w *policy.Warrant) ([]*policy.SignedOrder, error) {
	tip := policy.Tip{Position: old.Orders, Moment: round.Moment{Newest: w.FirstRound - 1, Latest: old.Head.Latest}}
	var orders []*policy.SignedOrder
	for _, r := range old.Admitted(w.Out()) {
		what := policy.Instruction{Revoke: &r}
		what.Permit = w.Permits[what.Subject()]
		signed, err := tip.Sign(operator, time.Now(), what)
		if err != nil {
			return nil, err
		}
		orders, tip.Position = append(orders, signed), round.Position{Count: tip.Position.Count + 1, Hash: signed.Hash()}
	}
	return orders, nil
}

// batchBytes is how much of a backup goes in one call.
const batchBytes = 1 << 20

func (s Survey) sendBackup(ctx context.Context, whole Backup, w *policy.Warrant) error {
	batch, size := api.BackupFiles{Warrant: w}, 0
	flush := func() error {
		err := s.each(func(row NodeRow) error { return row.Conn.SendBackup(ctx, batch) })
		batch.Parts, size = nil, 0
		return err
	}
	err := whole.CopyEssentials(func(name string, data []byte) (err error) {
		for offset := 0; err == nil && offset <= len(data); offset += batchBytes {
			part := data[offset:min(len(data), offset+batchBytes)]
			batch.Parts = append(batch.Parts, api.FilePart{Name: name, Offset: int64(offset), Data: part})
			if size += len(name) + len(part); size >= batchBytes {
				err = flush()
			}
		}
		return err
	})
	if err != nil {
		return err
	}
	return flush()
}

// shunning is At for calls that must pass over nodes which are about to be revoked.
func shunning(first *remote.Cluster, addresses []round.Address, out []round.Revocation) *remote.Cluster {
	other := At(first, addresses...)
	for _, r := range out {
		other.Remember(policy.Notice{Hash: round.HashOf([]byte(r.String())), Revoked: &r})
	}
	return other
}
