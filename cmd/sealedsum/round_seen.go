package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/sealedsum/sealedsum/internal/admin/operate"
	"github.com/sealedsum/sealedsum/internal/bank/remote"
	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/durable"
	"github.com/sealedsum/sealedsum/internal/shared/identity"
	"github.com/sealedsum/sealedsum/internal/shared/policy"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/internal/shared/timing"
)

// seenFile, in an operator's state folder, has a seen for each round.Head.Founding.
// So what a trial with the same kits has revoked is not held against the true cluster.
const seenFile = "seen/clusters"

// seen is what an operator's kit has seen of a cluster, and a restore may lose. It only grows.
type seen struct {
	Newest  map[string]round.Number `json:"newest"` // the highest round that had opened, by model
	Revoked []round.Revocation      `json:"revoked"`
	Nodes   []round.Address         `json:"nodes"`
	At      map[string]time.Time    `json:"at,omitempty"` // when each model was last seen
}

func (s seen) with(more seen) seen {
	newest := map[string]round.Number{}
	maps.Copy(newest, s.Newest)
	for model, n := range more.Newest {
		newest[model] = max(newest[model], n)
	}
	for _, r := range more.Revoked {
		if !slices.Contains(s.Revoked, r) {
			s.Revoked = append(slices.Clip(s.Revoked), r)
		}
	}
	at := map[string]time.Time{}
	maps.Copy(at, s.At)
	maps.Copy(at, more.At)
	return seen{newest, s.Revoked, round.JoinAddresses(s.Nodes, more.Nodes), at}
}

// highest is the highest round of any model.
func (s seen) highest() (n round.Number) {
	for _, newest := range s.Newest {
		n = max(n, newest)
	}
	return n
}

// since returns a time at which none of some models had got further than the kit has seen. One such time is known.
func (s seen) since(models []string, known time.Time) time.Time {
	earliest := time.Now()
	for _, model := range models {
		if at := s.At[model]; at.Before(earliest) {
			earliest = at
		}
	}
	if earliest.Before(known) {
		return known
	}
	return earliest
}

func stateFolderOf(cmd *cobra.Command) string {
	flags := kitFlags{dir: cmd.Flag("kit").Value.String(), stateDir: cmd.Flag("state-dir").Value.String()}
	return flags.stateFolder()
}

func readAllSeen(stateDir string) (all map[uint64]seen, err error) {
	all, path := map[uint64]seen{}, filepath.Join(stateDir, seenFile)
	data, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return all, nil
	}
	if err == nil && !durable.DecodeRecord(data, &all) {
		err = fmt.Errorf("%s is damaged: use another operator's kit, or delete that file and repeat every revocation "+
			"that 'sealedsum log' lacks", path)
	}
	return all, err
}

// readSeen returns what the kit knows of a founding. A cluster that names none may be of any.
func readSeen(stateDir string, founding uint64) (s seen, err error) {
	all, err := readAllSeen(stateDir)
	for _, other := range slices.Sorted(maps.Keys(all)) {
		if min(other, founding) == 0 || other == founding {
			s = s.with(all[other])
		}
	}
	return s, err
}

func addToSeen(stateDir string, founding uint64, more seen) error {
	path := filepath.Join(stateDir, seenFile)
	if err := durable.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return err
	}
	unlock, err := durable.Lock(filepath.Dir(path))
	if err != nil {
		return err
	}
	defer unlock()
	all, err := readAllSeen(stateDir)
	if err != nil {
		return err
	}
	all[founding] = all[founding].with(more)
	data, _ := durable.EncodeRecord(all) // numbers and strings always encode
	return durable.WriteFile(path, data, 0o600)
}

// noteSeen adds the cluster's present state to an operator's kit. One compromised node must not be able to have a
// bank expelled or a restore refused. So revocations come from the signed orders, and the rest from two nodes.
func noteSeen(whole context.Context, stateDir string, c *remote.Cluster, perModel time.Duration) error {
	ctx, cancel := context.WithTimeout(whole, perModel)
	defer cancel()
	first := cmp.Or(c.First, c)
	if first.Credentials().Self().Role != identity.Operator {
		return nil
	}
	ledger, err := agreedLedger(ctx, first)
	if err != nil {
		return err
	}
	defer noteExpectedRecovery(whole, stateDir, first)
	now := seen{
		Newest: map[string]round.Number{"": ledger.Head.Newest}, At: map[string]time.Time{"": time.Now()},
		Nodes: round.JoinAddresses(round.AddressesOf(ledger.Head.Nodes), operate.AddressesIn(first.Federation().Nodes)),
	}
	before, err := readSeen(stateDir, ledger.Head.Founding)
	if err == nil && len(before.with(seen{Revoked: ledger.Revoked}).Revoked) > len(before.Revoked) {
		now.Revoked, err = signedRevocations(ctx, first)
	}
	back := backIn(ledger, before.Revoked) // With no founding, those may be a trial's.
	if len(back) > 0 && (ledger.Head.RestoredAt != 0 || ledger.Head.Founding != 0) {
		fmt.Fprintf(os.Stderr, "Warning: your kit has seen %v revoked, and a restore or a recovery has lost that. "+
			"Run 'sealedsum revoke' again.\n", back)
	}
	founding := ledger.Head.Founding
	err = cmp.Or(addToSeen(stateDir, founding, now), err,
		noteOrders(ctx, seenOrdersFile(stateDir, founding, ""), first, ledger))
	inModels := operate.InAddedModels(ctx, first, &api.Outcome{Models: ledger.Models}, func(added *remote.Cluster) error {
		ctx, cancel := context.WithTimeout(whole, perModel)
		defer cancel()
		its, err := agreedLedger(ctx, added)
		if err != nil {
			return err
		}
		name := added.Model()
		now := seen{Newest: map[string]round.Number{name: its.Head.Newest}, At: map[string]time.Time{name: time.Now()}}
		return cmp.Or(addToSeen(stateDir, founding, now),
			noteOrders(ctx, seenOrdersFile(stateDir, founding, name), added, its))
	})
	return cmp.Or(err, inModels)
}

// noteSeenInPassing is for the end of a command. One that only reads must not wait long for a cluster that has stopped,
// and the next looks again. After an order there may be no next command before the cluster is lost.
func (f *kitFlags) noteSeenInPassing(ctx context.Context, c *remote.Cluster) {
	if !f.givesOrders {
		_ = noteSeen(ctx, f.stateFolder(), c, 2*timing.ProbeTimeout)
	} else if err := noteSeen(ctx, f.stateFolder(), c, timing.Transfer); err != nil {
		fmt.Fprintln(os.Stderr, "Warning: your kit has not noted every order, so a restore may not repeat this one. "+
			"Back up now. The cause:", err)
	}
}

// agreedLedger returns a snapshot whose newest round and nodes two nodes name, with the revocations that either does.
func agreedLedger(ctx context.Context, c *remote.Cluster) (agreed *policy.Snapshot, err error) {
	err = c.OnTwoNodes(ctx, func(conn *api.Conn) error {
		answer, err := conn.Snapshot(ctx)
		if err != nil {
			return err
		}
		if agreed == nil {
			agreed = answer
			return nil
		}
		if answer.Head.Founding != agreed.Head.Founding {
			return refusal.New(refusal.BadRequest, "the nodes disagree on the cluster's founding; see 'sealedsum status'")
		}
		agreed.Head.Newest = min(agreed.Head.Newest, answer.Head.Newest)
		agreed.Revoked = append(agreed.Revoked, answer.Revoked...)
		agreed.Head.Nodes = slices.DeleteFunc(agreed.Head.Nodes, func(n round.Node) bool {
			other, _ := answer.Head.Node(n.Name)
			return other.URL != n.URL
		})
		return nil
	})
	return agreed, err
}

func signedRevocations(ctx context.Context, first *remote.Cluster) ([]round.Revocation, error) {
	orders, err := first.Orders(ctx)
	if err != nil {
		return nil, err
	}
	_, revoked, err := policy.ReadLog(first.Credentials(), first.Genesis, orders)
	return policy.SetOf(revoked.Sorted(), policy.RevokedAtFounding(first.TwoOperators).Sorted()).Sorted(), err
}
