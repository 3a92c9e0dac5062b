package simulation

import (
	"bytes"
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/sealedsum/sealedsum/internal/bank/remote"
	"github.com/sealedsum/sealedsum/internal/node/aggregator"
	"github.com/sealedsum/sealedsum/internal/node/blobs"
	"github.com/sealedsum/sealedsum/internal/node/rules"
	"github.com/sealedsum/sealedsum/internal/node/rules/rulestest"
	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/policy"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// read asks any node about any round, for as long as the world lasts. It is
// keenest just after a change, when a node's view is most likely to be behind.
func (w *world) read(name string) {
	c := w.newClient(name)
	for w.wait(w.ctx, w.oracle.changed, c.upTo(4*time.Second)) && w.sleep(w.ctx, c.upTo(w.Latency)) {
		newest := w.oracle.state.Newest
		switch n := pick(c.dice, newest, newest, w.oracle.state.Latest, max(newest+1, 5)-round.Number(c.IntN(6))); c.IntN(3) {
		case 0:
			c.readLatest(c.anyNode())
		case 1:
			c.readManifest(c.anyNode(), n)
		case 2:
			c.readShard(c.anyNode(), n, c.IntN(3), pick(c.dice, api.Aggregate, api.Sum))
		}
	}
}

func (c client) readLatest(from *machine) {
	o := c.w.oracle
	before := o.state.Latest
	info, err := ask(c, from, "latest", func(ctx context.Context, n *aggregator.Node) (*api.RoundInfo, error) {
		return n.Download.Latest(ctx, "")
	})
	var got round.Number
	if err == nil {
		got = info.Round
	} else if !refusal.Is(err, refusal.NotPublished) {
		return
	}
	if got < before {
		c.w.violate("stale latest: %s said round %d after round %d had published", from.name, got, before)
	} else if got > 0 && o.history(got).manifest == nil {
		c.w.violate("%s said that round %d is the latest, and it has not published", from.name, got)
	}
}

func (c client) readManifest(from *machine, number round.Number) error {
	h := c.w.oracle.history(number)
	was, wait := h.manifest != nil, pick(c.dice, 0, c.upTo(time.Second))
	m, err := ask(c, from,
		fmt.Sprint("manifest ", number), func(ctx context.Context, n *aggregator.Node) (*blobs.Manifest, error) {
			return n.Download.Manifest(ctx, number, wait)
		})
	if err == nil && (h.manifest == nil || !bytes.Equal(m.Encoded, h.manifest)) {
		c.w.violate("%s served a manifest of round %d that was not published", from.name, number)
	}
	c.judgeRefusal(from, number, was, err)
	return err
}

func (c client) readShard(from *machine, number round.Number, shard int, part api.Part) error {
	h := c.w.oracle.history(number)
	was := h.manifest != nil
	data, err := ask(c, from,
		fmt.Sprint(part, " ", number, shard), func(ctx context.Context, n *aggregator.Node) ([]byte, error) {
			return n.Download.Shard(ctx, number, shard, part)
		})
	if err == nil && (h.manifest == nil || shard >= len(h.results) || !bytes.Equal(data, h.results[shard][part])) {
		c.w.violate("%s served a %s of round %d, shard %d that was not published", from.name, part, number, shard)
	}
	c.judgeRefusal(from, number, was, err)
	return err
}

// readShardsOf reads all that one node should serve.
func (c client) readShardsOf(m *machine) {
	for _, r := range c.w.oracle.state.SortedRounds() {
		for _, shard := range r.ShardsOf(m.record.Name) {
			_ = c.readShard(m, r.Number, shard, pick(c.dice, api.Aggregate, api.Sum)) // it has judged the answer
		}
	}
}

// judgeRefusal checks that a refusal to read was true at some moment of the call.
func (c client) judgeRefusal(from *machine, number round.Number, wasPublished bool, err error) {
	h := c.w.oracle.history(number)
	if code := codeOf(err); code == refusal.NotPublished && wasPublished ||
		code == refusal.Abandoned && !h.abandoned() || code == refusal.Expired && !(h.dropped && h.manifest != nil) {
		c.w.violate("false refusal: %s said %s of round %d", from.name, code, number)
	}
}

// readEverything checks that a repaired cluster serves all that it has promised to keep.
func (w *world) readEverything() {
	c := w.newClient("auditor")
	for number := range w.oracle.state.Latest + 1 {
		if w.oracle.history(number).manifest == nil {
			continue
		}
		if m := c.anyNode(); !m.lost && c.readManifest(m, number) != nil {
			w.violate("%s cannot serve the manifest of round %d", m.name, number)
		}
		if r := w.oracle.state.Rounds[number]; r != nil {
			for shard := range r.ResultReplicas {
				if err := c.readFromAReplica(number, shard); err != nil {
					w.violate("shard %d of round %d cannot be read: %v", shard, number, err)
				}
			}
		}
	}
}

// readFromAReplica excuses only a node that has lost its seat during the call, as when a slow one takes its own back.
func (c client) readFromAReplica(number round.Number, shard int) error {
	for {
		name := pick(c.dice, c.w.oracle.state.Rounds[number].ResultReplicas[shard][:]...)
		err := c.readShard(c.w.machine(name), number, shard, api.Aggregate)
		if r := c.w.oracle.state.Rounds[number]; err == nil || r == nil || r.Serves(name, shard) {
			return err
		}
	}
}

// operate opens the rounds of a federation that leaves that to its operator.
func (w *world) operate() {
	c := w.newClient("opener")
	for w.Settings.Manual && w.await(time.Hour, func() bool { return w.oracle.state.Current() == nil }) && c.rest() {
		n := w.oracle.state.Newest + 1
		c.order(c.anyNode(), fmt.Sprint("open ", n), policy.Instruction{Open: n}, rules.Handover{})
	}
}

func (c client) abandon(at *machine, n round.Number) {
	err := c.order(at, fmt.Sprint("abandon ", n),
		policy.Instruction{Abandon: &policy.Abandonment{Round: n, Reason: "a drill"}}, rules.Handover{})
	if err == nil && !c.w.oracle.history(n).abandoned() {
		c.w.violate("%s said that it had abandoned round %d, and had not", at.name, n)
	}
}

func (c client) order(at *machine, what string, instruction policy.Instruction, h rules.Handover) error {
	rule := rulestest.Order(c.w.federation, c.name, instruction, h)
	_, err := ask(c, at, what, func(ctx context.Context, n *aggregator.Node) (*rules.Change, error) {
		return n.View.Update(ctx, rule)
	})
	return err
}

// rescue is the operator of a healed cluster. It acts only when the status says
// that a piece is lost and the oracle agrees: it has the banks send the same
// bytes again, or abandons the round. It also helps a round that has too few witnesses.
func (w *world) rescue() {
	c := w.newClient("rescuer")
	abandons := c.chance(0.3)
	for w.sleep(w.ctx, 2*time.Second+c.upTo(time.Second)) {
		at := c.anyNode()
		status, err := ask(c, at, "status", func(ctx context.Context, n *aggregator.Node) (*api.Status, error) {
			return n.Status.Status(ctx)
		})
		if err != nil {
			continue
		}
		w.Why = status.Why
		c.findWitnesses(at, status.Why)
		c.findThirdDisk(at, status.Why)
		r := w.oracle.state.Current()
		// After a double loss every bank is waiting for the result, and must mend the round by itself.
		if r == nil || !strings.Contains(status.Why, "cannot publish") || w.DoubleLoss {
			continue
		}
		for _, u := range w.oracle.updatesWithLostPieces(r.Number) {
			w.note("lost piece", c.name, string(u.header.Bank))
			if abandons {
				c.abandon(at, r.Number)
				break
			}
			// The next status shows whether this has helped.
			_ = w.newClient(string(u.header.Bank)).withCluster(func(ctx context.Context, cluster *remote.Cluster) error {
				return cluster.Resend(ctx, u.forRemote())
			})
		}
	}
}
