package kit

import (
	"fmt"

	"github.com/sealedsum/sealedsum/internal/shared/policy"
	"github.com/sealedsum/sealedsum/internal/shared/textfile"
)

// What a node has been sent for a restore, which is the first step of its next start.
const (
	// IncomingDir, in its data folder, has the two below.
	IncomingDir     = "incoming"
	IncomingBackup  = "backup"
	IncomingRestore = "restore" // an api.Restore
)

// ReadPermit reads the authority's answer to the plan of a recovery. It returns nil if file is "".
func ReadPermit(file string) (*policy.Warrant, error) {
	if file == "" {
		return nil, nil
	}
	text, err := textfile.Read(file)
	if err != nil {
		return nil, err
	}
	permit := new(policy.Warrant)
	if textfile.UnmarshalMailed(text, permit) != nil || permit.Plan.RecoverWith == 0 {
		return nil, fmt.Errorf("%s is not what 'sealedsum key confirm' writes for the plan of a recovery: "+
			"ask the authority for that", file)
	}
	return permit, nil
}
