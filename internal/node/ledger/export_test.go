package ledger

var ErrChecksum = errChecksum
