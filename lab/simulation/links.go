package simulation

import (
	"bytes"
	"encoding/binary"
	"io/fs"
	"path"

	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// linkingDisk has hard links, so that a large round's result is written once.
type linkingDisk struct{ disk }

// Link makes a second name visible and then durable. It may fail before either or between.
func (k linkingDisk) Link(name, existing string) error {
	defer k.enter()()
	d, v := k.w.dice(k.name, "link", name), k.drive
	if err := k.wait(opPut, d); err != nil {
		return err
	}
	source, old := v.visible[existing], v.visible[name]
	if source == nil {
		return fs.ErrNotExist
	}
	if k.fails(d) {
		return errIO
	}
	c := k.w.oracle.identify(name, source.data)
	var hash round.Hash
	if hash.UnmarshalText([]byte(path.Base(name))) == nil && len(source.rotted) > 0 && k.w.oracle.items[hash] != nil {
		// To the node that is the same as rot just after a write.
		k.w.note("rotten file linked", k.name, name)
		c.rotted, v.destroyed[hash] = []*item{k.w.oracle.items[hash]}, 1<<62
	}
	v.visible[name] = c
	if old != nil {
		k.w.oracle.checkDeletion(k.machine, name, old, source.readAt)
	}
	if err := k.wait(opPut, d); err != nil {
		return err
	}
	if k.fails(d) {
		return errIO
	}
	v.sync(name)
	k.w.note("file linked", k.name, name)
	return k.wait(opPut, d)
}

func (c *content) isSameFile(other *content) bool {
	return len(c.data) > 0 && len(other.data) > 0 && &c.data[0] == &other.data[0]
}

// followRecipe returns the aggregate that some bytes say how to make, or else those bytes.
func (o *oracle) followRecipe(data []byte) []byte {
	const size = len(round.Hash{})
	recipe, isRecipe := bytes.CutPrefix(data, []byte("shrink\n"))
	if !isRecipe || len(recipe) != size+8 {
		return data
	}
	sum := o.items[round.Hash(recipe)]
	if sum == nil || o.state.Rounds[sum.round] == nil {
		return data
	}
	for _, parts := range o.history(sum.round).results {
		for _, part := range parts {
			if round.HashOf(part) == sum.hash {
				aggregate, _ := o.state.Rounds[sum.round].Params.Shrink(part, binary.BigEndian.Uint64(recipe[size:]))
				return aggregate
			}
		}
	}
	return data
}
