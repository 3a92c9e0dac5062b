package control

import (
	"github.com/sealedsum/sealedsum/internal/node/rules"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// suspectGroupsBehind puts those neighbours on trial whose group has fallen behind. Copies stay inside
// a group, so if all its nodes are equally slow, none is ever late for another (journal/groups-behind.md).
func (c *Controller) suspectGroupsBehind(s *rules.State, neighbours []round.Node) {
	for _, node := range neighbours {
		if c.Suspect != nil && node.TakesWork() && s.IsBehind(node.Name) {
			c.Suspect(node.Name)
		}
	}
}
