package daemon

// connectionLimit leaves half of the files that the process may open to its disk, its ledger and its own calls.
func (m *machine) connectionLimit() int {
	files := openFilesLimit()
	if files/2 < maxConnections {
		m.log.Warn("the limit on open files is low, so banks may have to wait for a connection",
			"limit", files, "wanted", 2*maxConnections)
	}
	return int(min(files/2, maxConnections))
}
