package rules_test

import (
	"fmt"
	"strings"

	"github.com/sealedsum/sealedsum/internal/node/rules"
	"github.com/sealedsum/sealedsum/internal/shared/custody"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// settle has the commands for pending entries.
func (f *federation) settle(command string, args []string) string {
	bank := round.Bank(args[0])
	switch command {
	case "save": // BANK, whose group is meant, and for each disk NODE:LEAST-MOST, or NODE:LEAST-MOST/SHARD for one shard
		r := f.Current()
		var words []rules.Coverage
		for _, arg := range strings.Fields(strings.Join(args[1:], " ")) {
			name, span, _ := strings.Cut(arg, ":")
			name, isOld := strings.CutPrefix(name, "old-")
			node, _ := f.Node(round.NodeName(name))
			word, c := rules.Coverage{Node: node.Name, Incarnation: node.Incarnation}, custody.Cover{}
			fields, _ := fmt.Sscanf(span, "%d-%d/%d", &c.Least, &c.Most, &c.Shard)
			for shard := range r.Shards() {
				if fields < 3 || shard == c.Shard {
					word.Covers = append(word.Covers, custody.Cover{Shard: shard, Least: c.Least, Most: c.Most})
				}
			}
			if isOld {
				word.Incarnation--
			}
			words = append(words, word)
		}
		c := f.view().Save(f.GroupOf(r, bank), len(r.Struck), words)
		if c == nil {
			return "nothing"
		}
		f.apply(c, nil)
		return fmt.Sprint("up to ", c.Save.Bank)
	case "strike": // BANK
		entry, _ := f.ReceiptOf(f.Newest, bank)
		return f.apply(f.view().Strike(entry), nil)
	}
	return noSuchCommand
}

// applyToEntries does for a mark and a strike what a view of the ledger does.
func (f *federation) applyToEntries(c *rules.Change) {
	if c.Save != nil {
		f.ApplyMark(c.Save.GroupID(), c.Save.Bank, 0)
	}
	if c.Strike == nil {
		return
	}
	before := f.Copy()
	f.ForgetGroups(c.Strike.Round)
	for _, entry := range before.ReceiptsInView(c.Strike.Round) {
		if entry != c.Strike {
			f.AddReceipt(entry)
		}
		if !before.IsPending(entry) {
			f.ApplyMark(entry.GroupID(), entry.Bank, 0)
		}
	}
}
