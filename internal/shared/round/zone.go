package round

import "strings"

// ZoneKey is the same for two ways of writing one zone, which differ only in case or spaces.
func ZoneKey(zone string) string { return strings.ToLower(strings.Join(strings.Fields(zone), "")) }

// SpellZone writes a zone as the first of its nodes does, so that one site never passes for two.
func SpellZone(zone string, nodes []Node) string {
	for _, node := range nodes {
		if ZoneKey(node.Zone) == ZoneKey(zone) {
			return node.Zone
		}
	}
	return zone
}
