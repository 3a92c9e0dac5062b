//go:build !linux

package daemon

import "errors"

// memoryFile is only on Linux. Elsewhere the ledger reads its certificate from a disk.
type memoryFile struct{}

func newMemoryFile([]byte) (*memoryFile, error) { return nil, errors.ErrUnsupported }
func (*memoryFile) path() string                { return "" }
func (*memoryFile) replace([]byte) error        { return errors.ErrUnsupported }
