package timing

import "time"

// ManyBanks can overload a node with nothing but their handshakes and their signs of life.
const ManyBanks = 1000

// Crowding is how long a bank expects a working node to take over a handshake or a ping, even before it has seen
// that. It is about what the node needs if all its banks call at once, and 0 unless there are ManyBanks. The pauses
// between a node's signs of life follow it, so that those cost the node no more as banks are added
// (journal/a-crowd-that-waits.md).
func Crowding(banks, nodes int) time.Duration {
	const eachBank, most = 2 * time.Millisecond, 1250 * time.Millisecond
	if banks < ManyBanks {
		return 0
	}
	return min(eachBank*time.Duration(banks/max(nodes, 1)), most)
}
