package control

import (
	"slices"

	"github.com/sealedsum/sealedsum/internal/node/rules"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// suspectGroupsBehind puts those neighbours on trial whose group has fallen behind. Copies stay inside
// a group, so if all its nodes are equally slow, none is ever late for another (journal/groups-behind.md).
func (c *Controller) suspectGroupsBehind(s *rules.State, neighbours []round.Node) {
	r := s.Current()
	if r == nil || c.Suspect == nil {
		return
	}
	for _, group := range s.GroupsBehind(r) {
		for _, node := range neighbours {
			if node.TakesWork() && slices.Contains(r.GroupsOf(node.Name), group) {
				c.Suspect(node.Name)
			}
		}
	}
}
