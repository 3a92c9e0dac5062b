package daemon

import "github.com/sealedsum/sealedsum/internal/shared/refusal"

// connectionLimit leaves half of the files that the process may open to its disk, its ledger and its own calls.
func (m *machine) connectionLimit() int {
	files := openFilesLimit()
	if files/2 < maxConnections {
		m.log.Warn("the limit on open files is low, so banks may have to wait for a connection",
			"limit", files, "wanted", 2*maxConnections)
	}
	return int(min(files/2, maxConnections))
}

// noteTurnedAway is for a caller that got no handshake. It may have been a punctual bank of any model.
func (m *machine) noteTurnedAway() {
	m.metrics.Refused(refusal.Overloaded)
	for _, md := range m.models.all() {
		if md.node.View.Joined() {
			md.node.Control.NoteCrowd()
			md.node.Speed.NoteCrowd()
		}
	}
}
