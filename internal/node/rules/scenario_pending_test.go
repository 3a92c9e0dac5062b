package rules_test

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/sealedsum/sealedsum/internal/node/rules"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// settle has the commands for pending entries.
func (f *federation) settle(command string, args []string) string {
	bank := round.Bank(args[0])
	switch command {
	case "save": // BANK, up to whose entry the question goes, and for each disk NODE, or NODE/SHARD for one shard
		r := f.Current()
		var words []rules.Word
		for _, arg := range strings.Fields(strings.Join(args[1:], " ")) {
			name, only, _ := strings.Cut(arg, "/")
			name, isOld := strings.CutPrefix(name, "old-")
			node, _ := f.Node(round.NodeName(name))
			word := rules.Word{Node: node.Name, Incarnation: node.Incarnation}
			for shard := range r.Shards() {
				if only == "" || only == fmt.Sprint(shard) {
					word.Shards = append(word.Shards, shard)
				}
			}
			if isOld {
				word.Incarnation--
			}
			words = append(words, word)
		}
		receipts, _ := f.ReceiptsOf(f.GroupOf(r, bank))
		entry, _ := f.ReceiptOf(r.Number, bank)
		entries := cmp.Or(slices.Index(receipts, entry)+1, len(receipts)+1)
		c := f.view().Save(f.GroupOf(r, bank), len(r.Struck), entries, words)
		if c == nil {
			return "nothing"
		}
		f.apply(c, nil)
		return fmt.Sprint("up to ", c.Save.Bank)
	case "save-sum": // BANK, whose group is meant
		if c := f.view().SaveCheckpoint(f.GroupOf(f.Current(), bank)); c != nil {
			f.apply(c, nil)
			return fmt.Sprint("up to ", c.Save.Bank)
		}
		return fmt.Sprint("awaits ", f.view().Awaited())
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
